package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentPrefix = "QUORATE_"

// commandScopedFlags lists, as COMMAND-FLAG, the flags whose name has another meaning in another command.
// Child processes inherit the environment, so the variable of such a flag includes the command's name.
var commandScopedFlags = []string{
	"grant-permission-prefix", "revoke-permission-prefix",
	"lock-shared", "lock-capacity", "lock-weight", "lock-any", "lock-adopt", "lock-transfer", "submit-id", "submit-lines",
	"run-timeout", "promote-force", "promote-accept-data-loss", "promote-revision", "locks-history", "add-by", "lock-now", "lock-force", "remove-force", "serve-ambiguous-contenders", "put-ttl", "del-prefix", "proxy-history-size", "proxy-listen-health", "proxy-pprof", "restore-revision", "import-revision", "export-revision", "trust-disk-witness-dir", "top-sort", "du-sort",
}

func getVariableName(command *cobra.Command, flag *pflag.Flag) string {
	name := command.Name() + "-" + flag.Name
	if !slices.Contains(commandScopedFlags, name) {
		name = flag.Name
	}
	return environmentPrefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// variableAnnotation names the variable that has set a flag.
const variableAnnotation = "variable"

func isFromEnvironment(flag *pflag.Flag) bool {
	return flag != nil && flag.Annotations[variableAnnotation] != nil
}

// applyEnvironment sets each flag that the command line omits from its QUORATE_* variable, unless that is empty.
func applyEnvironment(command *cobra.Command) error {
	var errs []error
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(command, flag)
		// An environment file with CRLF line ends leaves a carriage return in each value.
		value := strings.TrimSuffix(os.Getenv(variable), "\r")
		// A space can be part of a password or a path, but not of a number or a choice.
		if flag.Value.Type() != "string" {
			value = strings.TrimSpace(value)
		}
		if value == "" || flag.Changed {
			return
		}
		if err := command.Flags().SetAnnotation(flag.Name, variableAnnotation, []string{variable}); err != nil {
			errs = append(errs, err)
		}
		if err := command.Flags().Set(flag.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("environment variable %s: %w", variable, err))
		}
	})
	return errors.Join(errs...)
}
