package clients

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// suspendableJob is `lock --suspend` with a command of two process groups, which both append to one file.
type suspendableJob struct {
	t          *testing.T
	cluster    *cluster.Cluster
	holder     *cluster.Process
	guardID    int
	workerIDs  []int
	outputPath string
}

func startSuspendableJob(t *testing.T, flags ...string) suspendableJob {
	j := suspendableJob{t: t, cluster: cluster.Start(t, cluster.Options{ReplicaCount: 1})}
	j.outputPath = t.TempDir() + "/output"
	const loop = `trap 'echo >> "$0"' TERM CONT HUP
		until [ -e "$0.done" ]; do echo >> "$0"; sleep 0.02; done 2>/dev/null`
	script := `echo > "$0"; setsid sh -c "$1" "$0" & echo $PPID $$ $! started; ` + loop + "; wait"
	arguments := slices.Concat([]string{"lock", "job", "--ttl", "5s", "--suspend"}, flags,
		[]string{"--", "sh", "-c", script, j.outputPath, loop})
	j.holder = startCommand(t, j.cluster, arguments...)
	processIDs := waitForProcessIDs(t, j.holder)
	j.guardID = processIDs[0]
	j.workerIDs = processIDs[1:]
	return j
}

func (j suspendableJob) getOutputSize() int64 {
	return testutil.RequireResult(os.Stat(j.outputPath))(j.t).Size()
}

// waitUntilStopped returns the size of the output from then on.
func (j suspendableJob) waitUntilStopped() int64 {
	for _, workerID := range j.workerIDs {
		testutil.WaitUntil(j.t, "the command is stopped", func() bool {
			state := testutil.RequireResult(testutil.RequireResult(procfs.NewProc(workerID))(j.t).Stat())(j.t).State
			// A shell waits in vfork for a child that was stopped before its exec.
			return state == "T" || state == "D" && j.isOutputIdle()
		})
	}
	return j.getOutputSize()
}

func (j suspendableJob) isOutputIdle() bool {
	outputSize := j.getOutputSize()
	time.Sleep(time.Second)
	return j.getOutputSize() == outputSize
}

func (j suspendableJob) requireOutputSize(expected int64) {
	j.t.Helper()
	if actual := j.getOutputSize(); actual != expected {
		j.t.Fatalf("the command has written %d bytes while its lock was in doubt", actual-expected)
	}
}

func TestSuspendedCommandOutlastsOutage(t *testing.T) {
	t.Parallel()
	j := startSuspendableJob(t)
	replica := j.cluster.Replicas[0]
	replica.Kill()
	outputSize := j.waitUntilStopped()
	time.Sleep(2500 * time.Millisecond)
	j.requireOutputSize(outputSize)
	replica.Start()
	testutil.WaitUntil(t, "the command continues", func() bool { return j.getOutputSize() > outputSize })
	j.holder.WaitForLog("command continued")
	testutil.RequireNoError(t, os.WriteFile(j.outputPath+".done", nil, 0o600))
	expectExit(t, j.holder, 0, `.*started\n.*command suspended\n.*command continued`)
}

func TestLockCommandConfirmsFinishedCommandAfterOutage(t *testing.T) {
	t.Parallel()
	j := startSuspendableJob(t)
	j.cluster.Replicas[0].Kill()
	testutil.RequireNoError(t, os.WriteFile(j.outputPath+".done", nil, 0o600))
	time.Sleep(5 * time.Second)
	j.cluster.Replicas[0].Start()
	expectExit(t, j.holder, 0, `.*started`)
}

func TestSuspendedCommandIsKilledWithoutContinuing(t *testing.T) {
	t.Parallel()
	for name, endJob := range map[string]func(suspendableJob){
		"KilledLockCommand": func(j suspendableJob) { j.holder.Kill() },
		"KilledGuard": func(j suspendableJob) {
			testutil.RequireNoError(j.t, syscall.Kill(j.guardID, syscall.SIGKILL))
		},
		"Signal": func(j suspendableJob) {
			j.holder.SendSignal(syscall.SIGTERM)
			expectExit(j.t, j.holder, 76, `.*lock lost, command stopped.*`)
		},
		"Timeout": func(j suspendableJob) { expectExit(j.t, j.holder, 76, `.*lock lost, command stopped.*`) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeout := map[bool]string{false: "0", true: "2s"}[name == "Timeout"]
			j := startSuspendableJob(t, "--suspend-timeout", timeout)
			j.cluster.Replicas[0].Kill()
			outputSize := j.waitUntilStopped()
			endJob(j)
			testutil.WaitUntil(t, "the command has ended", func() bool {
				return !slices.ContainsFunc(j.workerIDs, isProcessAlive)
			})
			j.requireOutputSize(outputSize)
		})
	}
}

func TestGuardSuspendsCommandOfStoppedLockCommand(t *testing.T) {
	t.Parallel()
	j := startSuspendableJob(t)
	j.holder.Pause()
	outputSize := j.waitUntilStopped()
	stock := j.cluster.NewClient()
	if testutil.RequireResult(stock.Get(t.Context(), "job/", clientv3.WithPrefix()))(t).Count != 1 {
		t.Fatal("the lock has expired before its command was stopped")
	}
	waitForContenderCount(t, stock, "job", 0)
	j.holder.Resume()
	expectExit(t, j.holder, 76, `.*lock lost, command stopped: .*(expired|deleted).*`)
	j.requireOutputSize(outputSize)
}

func TestCommandOfOtherUserKeepsLockInsteadOfSuspension(t *testing.T) {
	t.Parallel()
	f := newOtherUserFixture(t, otherUserTTL, "--suspend")
	f.holder.Pause()
	f.holder.WaitForLog("renews the lease until")
	time.Sleep(otherUserTTL / 2)
	requireKeyCount(t, t.Context(), f.NewClient(), "job/", 1)
}

func TestForegroundDoesNotContinueCommandWithExpiredLock(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	terminal := startShell(t, c, `"$0" lock job --suspend --ttl 4s -- sh -c 'echo started; read line; echo "$line"' >> "$1"
		echo "code $?" >> "$1"; read line; fg; echo "code $?" >> "$1"`)
	terminal.waitForLog("started")
	terminal.writeInput("\x1a")
	stoppedLog := fmt.Sprintf("started\ncode %d", 128+syscall.SIGTSTP)
	terminal.waitForLog(stoppedLog)
	waitForContenderCount(t, c.NewClient(), "job", 0)
	terminal.writeInput("for the shell\nfor the command\n")
	terminal.waitForLog(stoppedLog + "\ncode 76")
}

func TestSuspendableCommandHasJobControl(t *testing.T) {
	t.Parallel()
	checkJobControl(t, "--suspend")
}

func TestLockCommandRefusesInvalidSuspensionFlags(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "lock", "job", "--suspend-timeout", "1s", "--", "true"), 1, ".*needs --suspend")
	expectExit(t, startCommand(t, c, "lock", "job", "--suspend", "--suspend-timeout", "-1s", "--", "true"), 1,
		".*is -1s.*")
}
