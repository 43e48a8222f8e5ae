package clients

import (
	"fmt"
	"slices"
	"testing"

	"quorate/test/cluster"
)

// startPutUnderLargestLockGroup runs a conditional put under a lock of 128 names, on a replica with replicaFlags.
func startPutUnderLargestLockGroup(t *testing.T, replicaFlags ...string) *cluster.Process {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: replicaFlags})
	arguments := []string{"lock"}
	for index := range 128 {
		arguments = append(arguments, fmt.Sprint("name", index))
	}
	put := cluster.BuildCommand(t.Context(), nil, "put", "key", "value", "--if-absent")
	return startCommand(t, c, slices.Concat(arguments, []string{"--ttl", "10m", "--"}, put.Args)...)
}

func TestPutWithTooManyComparisonsNamesFlagThatAllowsIt(t *testing.T) {
	t.Parallel()
	expectExit(t, startPutUnderLargestLockGroup(t), 1, ".*129 comparisons, 128 of them for locks.*--max-txn-ops")
	expectExit(t, startPutUnderLargestLockGroup(t, "--max-txn-ops=129"), 0, `\d+`)
}
