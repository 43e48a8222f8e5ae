package cli

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A flag's help text stands for its meaning. A new flag that fails here belongs in commandScopedFlags.
func TestEnvironmentVariableHasOneMeaning(t *testing.T) {
	// These flags word the same meaning differently.
	synonyms := []string{"dev --data-dir", "trust-disk --data-dir", "watch --prefix"}
	usageByVariable := map[string]string{}
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if slices.Contains(synonyms, command.Name()+" --"+flag.Name) {
				return
			}
			variable := getVariableName(command, flag)
			if usage, isShared := usageByVariable[variable]; isShared && usage != flag.Usage {
				t.Errorf("%s sets `%s --%s` (%s) and a flag of another meaning (%s)", variable, command.CommandPath(), flag.Name, flag.Usage, usage)
			}
			usageByVariable[variable] = flag.Usage
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
