package clients

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startHolder runs `lock` with arguments, and waits until its command runs.
func startHolder(t *testing.T, c *cluster.Cluster, arguments ...string) *cluster.Process {
	t.Helper()
	command := []string{"--", "sh", "-c", `echo "holds $QUORATE_LOCK_NAME $QUORATE_FENCING_TOKEN"; exec sleep 600`}
	holder := startCommand(t, c, append(append([]string{"lock"}, arguments...), command...)...)
	holder.WaitForLog("holds")
	return holder
}

func TestLockCommandTakesSharesAndSeveralNames(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectLock := func(exitCode int, pattern string, arguments ...string) {
		t.Helper()
		arguments = append(append([]string{"lock"}, arguments...), "--", "sh", "-c", "echo $QUORATE_LOCK_NAME")
		expectExit(t, startCommand(t, c, arguments...), exitCode, pattern)
	}
	startHolder(t, c, "gpus", "--capacity", "4", "--weight", "2")
	startHolder(t, c, "gpus", "--capacity", "4")
	startHolder(t, c, "data", "--shared")
	startHolder(t, c, "a", "b")
	expectLock(0, "gpus", "gpus", "--capacity", "4")
	expectLock(0, "data", "data", "--shared")
	expectLock(0, "c", "--any", "a", "b", "c")
	for _, arguments := range [][]string{{"gpus", "--capacity", "4", "--weight", "2"}, {"data"}, {"c", "b"}} {
		expectLock(75, ".*was not acquired.*", append(arguments, "--wait-timeout", "300ms")...)
	}
	expectLock(1, ".*capacity.*", "gpus", "--capacity", "5")
	expectLock(1, ".*--weight is 5, expected 1 to the --capacity of 4", "gpus", "--capacity", "4", "--weight", "5")
	expectLock(1, ".*--weight needs --capacity", "gpus", "--weight", "1")

	waitForContenderCount(t, c.NewClient(), "gpus", 2)
	startCommand(t, c, "lock", "gpus", "--", "true")
	waitForContenderCount(t, c.NewClient(), "gpus", 3)
	expectExit(t, startCommand(t, c, "locks", "gpus"), 0, `NAME[^\n]*\ngpus +semaphore [^\n]*\[weight 2 of 4\]\n`+
		`gpus +semaphore [^\n]*\[weight 1 of 4\]\ngpus +waiter [^\n]*\[exclusive\]`)
	expectExit(t, startCommand(t, c, "locks", "gpus", "--json"), 0,
		`.*"kind":"semaphore".*"holders":\[\{[^}]*"weight":2[^}]*\},\{[^}]*"weight":1.*"capacity":4.*`)
}

func TestLockCommandTransfersAheadOfWaiters(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := startHolder(t, c, "service", "--transfer")
	waiter := startCommand(t, c, "lock", "service", "--", "echo", "waiter")
	waitForContenderCount(t, c.NewClient(), "service", 2)
	successor := startCommand(t, c, "lock", "service", "--adopt", "--", "sh", "-c",
		`echo "holds $QUORATE_LOCK_NAME $QUORATE_FENCING_TOKEN"`)
	cluster.WaitForKeyCount(t, c.NewClient(), "service/successor", 1)
	expectExit(t, startCommand(t, c, "lock", "service", "--adopt", "--", "true"), 1, ".*another successor already waits")
	holder.SendSignal(syscall.SIGTERM)
	expectExit(t, successor, 0, regexp.MustCompile(`holds service \d+`).FindString(holder.ReadLog()))
	expectExit(t, waiter, 0, "waiter")
}

func TestSuccessorRunsOnlyWithItsNames(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	startSuccessor := func(names ...string) *cluster.Process {
		arguments := slices.Concat([]string{"lock", "--adopt"}, names, []string{"--", "printenv", "QUORATE_LOCK_NAME"})
		successor := startCommand(t, c, arguments...)
		cluster.WaitForKeyCount(t, c.NewClient(), names[0]+"/successor", 1)
		return successor
	}
	holder := startHolder(t, c, "a", "--transfer")
	successorOfA := startSuccessor("a")
	successorOfB := startSuccessor("b")
	expectExit(t, startCommand(t, c, "lock", "a", "b", "--any", "--transfer", "--", "true"), 0, "")
	expectExit(t, successorOfB, 0, "b")
	holder.SendSignal(syscall.SIGTERM)
	expectExit(t, successorOfA, 0, "a")

	successor := startSuccessor("c", "d")
	expectExit(t, startCommand(t, c, "lock", "c", "--transfer", "--", "true"), 0, "")
	expectExit(t, successor, 1, `.*has transferred \["c"\], which lacks "d"`)
	cluster.WaitForKeyCount(t, c.NewClient(), "c/", 0)
	successor = startSuccessor("c", "d")
	expectExit(t, startCommand(t, c, "lock", "c", "d", "--transfer", "--", "true"), 0, "")
	expectExit(t, successor, 0, "c")
}

func TestQueueWorkerOutlastsOutageBetweenJobs(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--ttl", "2s", "--timeout", "2s", "--",
		"sh", "-c", `echo "started $QUORATE_JOB_ATTEMPT"; exec sleep 600`)
	worker.WaitForLog("started 1")
	c.Replicas[0].SendSignal(syscall.SIGSTOP)
	worker.WaitForLog("still waiting")
	c.Replicas[0].SendSignal(syscall.SIGCONT)
	worker.WaitForLog("started 2")
}

func TestBreakOfJobPrintsItsWorker(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	worker := startCommand(t, c, "queue", "work", "q", "--jobs", "1", "--",
		"sh", "-c", `echo "$QUORATE_FENCING_TOKEN started"; exec sleep 600`)
	worker.WaitForLog("started")
	token := strings.Fields(worker.ReadLog())[0]
	expectExit(t, startCommand(t, c, "lock", "q", "--break", token), 0, token+`\t[^"\s]+ pid \d+\n.*`)
	expectExit(t, worker, 76, ".*the lock was broken")
}

func TestQueueWorkerExitsIfItsCommandCannotStart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	path := filepath.Join(t.TempDir(), "script")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("#!/absent/interpreter\n"), 0o700))
	expectExit(t, startCommand(t, c, "queue", "submit", "q", "value", "--id", "a"), 0, "a")
	expectExit(t, startCommand(t, c, "queue", "work", "q", "--", path), 127, "quorate: command not started[^\n]*")
	expectExit(t, startCommand(t, c, "queue", "work", "q", "--jobs", "2", "--", "sh", "-c", "exit 127"), 127,
		`quorate: attempt 1 of item "a" ended with the exit code 127`)
}

func TestQueueCommandsRunEachJobInOrderOfPriority(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectQueue := func(exitCode int, pattern string, arguments ...string) {
		t.Helper()
		expectExit(t, startCommand(t, c, append([]string{"queue"}, arguments...)...), exitCode, pattern)
	}
	expectQueue(0, "low", "submit", "q", "$(first)", "--id", "low")
	expectQueue(0, ".*already has the item low.*\nlow", "submit", "q", "other", "--id", "low")
	expectQueue(0, "bad", "submit", "q", "fail", "--id", "bad", "--priority", "1", "--max-attempts", "2")
	expectQueue(0, `NAME.*\nq +2 +0 +0`, "list")
	for _, prefix := range []string{"", "q", "q/"} {
		expectExit(t, startCommand(t, c, "locks", prefix), 0, `NAME.*\nq +items .*\[2 waiting\]`)
	}
	expectQueue(0, `.*attempt 1 of item "bad" ended with the exit code 3.*attempt 2 of item "bad"[^\n]*`,
		"work", "q", "--jobs", "3", "--output-prefix", "out/", "--", "sh", "-c",
		`read -r value; echo "$value $QUORATE_JOB_ID $QUORATE_JOB_ATTEMPT"; [ "$value" != fail ] || exit 3`)
	expectExit(t, startCommand(t, c, "get", "--prefix", "out/"), 0, `out/low\s+"\$\(first\) low 1\\n"`)
	expectExit(t, startCommand(t, c, "get", "q/dead/bad"), 0, "fail")
	expectQueue(75, `.*"q" had no item within 200ms.*`, "work", "q", "--wait-timeout", "200ms", "--", "true")
	expectQueue(1, ".*either a VALUE or --lines", "submit", "q")
	expectQueue(1, ".*--id is empty.*", "submit", "q", "value", "--id", "")

	expectQueue(0, "long", "submit", "q", "value", "--id", "long")
	worker := startCommand(t, c, "queue", "work", "q", "--", "sh", "-c", "echo started; exec sleep 600")
	worker.WaitForLog("started")
	expectExit(t, startCommand(t, c, "locks"), 0, `.*\nq +jobs [^\n]* pid \d+ \[item "long", attempt 1\]`)
	worker.SendSignal(syscall.SIGTERM)
	expectExit(t, worker, 143, "started")
	expectQueue(0, "1", "work", "q", "--jobs", "1", "--", "sh", "-c", "echo $QUORATE_JOB_ATTEMPT")
}

// The input has a byte order mark, CRLF line ends, an empty line, and more lines than one call takes.
func TestQueueSubmitTakesLinesAsWindowsSavesThem(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	const lineCount = 300
	path := filepath.Join(t.TempDir(), "values")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.Repeat("a b\r\n", lineCount)+"\r\n"), 0o600))
	submission := cluster.NewProcess(t, "submit", "queue", "submit", "q", "--lines", "--endpoints", c.GetEndpoints()[0])
	submission.CommandPrefix = []string{"sh", "-c", `exec "$@" <"$0"`, path}
	submission.Start()
	expectExit(t, submission, 0, strings.Repeat(`\w{26}\n?`, lineCount))
	expectExit(t, startCommand(t, c, "queue", "work", "q", "--jobs", "2", "--", "cat"), 0, "a ba b")
}

func TestBarrierAndCounterCommands(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	arrive := func(participant string, flags ...string) *cluster.Process {
		return startCommand(t, c, append([]string{"barrier", "b", "--participants", "3", "--participant", participant}, flags...)...)
	}
	expectExit(t, arrive(""), 1, ".*--participant is empty.*")
	first := arrive("a")
	cluster.WaitForKeyCount(t, c.NewClient(), "b/arrived/0/a", 1)
	for range 2 {
		expectExit(t, arrive("b", "--wait-timeout", "1s"), 75, `.*"b" did not open within 1s.*`)
	}
	cluster.WaitForKeyCount(t, c.NewClient(), "b/arrived/0/b", 1)
	expectExit(t, arrive("c"), 0, "")
	expectExit(t, first, 0, "")

	expectExit(t, startCommand(t, c, "add", "n"), 0, "1")
	expectExit(t, startCommand(t, c, "add", "n", "--by", "-3", "--json"), 0, `\{"value":-2\}`)
	expectExit(t, startCommand(t, c, "put", "text", "x"), 0, `\d+`)
	expectExit(t, startCommand(t, c, "add", "text"), 1, ".*decimal.*")
}

func TestBarrierCommandArrivesAgainInRestoredCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	first := startCommand(t, c, "barrier", "b", "--participants", "2", "--participant", "a")
	cluster.WaitForKeyCount(t, c.NewClient(), "b/arrived/0/a", 1)
	formerID := c.GetID()
	c.Replicas[0].Kill()
	c.RestoreEmpty(formerID)
	c.StartAll()
	c.WaitForLeader()
	second := startCommand(t, c, "barrier", "b", "--participants", "2")
	expectExit(t, first, 0, ".*")
	expectExit(t, second, 0, ".*")
}
