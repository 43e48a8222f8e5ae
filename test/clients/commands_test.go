package clients

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startCommand starts a client command that finds c through the environment.
func startCommand(t *testing.T, c *cluster.Cluster, arguments ...string) *cluster.Process {
	t.Helper()
	process := cluster.NewProcess(t, arguments[0], arguments...)
	// A signal that this process ignores, as SIGHUP under nohup, would stay ignored in the command.
	process.CommandPrefix = []string{"env", "--default-signal"}
	process.Environment = []string{"QUORATE_ENDPOINTS=http://" + strings.Join(c.GetEndpoints(), ", "), "QUORATE_TIMEOUT=" + cluster.Timeout.String()}
	process.Start()
	return process
}

// expectExit waits for process and matches its whole output against pattern.
func expectExit(t *testing.T, process *cluster.Process, expectedCode int, pattern string) {
	t.Helper()
	exitCode := process.WaitForExit()
	output, _, _ := strings.Cut(process.ReadLog(), "--- process ended")
	if exitCode != expectedCode || !regexp.MustCompile(`(?s)^`+pattern+`\s*$`).MatchString(output) {
		t.Fatalf("quorate %q exited with %d and output %q, expected %d and %q", process.Arguments, exitCode, output, expectedCode, pattern)
	}
}

func TestWatchCountEndsWithCompleteRevision(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, client := testutil.NewContext(t), c.NewClient()
	testutil.RequireResult(client.Txn(ctx).Then(clientv3.OpPut("k/a", "1"), clientv3.OpPut("k/b", "2")).Commit())(t)
	testutil.RequireResult(client.Put(ctx, "k/c", "3"))(t)
	expectExit(t, startCommand(t, c, "watch", "--prefix", "k/", "--after-revision", "1", "--count", "1"), 0, "2\tPUT\tk/a\t1\n2\tPUT\tk/b\t2")
}

func TestKeyCommands(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, step := range []struct {
		commandLine  string
		expectedCode int
		pattern      string
	}{
		{"get a", 2, `quorate: key "a" does not exist`},
		{"put a 1 --if-absent", 0, "2"},
		{"put a 2 --if-absent", 2, ".*last modified at revision 2"},
		{"put a 2 --if-revision 1", 2, ".*nothing written.*"},
		{"put a 2 --if-revision 2 --if-value 1 --json", 0, `\{"revision":3\}`},
		{"put ab \x1b\xff", 0, "4"},
		{"get a", 0, "2"},
		{"get a --revision 2", 0, "1"},
		{"get a --prefix", 0, "a\t2\nab\t" + regexp.QuoteMeta(`"\x1b\xff"`)},
		{"get a --prefix --keys-only --limit 1", 0, "a"},
		{"get ab --json", 0, regexp.QuoteMeta(`{"revision":4,"keys":[{"key":"ab","value_base64":"G/8=","create_revision":4,"mod_revision":4,"version":1}]}`)},
		{"__complete get a", 0, "a\nab\n:4.*"},
		{"del a --if-value 1", 2, ".*nothing written.*"},
		{"del a --prefix", 0, "2"},
		{"watch a --prefix --after-revision 2 --count 3", 0, "3\tPUT\ta\t2\n4\tPUT\tab\t.*\n5\tDELETE\ta\n5\tDELETE\tab"},
		{"watch a --after-revision 4 --count 1 --json", 0, regexp.QuoteMeta(`{"type":"DELETE","key":"a","mod_revision":5}`)},
		{"put a 1 --lock-key l --fencing-token 3", 76, ".*is not held with fencing token 3"},
		{"put a 1 --lease=", 1, `.*--lease "" is not a hexadecimal lease ID`},
		{"get a --revision=-1", 1, ".*--revision is -1.*"},
		{"get a --cert a.crt", 1, ".*must be given together"},
		{"snapshot save .", 1, `.*\. is not a regular file.*`},
		{"member move-leader http://" + c.Replicas[0].PeerAddress, 0, "NAME.*"},
		{"put a 1 --ttl 0s", 1, ".*expected a positive duration.*"},
		{"put expiring 1 --ttl 1500ms --json", 0, `\{"revision":6,"lease":"\w+"\}`},
		{"watch expiring --after-revision 6 --count 1", 0, "7\tDELETE\texpiring"},
	} {
		expectExit(t, startCommand(t, c, strings.Fields(step.commandLine)...), step.expectedCode, step.pattern)
	}
	fullOutput := cluster.BuildCommand(t.Context(), []string{"sh", "-c", `exec "$0" "$@" >/dev/full`}, "get", "a", "--revision", "2")
	fullOutput.Env = append(fullOutput.Env, "QUORATE_ENDPOINTS="+c.GetEndpoints()[0]+" \r", "QUORATE_TIMEOUT=1m \r")
	if output, err := fullOutput.CombinedOutput(); err == nil || !strings.Contains(string(output), "no space left") {
		t.Errorf("get with a full output device gave %q and error %v, expected a write error", output, err)
	}

	client := c.NewClient()
	testutil.RequireResult(client.Compact(t.Context(), 7))(t)
	expectExit(t, startCommand(t, c, "watch", "a", "--after-revision", "2"), 3, ".*cut off after revision 2.*")
	expectExit(t, startCommand(t, c, "del", "", "--prefix"), 1, ".*KEY is empty.*")

	enableAuth(t, client)
	expectExit(t, startCommand(t, c, "get", "jobs/a"), 1, ".*pass --user.*")
	expectExit(t, startCommand(t, c, "put", "jobs/a", "1", "--user", "worker:worker"), 0, "8")
	expectExit(t, startCommand(t, c, "lock", "jobs/b", "--user", "worker:worker", "--", "echo", "held"), 0, "held")
	c.Replicas[0].Kill()
	expectExit(t, startCommand(t, c, "get", "a", "--timeout", "200ms"), 1, ".*no answer from .* check --endpoints.*")
}

func TestGetReadsSeveralPagesOverTLS(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	client := c.NewClient()
	const transactionCount, putCount = 101, 100
	for transactionIndex := range transactionCount {
		var puts []clientv3.Op
		for putIndex := range putCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("k/%d/%d", transactionIndex, putIndex), ""))
		}
		testutil.RequireResult(client.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	if keys := strings.Fields(testutil.RequireResult(c.RunQuorate("get", "", "--prefix", "--keys-only"))(t)); len(keys) != transactionCount*putCount {
		t.Fatalf("key count is %d, expected %d", len(keys), transactionCount*putCount)
	}
}

func TestLockCommand(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client, quorate := c.NewClient(), testutil.RequireResult(os.Executable())(t)
	expectExit(t, startCommand(t, c, "lock", "job", "--", "sh", "-c", `echo $QUORATE_FENCING_TOKEN; "$0" put result 1; exit 9`, quorate), 9, "2\n3")
	expectExit(t, startCommand(t, c, "lock", "job", "--", "sh", "-c", "kill -9 $$"), 137, "")
	expectExit(t, startCommand(t, c, "lock", "job", "--", "/no/such/program"), 127, ".*no such file.*")
	redirected := cluster.BuildCommand(t.Context(), []string{"sh", "-c", `exec "$0" "$@" 3>&1`}, "lock", "job", "--endpoints", c.GetEndpoints()[0], "--", "sh", "-c", "echo inherited >&3")
	if output, err := redirected.CombinedOutput(); string(output) != "inherited\n" {
		t.Errorf("a write to descriptor 3 gave %q and error %v", output, err)
	}

	holder := startCommand(t, c, "lock", "job", "--", "sh", "-c", `trap "echo stopping; exit 5" TERM; echo started; sleep 600 & wait`)
	holder.WaitForLog("started")
	expectExit(t, startCommand(t, c, "lock", "job", "--wait-timeout", "100ms", "--", "echo", "ran"), 75, `quorate: "job" was not acquired.*`)
	waiter := startCommand(t, c, "lock", "job", "--", "sh", "-c", "echo acquired; sleep 600")
	waitForContenderCount(t, client, "job", 2)
	expectExit(t, startCommand(t, c, "locks"), 0, `NAME .*\njob +queue +\d+ +\w+ +1 +(\d|10)s +\S+ pid `+strconv.Itoa(holder.GetPID())+
		`\njob +waiter +\d+ +\w+ +- +(\d|10)s +\S+ pid `+strconv.Itoa(waiter.GetPID()))

	c.WaitForLeader().Kill()
	c.WaitUntilReady()
	holder.SendSignal(syscall.SIGTERM)
	expectExit(t, holder, 5, "started\nstopping")
	waiter.WaitForLog("acquired")
	testutil.RequireResult(client.Delete(t.Context(), "job/", clientv3.WithPrefix()))(t)
	expectExit(t, waiter, 76, "acquired\nquorate: lock lost.* was deleted")
}

// Bash makes the process of a substitution a child of the command.
func TestLockCommandSparesTheReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	lock := cluster.BuildCommand(t.Context(), []string{"bash", "-c", `exec "$0" "$@" > >(sort)`}, "lock", "job", "--endpoints", c.GetEndpoints()[0], "--", "echo", "result")
	if output, err := lock.Output(); string(output) != "result\n" || err != nil {
		t.Errorf("output is %q with error %v, expected the command's", output, err)
	}
}

func TestLockCommandStopsDescendantsHoweverItEnds(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// The worker ignores SIGTERM, and may leave the process group. The command's parent is the guard. $0 says when the command may go on.
	const script = `trap "" TERM; $1 sleep 600 & trap - TERM; echo "$! started"; until [ -s "$0" ]; do sleep 0.02; done; lock=$(cat "$0"); eval "$2"; wait`
	var successors []*cluster.Process
	for action, launcher := range map[string]string{
		"exit": "setsid", "kill -HUP $lock": "setsid", "kill -INT $lock": "setsid", "kill -QUIT $lock": "setsid", "kill -TERM $lock": "setsid",
		"kill -KILL $lock": "setsid", "kill -STOP $lock": "setsid", "kill -KILL $PPID": "setsid", "kill -STOP $lock $PPID; kill -KILL $PPID $lock": "env",
	} {
		name, pidPath := fmt.Sprint("job", len(successors)), t.TempDir()+"/pid"
		holder := startCommand(t, c, "lock", name, "--ttl", "5s", "--", "sh", "-c", script, pidPath, launcher, action)
		holder.WaitForLog("started")
		workerID, _, _ := strings.Cut(holder.ReadLog(), " ")
		successors = append(successors, startCommand(t, c, "lock", name, "--", "sh", "-c", `! grep -s "^State:.[^Z]" "/proc/$0/status"`, workerID, action))
		waitForContenderCount(t, c.NewClient(), name, 2)
		testutil.RequireNoError(t, os.WriteFile(pidPath, []byte(strconv.Itoa(holder.GetPID())), 0o600))
	}
	for _, successor := range successors {
		expectExit(t, successor, 0, "")
	}
}

func TestGetPrintsExactBytes(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, value := range []string{"\x00\xff", "line\n", ""} {
		put := cluster.BuildCommand(t.Context(), nil, "put", "key", "-", "--endpoints", c.GetEndpoints()[0])
		put.Stdin = strings.NewReader(value)
		testutil.RequireNoError(t, put.Run())
		get := cluster.BuildCommand(t.Context(), nil, "get", "key", "--raw", "--endpoints", c.GetEndpoints()[0])
		if output := string(testutil.RequireResult(get.Output())(t)); output != value {
			t.Errorf("output is %q, expected %q", output, value)
		}
	}
}

func TestPutDoesNotInheritLockTTL(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	command := cluster.BuildCommand(t.Context(), nil, "lock", "job", "--", testutil.RequireResult(os.Executable())(t), "put", "result", "done")
	command.Env = append(command.Env, "QUORATE_ENDPOINTS="+c.GetEndpoints()[0], "QUORATE_TTL=1m")
	testutil.RequireResult(command.CombinedOutput())(t)
	if keyValues := testutil.RequireResult(c.NewClient().Get(t.Context(), "result"))(t).Kvs; len(keyValues) != 1 || keyValues[0].Lease != 0 {
		t.Fatalf("result is %v, expected one key without a lease", keyValues)
	}
}

func TestLockCommandIsKilledBeforeNextHolderStarts(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	follower, output := c.ListReplicasExcept(leader)[0], t.TempDir()+"/output"
	// The writer is a grandchild that ignores SIGTERM.
	holder := startCommand(t, c, "lock", "job", "--endpoints", follower.ClientAddress, "--",
		"sh", "-c", `trap "" TERM; (while echo first >> "$0"; do sleep 0.01; done) & echo started; wait`, output)
	holder.WaitForLog("started")
	follower.Pause()
	expectExit(t, startCommand(t, c, "lock", "job", "--endpoints", leader.ClientAddress, "--", "sh", "-c", `echo second >> "$0"; sleep 0.2`, output), 0, "")
	expectExit(t, holder, 76, "started\nquorate: lock lost.*no lease renewal.*")
	if lines := string(testutil.RequireResult(os.ReadFile(output))(t)); !strings.HasSuffix(lines, "first\nsecond\n") {
		t.Fatalf("output ends with %q, expected no write of the first holder after the second", lines[max(0, len(lines)-100):])
	}
}

func TestLocksCommandListsOnlyLeasedKeysOfPrefix(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	// The response exceeds the size at which it is sent in parts.
	const leaseCount, keysPerLease = 100, 50
	for leaseIndex := range leaseCount {
		withLease := clientv3.WithLease(clientv3.LeaseID(grantLease(t, client)))
		puts := []clientv3.Op{clientv3.OpPut(fmt.Sprint("jobs/data", leaseIndex), ""), clientv3.OpPut(fmt.Sprint("other", leaseIndex), "", withLease)}
		for keyIndex := range keysPerLease {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("jobs/%d-%d", leaseIndex, keyIndex), strings.Repeat("o", 2000), withLease))
		}
		testutil.RequireResult(client.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	enableAuth(t, client)
	expectExit(t, startCommand(t, c, "locks", "--user", "worker:worker"), 1, ".*permission denied.*")
	for _, endpoint := range []string{c.GetEndpoints()[0], c.StartProxy().ClientAddress} {
		output := testutil.RequireResult(cluster.RunQuorate("locks", "jobs/", "--user", "worker:worker", "--endpoints", endpoint, "--timeout", cluster.Timeout.String()))(t)
		rowCount := len(regexp.MustCompile(`(?m)^jobs/\d+-\d+ +key +\d+ +\w+ +0 +5\d\ds +o{60}$`).FindAllString(output, -1))
		if lineCount := strings.Count(strings.TrimSpace(output), "\n"); rowCount != leaseCount*keysPerLease || lineCount != rowCount {
			t.Errorf("%d of %d rows from %s are the locks, expected %d", rowCount, lineCount, endpoint, leaseCount*keysPerLease)
		}
	}
}

func TestBreakLockCommand(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, proxy := c.NewClient(), c.StartProxy()
	testutil.RequireResult(tryLock(t.Context(), client, "other", grantLease(t, client)))(t)
	testutil.RequireResult(client.Put(t.Context(), "jobs/data", ""))(t)
	enableAuth(t, client)
	startAs := func(user string, arguments ...string) *cluster.Process {
		return startCommand(t, c, append([]string{"lock", "--user", user + ":" + user, "--endpoints", proxy.ClientAddress, "--ttl", "10m"}, arguments...)...)
	}
	holder := startAs("worker", "jobs/a", "--", "sh", "-c", "echo token $QUORATE_FENCING_TOKEN; sleep 600")
	holder.WaitForLog("token 4")
	holder.Pause()
	expectExit(t, startAs("worker", "jobs/a", "--break", "5"), 2, ".*is not held with token 5.*")
	expectExit(t, startAs("worker", "jobs/data", "--break", "3"), 2, ".*is not held with token 3.*")
	expectExit(t, startAs("worker", "jobs/a", "--break", "0"), 1, ".*--break is 0.*")
	expectExit(t, startAs("worker", "other", "--break", "2"), 1, ".*permission denied.*")
	expectExit(t, startAs("root", "other", "--break", "2", "--now"), 0, "2")
	expectExit(t, startAs("worker", "jobs/a", "--now", "--", "true"), 1, ".*need --break.*")
	expectExit(t, startAs("worker", "jobs/a", "--break", "4", "--now"), 0, "4\t.* pid "+strconv.Itoa(holder.GetPID()))
	c.Replicas[0].WaitForLog("lock=jobs/a token=4")
	c.Replicas[0].WaitForLog("user=worker")
	expectExit(t, startAs("worker", "jobs/a", "--", "echo", "acquired"), 0, "acquired")
	holder.Resume()
	expectExit(t, holder, 76, "token 4\nquorate: lock lost.*")
}

func TestElectCommand(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	expectExit(t, startCommand(t, c, "elect", "scheduler"), 2, ".*has no leader")
	first := startCommand(t, c, "elect", "scheduler", "first")
	observer := startCommand(t, c, "elect", "scheduler", "--observe")
	observer.WaitForLog("first")
	first.WaitForLog("first")
	second := startCommand(t, c, "elect", "scheduler", "second")
	waitForContenderCount(t, c.NewClient(), "scheduler", 2)
	first.SendSignal(syscall.SIGINT)
	expectExit(t, first, 0, "2\tfirst")
	second.WaitForLog("3\tsecond")
	expectExit(t, startCommand(t, c, "elect", "scheduler", "--json"), 0, `\{"fencing_token":3,"key":"scheduler/\w+","value":"second"\}`)
	observer.WaitForLog("second")
	observer.SendSignal(syscall.SIGINT)
	expectExit(t, observer, 0, "2\tfirst\n3\tsecond")
}

func TestGetReportsIncompleteListAfterCompaction(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, client := testutil.NewContext(t), c.NewClient()
	for index := range 9 {
		testutil.RequireResult(client.Put(ctx, "k/"+strconv.Itoa(index), ""))(t)
	}
	var rangeCount atomic.Int64
	endpoint := startRelay(t, client, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.KV_Range_FullMethodName && rangeCount.Add(1) == 2 {
			response, err := client.Put(ctx, "other", "")
			if err == nil {
				_, err = client.Compact(ctx, response.Header.Revision)
			}
			if err != nil {
				return err
			}
		}
		return forwardCall(stream)
	})
	process := startCommand(t, c, "get", "--prefix", "k/", "--keys-only", "--endpoints", endpoint)
	expectExit(t, process, 1, `(k/\d\n){8}quorate: the list is incomplete: it ended after 8 keys.*\n.*--history.*`)
}
