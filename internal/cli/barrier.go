package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

func newBarrierCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "barrier NAME --participants COUNT",
		Short: "Wait until a number of participants have arrived",
		Long: "Arrive at the barrier NAME, and wait until COUNT distinct participants have. It then stays open.\n" +
			"To use it again, pass the next --generation. An arrival still counts after --wait-timeout.",
		Example: "  quorate barrier rollout/step --participants 3 --participant \"$(hostname)\"",
		Args:    requireArguments(1, 1),
	}
	options := addWaitFlags(command)
	flags := command.Flags()
	participantCount := flags.Int64("participants", 0, "the number of participants that opens the barrier")
	participant := flags.String("participant", "", "this participant's name, which counts once (default: a new one)")
	generation := flags.Uint64("generation", 0, "the use of the barrier, counted from 0")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *participantCount < 1 {
			return fmt.Errorf("--participants is %d, expected at least 1", *participantCount)
		}
		if *participant == "" && flags.Changed("participant") {
			return errors.New("--participant is empty: omit it for a new participant")
		}
		name := arguments[0]
		// Unlike that of runWithLibraryClient, this wait follows a restored cluster.
		store, err := options.openLibraryClient(0)
		if err != nil {
			return err
		}
		defer store.Close()
		return options.waitForName(command, store, name, "did not open", func(ctx context.Context) error {
			return store.Barrier(name, *participantCount).Wait(ctx, cmp.Or(*participant, rand.Text()), *generation)
		})
	}
	return command
}
