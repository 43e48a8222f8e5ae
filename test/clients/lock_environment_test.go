package clients

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLockCommandRefusesProcOfOtherNamespace(t *testing.T) {
	t.Parallel()
	holder := startPrefixedLock(t, "echo started", "unshare", "--pid", "--kill-child")
	expectExit(t, holder, 1, "quorate: /proc does not belong to this PID namespace[^\n]*")
}

func TestSuspensionKillsCommandWithHiddenProcess(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a namespace needs root")
	}
	const prefix = `mount -t proc -o hidepid=2 proc /proc &&
		setpriv --reuid 65533 --regid 65533 --clear-groups --inh-caps $0 --ambient-caps $0 "$@"; exit`
	// PR_SET_DUMPABLE is 4.
	const program = `import ctypes, os, time; os.setsid(); ctypes.CDLL(None).prctl(4, 0); print("started", flush=True); time.sleep(90)`
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--ttl", "5s", "--suspend", "--endpoints", c.GetEndpoints()[0], "--",
		"sh", "-c", `/usr/bin/python3 -c "$0"; true`, program)
	holder.CommandPrefix = []string{"unshare", "--pid", "--kill-child", "--mount", "sh", "-c", prefix, "+dac_override"}
	holder.Start()
	holder.WaitForLog("started")
	c.Replicas[0].Pause()
	expectExit(t, holder, 76, ".*lock lost, command stopped.*")
}

// The two locks use different clusters, so that only the inner one is lost during the suspension.
func TestOuterLockContinuesOnlyCommandOfHeldInnerLock(t *testing.T) {
	t.Parallel()
	for name, isInnerLost := range map[string]bool{"InnerHeld": false, "InnerLost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outer := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			inner := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			innerTTL := map[bool]string{false: "10m", true: "5s"}[isInnerLost]
			job := suspendableJob{t: t, outputPath: filepath.Join(t.TempDir(), "output")}
			job.holder = startCommand(t, outer, "lock", "outer", "--ttl", "5s", "--suspend", "--",
				"sh", "-c", `exec /proc/$PPID/exe "$@"`, "sh",
				"lock", "inner", "--ttl", innerTTL, "--suspend", "--endpoints", inner.GetEndpoints()[0], "--",
				"sh", "-c", `echo > "$0"; trap 'echo >> "$0"' CONT; echo $$ $PPID started; while :; do sleep 90 & wait; done`, job.outputPath)
			job.workerIDs = waitForProcessIDs(t, job.holder)
			outer.Replicas[0].Kill()
			outputSize := job.waitUntilStopped()
			if isInnerLost {
				cluster.WaitForKeyCount(t, inner.NewClient(), "inner/", 0)
			}
			outer.StartAll()
			if isInnerLost {
				expectExit(t, job.holder, 76, ".*lock lost.*")
				job.requireOutputSize(outputSize)
				return
			}
			testutil.WaitUntil(t, "the command continues", func() bool { return job.getOutputSize() > outputSize })
		})
	}
}

func TestLockCommandOutlastsTaskLimitOfItsCommand(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a limit that no other process shares needs a user of its own")
	}
	const program = `
import threading, time
try:
    while True:
        threading.Thread(target=time.sleep, args=[90], daemon=True).start()
except RuntimeError:
    time.sleep(3)`
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--endpoints", c.GetEndpoints()[0], "--", "/usr/bin/python3", "-c", program)
	holder.CommandPrefix = []string{
		"prlimit", "--nproc=200", "setpriv", "--reuid", strconv.Itoa(100_000 + os.Getpid()),
		"--inh-caps", "+dac_override", "--ambient-caps", "+dac_override", "--pdeathsig", "keep",
	}
	holder.Start()
	expectExit(t, holder, 0, "")
}

func TestLockCommandAsProcess1ReapsOrphans(t *testing.T) {
	t.Parallel()
	// The shell's child becomes one of `lock`, and ends after its command has started.
	const prefix = `cd "$0"; mkfifo started; cat started & ORPHAN=$! exec "$@"`
	holder := startPrefixedLock(t, `: > started; while [ -e /proc/$ORPHAN ]; do sleep 0.05; done`,
		"unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", prefix, t.TempDir())
	expectExit(t, holder, 0, "")
}
