package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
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

// The holder is stopped, so that it does not release the other names itself.
func TestPutUnderLargestLockGroupFailsAfterLossOfOmittedMember(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	arguments := []string{"lock", "--ttl", "10m"}
	for index := range 128 {
		arguments = append(arguments, fmt.Sprintf("name%03d", index))
	}
	path := filepath.Join(t.TempDir(), "fences")
	script := `env | grep -E "^QUORATE_(HELD_LOCKS|LOCK_KEY|FENCING_TOKEN)=" >"$0"; echo started; exec sleep 90`
	holder := startCommand(t, c, append(arguments, "--", "sh", "-c", script, path)...)
	holder.WaitForLog("started")
	holder.SendSignal(syscall.SIGSTOP)
	defer holder.SendSignal(syscall.SIGCONT)
	startPut := func(key string) *cluster.Process {
		put := cluster.NewProcess(t, "put", append([]string{"put", key, "value", "--if-absent"}, c.BuildClientFlags(c.GetEndpoints()...)...)...)
		put.Environment = strings.Fields(string(testutil.RequireResult(os.ReadFile(path))(t)))
		put.Start()
		return put
	}
	expectExit(t, startPut("before"), 0, `\d+`)
	testutil.RequireResult(c.NewClient().Delete(t.Context(), "name127/", clientv3.WithPrefix()))(t)
	expectExit(t, startPut("after"), 76, ".*is not held with fencing token.*")
}

func TestPutWithTooManyComparisonsNamesFlagThatAllowsIt(t *testing.T) {
	t.Parallel()
	// Without a lease, as from `lock` of release 0.5, the fences do not form a group.
	removeLease := []string{"sh", "-c",
		`QUORATE_HELD_LOCKS=$(printf %s "$QUORATE_HELD_LOCKS" | sed 's/,"lease":"[0-9]*"//') exec "$@"`, "sh"}
	expectExit(t, startPutUnderLargestLockGroup(t, removeLease), 1, ".*129 comparisons, 128 of them for locks.*--max-txn-ops")
	expectExit(t, startPutUnderLargestLockGroup(t, removeLease, "--max-txn-ops=129"), 0, `\d+`)
}
