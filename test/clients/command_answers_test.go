package clients

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, step := range [][2]string{{"0100", "100"}, {"08", "108"}, {"-010", "98"}, {"00", "98"}} {
		expectExit(t, startCommand(t, c, "add", "counter", "--by", step[0]), 0, step[1])
	}
}

func TestStatusThroughSocketDoesNotCallHealthyClusterUnavailable(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	socket := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	flags := c.BuildClientFlags(c.GetEndpoints()...)
	proxy := cluster.NewProcess(t, "host", append([]string{"proxy", "--listen", socket}, flags...)...)
	proxy.Start()
	proxy.WaitForLog("serving clients")
	for command, pattern := range map[string]string{"status": "no verdict: the cluster has a quorum", "top": "no member answers"} {
		process := cluster.NewProcess(t, command, command, "--endpoints", socket)
		process.Start()
		expectExit(t, process, 1, "quorate: "+pattern+".*--cacert.*")
	}
}

func TestWritesOfFormerHolderFailAfterTransfer(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a"}, {"a", "b"}} {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		startHolder := func(flag string) (*cluster.Process, func() []string) {
			path := filepath.Join(t.TempDir(), "environment")
			holder := startCommand(t, c, slices.Concat([]string{"lock", flag}, names,
				[]string{"--", "sh", "-c", `env | grep ^QUORATE_ > "$0"; echo "$QUORATE_TENURE started"; exec sleep 90`, path})...)
			return holder, func() []string {
				holder.WaitForLog("started")
				return strings.Split(strings.TrimSpace(string(testutil.RequireResult(os.ReadFile(path))(t))), "\n")
			}
		}
		expectWrites := func(environment []string, expectedCode int) {
			t.Helper()
			withoutList := slices.DeleteFunc(slices.Clone(environment), func(variable string) bool {
				return strings.HasPrefix(variable, "QUORATE_HELD_LOCKS=")
			})
			for _, variables := range [][]string{environment, withoutList} {
				for _, arguments := range []string{"put key value", "queue submit q value"} {
					write := cluster.BuildCommand(t.Context(), nil, strings.Fields(arguments)...)
					write.Env = append(write.Environ(), variables...)
					if output, _ := write.CombinedOutput(); write.ProcessState.ExitCode() != expectedCode {
						t.Errorf("%s exited with %d, expected %d: %s", arguments, write.ProcessState.ExitCode(), expectedCode, output)
					}
				}
			}
		}
		former, readFormer := startHolder("--transfer")
		expectWrites(readFormer(), 0)
		successor, readSuccessor := startHolder("--adopt")
		cluster.WaitForKeyCount(t, c.NewClient(), "a/successor", 1)
		former.SendSignal(syscall.SIGTERM)
		expectWrites(readSuccessor(), 0)
		expectWrites(readFormer(), 76)
		if first, second := waitForProcessIDs(t, former)[0], waitForProcessIDs(t, successor)[0]; first >= second {
			t.Errorf("the tenures are %d and %d, expected the successor's to be higher", first, second)
		}
	}
}

func TestEachUserCommandReadsOnlyItsLineOfPasswords(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	path := filepath.Join(t.TempDir(), "passwords")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("first\nsecond\r\nthird\n"), 0o600))
	passwords := testutil.RequireResult(os.Open(path))(t)
	defer passwords.Close()
	for _, user := range []string{"alice", "bob"} {
		addition := cluster.BuildCommand(t.Context(), nil, "user", "add", user, "--endpoints", c.GetEndpoints()[0])
		addition.Stdin = passwords
		if output, err := addition.CombinedOutput(); err != nil {
			t.Fatalf("add %s: %v: %s", user, err, output)
		}
	}
	if remainder := string(testutil.RequireResult(io.ReadAll(passwords))(t)); remainder != "third\n" {
		t.Errorf("the unread input is %q, expected the third line", remainder)
	}
}

func TestUnansweredAdministrativeWriteMayHaveBeenApplied(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	for _, follower := range c.ListReplicasExcept(leader) {
		follower.Kill()
	}
	const sentence = "may or may not have been applied"
	for commandLine, isExpected := range map[string]bool{
		"role add r --endpoints " + leader.ClientAddress:                          true,
		"role list --endpoints " + leader.ClientAddress:                           false,
		"role add r --endpoints " + c.ListReplicasExcept(leader)[0].ClientAddress: false,
	} {
		_, err := cluster.RunQuorate(strings.Fields(commandLine + " --timeout 3s")...)
		if err == nil || strings.Contains(err.Error(), sentence) != isExpected {
			t.Errorf("%s returned %v, expected a failure for which %q is %t", commandLine, err, sentence, isExpected)
		}
	}
}

func TestTwoSignalsAtOnceLeaveTimeForCleanup(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := startCommand(t, c, "lock", "job", "--", "sh", "-c",
		`trap 'sleep 1; echo cleaned; exit 3' TERM; sh -c 'echo started; exec sleep 90' & wait`)
	holder.WaitForLog("started")
	for range 10 {
		holder.SendSignal(syscall.SIGTERM)
		time.Sleep(time.Millisecond)
	}
	expectExit(t, holder, 3, "started.*cleaned")
}

func TestSuccessorOutlastsOutage(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := startHolder(t, c, "service", "--transfer", "--ttl", "10m")
	successor := startCommand(t, c, "lock", "service", "--adopt", "--ttl", "4s", "--", "echo", "adopted")
	client := c.NewClient()
	cluster.WaitForKeyCount(t, client, "service/successor", 1)
	revision := testutil.RequireResult(client.Get(t.Context(), "service/successor"))(t).Header.Revision
	c.Replicas[0].Pause()
	time.Sleep(4 * time.Second)
	c.Replicas[0].Resume()
	testutil.WaitUntil(t, "the successor is announced again", func() bool {
		response, err := client.Get(t.Context(), "service/successor")
		return !successor.IsRunning() || err == nil && response.Count == 1 && response.Kvs[0].CreateRevision > revision
	})
	holder.SendSignal(syscall.SIGTERM)
	expectExit(t, successor, 0, ".*adopted")
}

// The successor's session outlasts the restore, and its new announcement falls into the restore delay.
func TestSuccessorOutlastsRestore(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	successor := startCommand(t, c, "lock", "service", "--adopt", "--ttl", "10m", "--", "echo", "adopted")
	cluster.WaitForKeyCount(t, c.NewClient(), "service/successor", 1)
	path := filepath.Join(t.TempDir(), "backup")
	testutil.RequireResult(c.RunQuorate("snapshot", "save", path))(t)
	formerLeaseID := testutil.RequireResult(c.NewClient().Get(t.Context(), "service/successor"))(t).Kvs[0].Lease
	c.Replicas[0].Kill()
	c.Restore(path, "--restore-delay", "3s")
	c.StartAll()
	client := c.NewClient()
	testutil.WaitUntil(t, "the successor is announced again", func() bool {
		response, err := client.Get(t.Context(), "service/successor")
		return !successor.IsRunning() || err == nil && response.Count == 1 && response.Kvs[0].Lease != formerLeaseID
	})
	expectExit(t, startCommand(t, c, "lock", "service", "--transfer", "--", "true"), 0, ".*")
	expectExit(t, successor, 0, ".*adopted")
}

func TestCommandsRefuseOrNameWhatHasNoEffect(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	devDirectory := t.TempDir()
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(devDirectory, "n1"), 0o700))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(devDirectory, "n3.log"), nil, 0o600))
	for _, step := range []struct {
		commandLine  string
		expectedCode int
		pattern      string
	}{
		{"lock job --wait-timeout 0 -- true", 1, ".*--wait-timeout is 0s, expected a positive duration.*"},
		{"role add r", 0, ".*"},
		{"role grant-permission r read key", 0, "role r: permission granted"},
		{"role grant-permission r write key", 0, "role r: permission granted, in place of read"},
		{"user add host --no-password", 0, ".*"},
		{"dev --base-port 1 --data-dir " + devDirectory, 1, ".*has a cluster of 3 replicas.*"},
	} {
		expectExit(t, startCommand(t, c, strings.Fields(step.commandLine)...), step.expectedCode, step.pattern)
	}
	if _, err := c.NewClient().UserChangePassword(t.Context(), "host", "password"); !strings.Contains(fmt.Sprint(err), "cannot have one") {
		t.Errorf("setting the password of a user without one returned %v, expected a refusal", err)
	}
}

func TestLongLockNamePadsNoOtherRow(t *testing.T) {
	t.Parallel()
	const nameBytes = 100_000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	leaseID := grantLease(t, client)
	for _, name := range []string{"a", "b", strings.Repeat("c", nameBytes)} {
		testutil.RequireResult(callLock(t.Context(), client, name, leaseID))(t)
	}
	if output := testutil.RequireResult(c.RunQuorate("locks"))(t); len(output) < nameBytes || len(output) > 2*nameBytes {
		t.Errorf("the table has %d bytes, expected little more than the long name's %d", len(output), nameBytes)
	}
}
