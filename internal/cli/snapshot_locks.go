package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/service/backup"
	"quorate/internal/state/fsm"
	"quorate/internal/state/lease"
)

const (
	// maxListedCount limits each list of leases or keys that a command prints for the operator's decision.
	maxListedCount   = 20
	restoreDelayFlag = "restore-delay"
	// maxRestoreDelayFlag catches a wrong unit, which no command could undo.
	maxRestoreDelayFlag = 24 * time.Hour
)

// clusterIDFlag is a cluster ID in hexadecimal, as `quorate status` prints it.
type clusterIDFlag uint64

func (f *clusterIDFlag) Type() string { return "ID" }

func (f *clusterIDFlag) String() string {
	if *f == 0 {
		return ""
	}
	return formatID(uint64(*f))
}

func (f *clusterIDFlag) Set(text string) error {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 {
		return fmt.Errorf("%q is no cluster ID, expected up to 16 hexadecimal digits", text)
	}
	*f = clusterIDFlag(id)
	return nil
}

// addAmbiguousFlag adds a flag without a default, because either choice can be wrong.
func addAmbiguousFlag(command *cobra.Command, choice *fsm.AmbiguousChoice) {
	choices := []string{string(fsm.AmbiguousAsLocks), string(fsm.AmbiguousAsData)}
	command.Flags().Var(choiceFlag{value: (*string)(choice), choices: choices}, "ambiguous-contenders",
		"how to treat keys that may be lock holders on another lease; needed only if the command lists any")
}

// addSuccessionFlags adds the flags that relate a new cluster to the former one.
func (o *restoreOptions) addSuccessionFlags(command *cobra.Command) {
	addRestoreDelayFlag(command, &o.restoreDelay)
	command.Flags().Func("former-cluster-id", "also let the clients of the cluster with this `ID` follow; repeatable",
		func(text string) error {
			var id clusterIDFlag
			err := id.Set(text)
			o.formerClusterIDs = append(o.formerClusterIDs, uint64(id))
			return err
		})
}

// addRestoreDelayFlag leaves delay nil unless the flag is given.
func addRestoreDelayFlag(command *cobra.Command, delay **time.Duration) {
	command.Flags().Func(restoreDelayFlag,
		"refuse new locks and leased keys for this `duration` after the start (default: the holders' longest TTL, at least 30s; required above 5m)",
		func(text string) error {
			duration, err := time.ParseDuration(strings.TrimSpace(text))
			*delay = &duration
			return err
		})
}

func (o *restoreOptions) checkRestoreDelay() error {
	if delay := o.restoreDelay; delay != nil && (*delay < 0 || *delay > maxRestoreDelayFlag) {
		return fmt.Errorf("--%s is %v, expected 0s to %v", restoreDelayFlag, *delay, maxRestoreDelayFlag)
	}
	return nil
}

// coverExtension adds the longest extension to a --restore-delay for which the operator was asked to pass a TTL.
// No data tells whether an overload has extended the leases of those holders.
func (o *restoreOptions) coverExtension() {
	if o.restoreDelay != nil && *o.restoreDelay > 0 {
		ttlSeconds := int64((*o.restoreDelay + time.Second - 1) / time.Second)
		*o.restoreDelay = time.Duration(lease.GetExtendedTTLSeconds(ttlSeconds)) * time.Second
	}
}

// chooseLockPolicy does not change machine.
func (o *restoreOptions) chooseLockPolicy(machine *fsm.Machine) (backup.LockPolicy, error) {
	if o.keepsLocks {
		return backup.LockPolicy{KeepsLocks: true}, nil
	}
	if o.restoreDelay != nil {
		return backup.LockPolicy{RestoreDelay: *o.restoreDelay}, nil
	}
	delay, err := backup.ChooseRestoreDelay(machine, o.laterHolderTTL)
	return backup.LockPolicy{RestoreDelay: delay}, err
}

func warnOfLongLeases(output io.Writer, machine *fsm.Machine, laterHolderTTL, delay time.Duration) {
	maxTTL := max(machine.FindMaxHolderTTL(), laterHolderTTL)
	extendedTTL := time.Duration(lease.GetExtendedTTLSeconds(int64(maxTTL/time.Second))) * time.Second
	if maxTTL > delay {
		fmt.Fprintf(output, "warning: lock holders had TTLs of up to %v, above the delay of %v: stop them first\n",
			maxTTL, delay)
	} else if extendedTTL > delay {
		fmt.Fprintf(output, "warning: an overload may have extended the leases of lock holders to %v, "+
			"above the delay of %v: stop them first\n", extendedTTL, delay)
	}
	leases := backup.ListLongLeases(machine, delay)
	if len(leases) == 0 {
		return
	}
	fmt.Fprintf(output, "warning: %d leases with keys have a TTL above %v; if one is a lock, stop its holder first:\n",
		len(leases), delay)
	for _, long := range leases[:min(len(leases), maxListedCount)] {
		fmt.Fprintf(output, "  lease %x, TTL %d s, key %s\n", long.ID, long.TTLSeconds, quoteUnprintable(long.FirstKey))
	}
}
