package cli

import (
	"embed"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// helpDetails holds the rules that are too long for a command's source. The file of `quorate snapshot save` is help/snapshot-save.txt.
//
//go:embed help
var helpDetails embed.FS

// addHelpDetails makes the help of each command end with its file of helpDetails, if it has one.
func addHelpDetails(root *cobra.Command) {
	printHelp := root.HelpFunc()
	root.SetHelpFunc(func(command *cobra.Command, arguments []string) {
		printHelp(command, arguments)
		name := strings.Join(strings.Fields(command.CommandPath())[1:], "-")
		if details, err := helpDetails.ReadFile("help/" + name + ".txt"); err == nil {
			fmt.Fprintf(command.OutOrStdout(), "\n%s", details)
		}
	})
}

// FormatFlagReference returns the text of docs/flags.txt: every command with its flags.
// A flag that several commands share is described once.
func FormatFlagReference() string {
	var text strings.Builder
	text.WriteString("The commands and flags of quorate. `go test ./test/docs -update` generates this file.\n" +
		"The variable QUORATE_DATA_DIR sets --data-dir, and so on, unless a flag names another one.\n" +
		"A flag without a description is the same as under the last command that describes it.\n")
	writeCommandReference(&text, newRootCommand(), map[string]string{})
	return text.String()
}

// writeCommandReference describes command and its subcommands. lastDescriptions holds each flag's latest description, by name.
func writeCommandReference(text *strings.Builder, command *cobra.Command, lastDescriptions map[string]string) {
	if command.Hidden {
		return
	}
	if command.HasSubCommands() {
		for _, subcommand := range command.Commands() {
			writeCommandReference(text, subcommand, lastDescriptions)
		}
		return
	}
	fmt.Fprintf(text, "\n%s\n", strings.Replace(command.UseLine(), " [flags]", "", 1))
	var repeatedFlags []string
	writeFlag := func(flag *pflag.Flag) {
		if flag.Hidden {
			return
		}
		description := describeFlag(command, flag)
		if lastDescriptions[flag.Name] == description {
			repeatedFlags = append(repeatedFlags, "--"+flag.Name)
			return
		}
		lastDescriptions[flag.Name] = description
		text.WriteString(description)
	}
	command.LocalFlags().VisitAll(writeFlag)
	command.InheritedFlags().VisitAll(writeFlag)
	if len(repeatedFlags) > 0 {
		fmt.Fprintf(text, "  %s\n", strings.Join(repeatedFlags, ", "))
	}
}

// describeFlag returns the line that --help prints for flag, with its variable if that is specific to command.
func describeFlag(command *cobra.Command, flag *pflag.Flag) string {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.AddFlag(flag)
	description := strings.TrimSpace(flags.FlagUsages())
	if variable := getVariableName(command, flag); variable != getVariableName(command.Root(), flag) {
		description += " [$" + variable + "]"
	}
	return "  " + description + "\n"
}
