package clients

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startPrefixedLock starts `lock` as the last arguments of prefix, with script as its command.
func startPrefixedLock(t *testing.T, script string, prefix ...string) *cluster.Process {
	if prefix[0] == "unshare" && os.Geteuid() != 0 {
		t.Skip("a namespace needs root")
	}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--ttl", "10m", "--timeout", "1m", "--endpoints", c.GetEndpoints()[0], "--", "sh", "-c", script)
	holder.CommandPrefix = prefix
	holder.Start()
	return holder
}

// reuseScript runs its arguments, and starts an unrelated process when they write to the FIFO.
const reuseScript = `cd "$0"; mkfifo ended; "$@" & holder=$!
	read line <ended; echo 5000 >/proc/sys/kernel/ns_last_pid; setsid sleep 90 &
	wait $holder; kill $!; wait $!; echo "exit code $?"`

func TestLockCommandSparesProcessWithReusedID(t *testing.T) {
	t.Parallel()
	// Both processes get the ID 5001, unless a new thread takes it.
	const command = `echo 5000 >/proc/sys/kernel/ns_last_pid; sleep 1; echo >ended; sleep 1`
	holder := startPrefixedLock(t, command, "unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", reuseScript, t.TempDir())
	requireExitBySIGTERM(t, holder)
}

func requireExitBySIGTERM(t *testing.T, holder *cluster.Process) {
	t.Helper()
	if holder.WaitForExit(); !strings.Contains(holder.ReadLog(), "exit code 143") {
		t.Fatalf("the output is %q, expected that the unrelated process lasts until its SIGTERM", holder.ReadLog())
	}
}

func TestLockCommandSparesGroupWithReusedIDAndHiddenAncestor(t *testing.T) {
	t.Parallel()
	// Both groups get the ID 5001, unless a new thread takes it.
	const command = `echo 5000 >/proc/sys/kernel/ns_last_pid; setsid sleep 1.1; echo >ended; sleep 1`
	requireExitBySIGTERM(t, startLockWithHiddenAncestor(t, command, reuseScript))
}

// startLockWithHiddenAncestor starts `lock` with command as the arguments of script.
func startLockWithHiddenAncestor(t *testing.T, command, script string) *cluster.Process {
	// Process 1 keeps the user root, so /proc hides it.
	const ancestor = `mount -t proc -o hidepid=2 proc /proc &&
		setpriv --reuid 65533 --regid 65533 --clear-groups --inh-caps $0 --ambient-caps $0 "$@"; exit`
	return startPrefixedLock(t, command, "unshare", "--pid", "--kill-child", "--mount",
		"sh", "-c", ancestor, "+sys_admin,+dac_override", "sh", "-c", script, t.TempDir())
}

func TestLockCommandSparesLeaderlessGroupWithReusedID(t *testing.T) {
	t.Parallel()
	checkLeaderlessGroupSurvives(t, "true")
}

// A process that outlives the command makes the guard signal the command's groups.
func TestLockCommandSparesLeaderlessGroupWhileItSignalsDescendants(t *testing.T) {
	t.Parallel()
	checkLeaderlessGroupSurvives(t, "sleep 90 &")
}

// checkLeaderlessGroupSurvives gives the ID of an ended group of the command to an unrelated group, whose leader exits at once.
func checkLeaderlessGroupSurvives(t *testing.T, lastStatement string) {
	const script = `cd "$0"; mkfifo ended result; "$@" & holder=$!
		read line <ended; echo 5000 >/proc/sys/kernel/ns_last_pid
		setsid sh -c '{ until [ -e released ]; do sleep 0.1; done; echo survived; } &' >result &
		exec 3<result; wait $holder; touch released; cat <&3`
	holder := startLockWithHiddenAncestor(t, `echo 5000 >/proc/sys/kernel/ns_last_pid; setsid sleep 1.1; echo >ended; sleep 1; `+lastStatement, script)
	if holder.WaitForExit(); !strings.Contains(holder.ReadLog(), "survived") {
		t.Fatalf("the output is %q, expected that the unrelated group outlasts `lock`", holder.ReadLog())
	}
}

func TestGuardKillsMoreGroupsThanItHasDescriptors(t *testing.T) {
	t.Parallel()
	// Pipes can exhaust only an even number of free descriptors.
	for _, limit := range []string{"100", "101"} {
		holder := startPrefixedLock(t, `for index in $(seq 60); do setsid sleep 90 & echo $!; done; sleep 1; setsid sleep 90 & echo $! started; wait`,
			"prlimit", "--nofile="+limit)
		workerIDs := waitForProcessIDs(t, holder)
		time.Sleep(100 * time.Millisecond)
		holder.SendSignal(syscall.SIGKILL)
		for _, workerID := range workerIDs {
			testutil.WaitUntil(t, "the worker has ended", func() bool { return !isProcessAlive(workerID) })
		}
	}
}

func TestLockCommandKillsDescendantThatProcHides(t *testing.T) {
	t.Parallel()
	// With another group ID, a process is hidden as one that is not dumpable is, and accepts signals.
	const command = `setsid setpriv --regid 65534 --keep-groups sh -c 'echo $0 $$ started; exec sleep 90' $PPID & wait`
	const launcher = `mount -t proc -o hidepid=2 proc /proc &&
		exec setpriv --reuid 65533 --regid 65533 --clear-groups --inh-caps $0 --ambient-caps $0 --pdeathsig keep "$@"`
	for _, isGuardKilled := range []bool{false, true} {
		holder := startPrefixedLock(t, command, "unshare", "--mount", "sh", "-c", launcher, "+setgid,+dac_override")
		processIDs := waitForProcessIDs(t, holder)
		if isGuardKilled {
			testutil.RequireNoError(t, syscall.Kill(processIDs[0], syscall.SIGKILL))
		} else {
			holder.SendSignal(syscall.SIGKILL)
		}
		testutil.WaitUntil(t, "the worker has ended", func() bool { return !isProcessAlive(processIDs[1]) })
	}
}
