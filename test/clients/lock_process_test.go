package clients

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// waitForProcessIDs returns the IDs that a command has printed before "started".
func waitForProcessIDs(t *testing.T, holder *cluster.Process) (processIDs []int) {
	holder.WaitForLog("started")
	line, _, _ := strings.Cut(holder.ReadLog(), "started")
	for field := range strings.FieldsSeq(line) {
		processIDs = append(processIDs, testutil.RequireResult(strconv.Atoi(field))(t))
	}
	return processIDs
}

func isProcessAlive(processID int) bool {
	process, err := procfs.NewProc(processID)
	stat, statErr := process.Stat()
	return errors.Join(err, statErr) == nil && stat.State != "Z"
}

func TestLockCommandReportsLossThatItHasNotSeen(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	quorate := testutil.RequireResult(os.Executable())(t)
	// Only the responses to `lock` are late.
	backend := newBackends(c)[0]
	backend.ResponseDelay.Store(int64(300 * time.Millisecond))
	expectExit(t, startCommand(t, c, "lock", "job", "--ttl", "10m", "--endpoints", cluster.StartBalancer(t, backend), "--",
		"sh", "-c", `"$0" lock job --break "$QUORATE_FENCING_TOKEN" --now >/dev/null`, quorate), 76, "quorate: lock lost.* was deleted")
}

// The guard acts on its own schedule, so `lock` may learn only from the guard that the command was terminated.
func TestLockCommandReportsTerminationByGuard(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c", `trap "exit 0" TERM; echo $PPID started; sleep 600 & wait`)
	guardID := waitForProcessIDs(t, holder)[0]
	descriptor := testutil.RequireResult(testutil.RequireResult(procfs.NewProc(guardID))(t).CmdLine())(t)[2]
	schedulePipe := testutil.RequireResult(os.OpenFile(fmt.Sprintf("/proc/%d/fd/%s", guardID, descriptor), os.O_WRONLY, 0))(t)
	defer schedulePipe.Close()
	// This schedule stands for one that is about to be renewed: its time for SIGTERM has passed, but not that for SIGKILL.
	testutil.RequireNoError(t, binary.Write(schedulePipe, binary.NativeEndian, struct {
		TerminateTime, KillTime, GracePeriod time.Duration
		IsForeground, IsSuspendable          bool
		StopCount                            uint32
	}{1, math.MaxInt64, time.Minute, false, false, 0}))
	expectExit(t, holder, 76, `\d+ started\nquorate: lock lost, command stopped: no lease renewal.*`)
}

func TestLockCommandKillsRespawningDescendant(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, launcher := range []string{"env", "setsid"} {
		directory := t.TempDir()
		// Each process starts the next and exits. The chain ends when the test's directory is deleted.
		testutil.RequireNoError(t, os.WriteFile(directory+"/step", []byte(`trap "" TERM; echo > "$0.output"; sh "$0" &`), 0o600))
		holder := startCommand(t, c, "lock", launcher, "--ttl", "10m", "--", "sh", "-c", `$1 sh "$0"; sleep 1; echo started; sleep 600`, directory+"/step", launcher)
		holder.WaitForLog("started")
		holder.Kill()
		testutil.WaitUntil(t, "the chain has ended", func() bool {
			isIdle := errors.Is(os.Remove(directory+"/step.output"), os.ErrNotExist)
			time.Sleep(200 * time.Millisecond)
			return isIdle
		})
	}
}

// The guard dies before it has bound the chain's group, so `lock` must find processes whose parents exit during its scan.
func TestLockCommandFindsRespawningDescendantOfKilledGuard(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for round := range 10 {
		scriptPath := t.TempDir() + "/step"
		// Each process inherits the file lock. The chain ends when the test's directory is deleted.
		testutil.RequireNoError(t, os.WriteFile(scriptPath, []byte(`sh "$0" &`), 0o600))
		expectExit(t, startCommand(t, c, "lock", "job", "--ttl", "10m", "--",
			"sh", "-ec", `exec 9<"$0"; flock 9; setsid sh "$0"; kill -KILL $PPID`, scriptPath), 137, "")
		script := testutil.RequireResult(os.Open(scriptPath))(t)
		if err := errors.Join(syscall.Flock(int(script.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), script.Close()); err != nil {
			t.Fatalf("in round %d, a descendant holds the file lock after the release: %v", round, err)
		}
	}
}

func TestLockCommandKeepsScheduleWithStoppedGuard(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c", `kill -STOP $PPID; echo $$ started; sleep 600`)
	commandID := waitForProcessIDs(t, holder)[0]
	testutil.RequireResult(c.NewClient().Delete(t.Context(), "job/", clientv3.WithPrefix()))(t)
	testutil.WaitUntil(t, "the command has ended", func() bool { return !isProcessAlive(commandID) })
	expectExit(t, holder, 76, `\d+ started\n.*lock lost.*`)
}

func TestOtherProcessGroupEndsWithLockCommandAndGuard(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c", `setsid sleep 90 & echo $PPID $! started; wait`)
	processIDs := waitForProcessIDs(t, holder)
	guardID, workerID := processIDs[0], processIDs[1]
	// The guard has two pipes to `lock`, and the two ends of one for each process group.
	testutil.WaitUntil(t, "the guard has found the worker's group", func() bool {
		targets := testutil.RequireResult(testutil.RequireResult(procfs.NewProc(guardID))(t).FileDescriptorTargets())(t)
		return strings.Count(strings.Join(targets, " "), "pipe:") >= 6
	})
	holder.Pause()
	testutil.RequireNoError(t, syscall.Kill(guardID, syscall.SIGKILL))
	holder.Kill()
	testutil.WaitUntil(t, "the worker has ended", func() bool { return !isProcessAlive(workerID) })
}

func TestLockCommandSparesEarlierChildren(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, script := range []string{"true", "kill -KILL $PPID"} {
		holder := cluster.NewProcess(t, "lock", "lock", "job", "--endpoints", c.GetEndpoints()[0], "--timeout", "1m", "--", "sh", "-c", script)
		holder.CommandPrefix = []string{"sh", "-c", `setsid sleep 90 & echo $! started; sleep 0.1; exec "$0" "$@"`}
		holder.Start()
		earlierID := waitForProcessIDs(t, holder)[0]
		if holder.WaitForExit(); !isProcessAlive(earlierID) {
			t.Fatalf("after the command %q, a process that preceded `lock` has ended", script)
		}
		testutil.RequireNoError(t, syscall.Kill(earlierID, syscall.SIGKILL))
	}
}
