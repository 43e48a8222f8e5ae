package cli

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)[0_]+(\d)`)

// decimalValue is an integer flag in which leading zeros, as from `seq -w` or `date +%j`, do not select octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(strings.TrimSpace(text), "$1$2"))
}

// useDecimalIntegers applies decimalValue to every integer flag of command and its subcommands.
func useDecimalIntegers(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		useDecimalIntegers(subcommand)
	}
}
