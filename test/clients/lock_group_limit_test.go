package clients

import (
	"fmt"
	"slices"
	"testing"

	"quorate/test/cluster"
)

// startPutUnderLargestLockGroup runs a conditional put under a lock of 128 names, on a replica with replicaFlags.
// wrapper precedes the put's command line.
func startPutUnderLargestLockGroup(t *testing.T, wrapper []string, replicaFlags ...string) *cluster.Process {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: replicaFlags})
	arguments := []string{"lock"}
	for index := range 128 {
		arguments = append(arguments, fmt.Sprint("name", index))
	}
	put := cluster.BuildCommand(t.Context(), nil, "put", "key", "value", "--if-absent")
	return startCommand(t, c, slices.Concat(arguments, []string{"--ttl", "10m", "--"}, wrapper, put.Args)...)
}

// A transaction has at most 128 comparisons by default.
func TestConditionalPutSucceedsUnderLargestLockGroup(t *testing.T) {
	t.Parallel()
	expectExit(t, startPutUnderLargestLockGroup(t, nil), 0, `\d+`)
}

func TestPutWithTooManyComparisonsNamesFlagThatAllowsIt(t *testing.T) {
	t.Parallel()
	// Without a lease, as from `lock` of release 0.5, the fences do not form a group.
	removeLease := []string{"sh", "-c",
		`QUORATE_HELD_LOCKS=$(printf %s "$QUORATE_HELD_LOCKS" | sed 's/,"lease":"[0-9]*"//') exec "$@"`, "sh"}
	expectExit(t, startPutUnderLargestLockGroup(t, removeLease), 1, ".*129 comparisons, 128 of them for locks.*--max-txn-ops")
	expectExit(t, startPutUnderLargestLockGroup(t, removeLease, "--max-txn-ops=129"), 0, `\d+`)
}
