package cli

import (
	"errors"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

type deleteResultJSON struct {
	Revision     int64 `json:"revision"`
	DeletedCount int64 `json:"deleted"`
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "del KEY",
		Aliases: []string{"delete"},
		Short:   "Delete a key or a prefix, and print the number of deleted keys",
		Example: "  quorate del config/mode\n  quorate del --prefix jobs/done/",
		Args:    requireArguments(1, 1),
	}
	options := addWriteFlags(command)
	isPrefix := command.Flags().Bool("prefix", false, "delete every key that starts with KEY")
	command.MarkFlagsMutuallyExclusive("prefix", "if-revision")
	command.MarkFlagsMutuallyExclusive("prefix", "if-value")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key := arguments[0]
		// An unset shell variable must not delete the whole store.
		if key == "" {
			return errors.New("KEY is empty: name the key or the prefix to delete")
		}
		operation := clientv3.OpDelete(key)
		if *isPrefix {
			operation = clientv3.OpDelete(key, clientv3.WithPrefix())
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			response, err := options.executeWrite(command, store, key, operation)
			if err != nil {
				return err
			}
			result := deleteResultJSON{Revision: response.Header.Revision, DeletedCount: response.Responses[0].GetResponseDeleteRange().Deleted}
			return options.printWriteResult(command, result, result.DeletedCount)
		})
	}
	return command
}
