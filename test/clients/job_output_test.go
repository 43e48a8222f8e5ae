package clients

import (
	"os"
	"syscall"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestQueueWorkerStoresWholeOutput(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for script, expectedOutput := range map[string]string{
		`echo a; echo b > /dev/stdout; echo c`:        `"a\\nb\\nc\\n"`,
		`exec > >(sleep 0.5; tail -n 1); seq 1000`:    `"1000\\n"`,
		`sleep 600 > /dev/null & echo before the end`: `"before the end\\n"`,
	} {
		expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
		expectExit(t, startCommand(t, c, "queue", "work", "q", "--jobs", "1", "--output-prefix", "out/", "--",
			"bash", "-c", script), 0, "")
		expectExit(t, startCommand(t, c, "get", "--prefix", "out/"), 0, `out/a\s+`+expectedOutput)
	}
	expectExit(t, startCommand(t, c, "queue", "work", "q", "--output-prefix", "", "--wait-timeout", "1s", "--", "true"),
		1, ".*--output-prefix is empty.*")
}

func TestSignalBeforeEndOfOutputFailsJob(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--output-prefix", "out/", "--", "sh", "-c",
		`(while kill -0 $$ 2>/dev/null; do sleep 0.05; done; echo filtering >&2; sleep 600; echo result) &`)
	worker.WaitForLog("filtering")
	worker.SendSignal(syscall.SIGTERM)
	expectExit(t, worker, 143, "filtering.*")
	cluster.WaitForKeyCount(t, c.NewClient(), "out/", 0)
	cluster.WaitForKeyCount(t, c.NewClient(), "q/items/", 1)
}

// The guard of the first job outlasts its Supervisor, and ends while the worker waits for the guard of a later one.
func TestFailedJobIsNotCompletedAfterUnkillableProcess(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a process of another user needs root")
	}
	const script = `if [ "$QUORATE_JOB_ID" = stuck ]; then
			exec setpriv --reuid 65534 sh -c 'echo $$ started >&2; exec sleep 90'
		fi; exit 1`
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "stuck"), 0, "stuck")
	worker := cluster.NewProcess(t, "worker", "queue", "work", "q", "--output-prefix", "out/",
		"--endpoints", c.GetEndpoints()[0], "--", "sh", "-c", script)
	worker.CommandPrefix = []string{"setpriv", "--bounding-set", "-kill", "--pdeathsig", "keep"}
	worker.Start()
	stuck := testutil.RequireResult(os.FindProcess(waitForProcessIDs(t, worker)[0]))(t)
	t.Cleanup(func() { _ = stuck.Kill() })
	testutil.RequireResult(client.Delete(t.Context(), "q/items/stuck"))(t)
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "failing", "--max-attempts", "30"), 0, "failing")
	cluster.WaitForKeyCount(t, client, "q/dead/failing", 1)
	cluster.WaitForKeyCount(t, client, "out/", 0)
}

// A service manager signals all processes at once.
func TestSignalToWorkerAndFilterFailsJob(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--output-prefix", "out/", "--", "sh", "-c",
		`sh -c 'while kill -0 $0 2>/dev/null; do sleep 0.05; done; sleep 0.5; echo $$ started >&2; exec sleep 600' $$ &`)
	filterID := waitForProcessIDs(t, worker)[0]
	// The pause lets the guard see the end of the filter before it learns of the signal.
	worker.Pause()
	worker.SendSignal(syscall.SIGTERM)
	testutil.RequireNoError(t, syscall.Kill(filterID, syscall.SIGTERM))
	testutil.WaitUntil(t, "the filter has ended", func() bool { return !isProcessAlive(filterID) })
	worker.Resume()
	expectExit(t, worker, 143, ".*")
	cluster.WaitForKeyCount(t, c.NewClient(), "out/", 0)
}

func TestJobWithoutOutputThatFinishesAfterSignalIsCompleted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--", "sh", "-c",
		`trap 'exit 0' TERM; sh -c 'echo started >&2; exec sleep 600' & wait`)
	worker.WaitForLog("started")
	worker.SendSignal(syscall.SIGTERM)
	expectExit(t, worker, 0, ".*")
	cluster.WaitForKeyCount(t, c.NewClient(), "q/", 0)
}

func TestJobThatSignalInterruptsUsesNoAttempt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a", "--max-attempts", "1"), 0, "a")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT} {
		worker := startCommand(t, c, "queue", "work", "q", "--", "sh", "-c", `echo attempt $QUORATE_JOB_ATTEMPT >&2; exec sleep 600`)
		worker.WaitForLog("attempt 1")
		worker.SendSignal(signal)
		worker.WaitForExit()
		requireValues(t, c.NewClient(), map[string]string{"q/items/a": "value"})
	}
}

// The standard output of the command itself does not show the filter.
func TestJobWithHiddenFilterRunsAgainAfterSignal(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a", "--max-attempts", "1"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--output-prefix", "out/", "--", "bash", "-c",
		`exec > >(sort); trap 'exit 0' TERM; echo result; { sh -c 'echo started >&2; exec sleep 600' & wait; } > /dev/null`)
	worker.WaitForLog("started")
	worker.SendSignal(syscall.SIGTERM)
	expectExit(t, worker, 143, ".*may have truncated.*")
	expectExit(t, startCommand(t, c, "queue", "work", "q", "--jobs", "1", "--output-prefix", "out/", "--", "cat"), 0, "")
	expectExit(t, startCommand(t, c, "get", "out/a", "--raw"), 0, "value")
}

func TestJobWhoseFilterIsTerminatedIsNotCompleted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--output-prefix", "out/", "--", "bash", "-c",
		`exec > >(sort); trap 'exit 0' TERM; echo result; sh -c 'echo started >&2; exec sleep 600' & wait`)
	worker.WaitForLog("started")
	worker.SendSignal(syscall.SIGTERM)
	expectExit(t, worker, 143, ".*")
	cluster.WaitForKeyCount(t, c.NewClient(), "out/", 0)
}
