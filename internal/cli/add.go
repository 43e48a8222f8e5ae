package cli

import (
	"github.com/spf13/cobra"

	"quorate/client"
)

type counterJSON struct {
	Value int64 `json:"value"`
}

func newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add KEY",
		Short:   "Add to a counter and print its new value",
		Long:    "Add to a counter and print its new value. A counter is a key with a decimal value, and starts at 0.",
		Example: "  quorate add builds/number\n  quorate add stock/disks --by -3",
		Args:    requireArguments(1, 1),
	}
	options := addConnectionFlags(command)
	options.setKeyCompletion(command)
	delta := command.Flags().Int64("by", 1, "the number to add")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			value, err := store.Add(ctx, arguments[0], *delta)
			if err != nil {
				return err
			}
			return options.printWriteResult(command, counterJSON{value}, value)
		})
	}
	return command
}
