package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestBackupSkipsEndpointThatWaitsToJoin(t *testing.T) {
	t.Parallel()
	c, waiting := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.New(t, cluster.Options{})
	for _, replica := range waiting.Replicas[1:] {
		replica.Start()
	}
	for _, replica := range waiting.Replicas[1:] {
		replica.WaitForLog("waiting to join a cluster")
	}
	endpoints := strings.Join(slices.Concat(waiting.GetEndpoints()[1:], c.GetEndpoints()), ",")
	for range 15 {
		requireOutput(t, "saved", cluster.RunQuorate, "snapshot", "save", filepath.Join(t.TempDir(), "backup"), "--endpoints", endpoints, "--timeout", "1m")
	}
}

func TestBackupReplacesOnlyRegularFile(t *testing.T) {
	t.Parallel()
	c, directory := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	link := filepath.Join(directory, "link")
	testutil.RequireNoError(t, os.Symlink(filepath.Join(directory, "target"), link))
	requireFailure(t, "is not a regular file", c.RunQuorate, "snapshot", "save", link)
	testutil.RequireResult(os.Readlink(link))(t)
}

func TestCompletedReplaceCanBeRepeatedAndItsAddressReused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	erased, old := c.Replicas[1], c.Replicas[2]
	old.Kill()
	replacement := c.AddReplica(old.Name)
	replacement.Start()
	for range 2 {
		requireOutput(t, replacement.PeerAddress, c.RunQuorate, "member", "replace", old.Name, replacement.PeerAddress)
	}
	// The address of a removed member cannot be told from a mistyped one.
	for _, reference := range []string{"misspelled", "0123456789abcdef", old.PeerAddress} {
		requireFailure(t, "no member has", c.RunQuorate, "member", "replace", reference, replacement.PeerAddress)
	}

	// The --cluster of erased still names the old machine, which now runs a cluster of its own.
	old.WipeDisk()
	old.RemoveWitness()
	old.Arguments = append(old.Arguments[:slices.Index(old.Arguments, "serve")+1], "--name", "staging", "--data-dir", old.DataDirectory,
		"--witness-dir", old.WitnessDirectory, "--listen-client", old.ClientAddress, "--listen-peer", old.PeerAddress)
	old.Start()
	old.WaitUntilReady()
	putValue(t, replacement.NewClient(), "key", "value")
	erased.Kill()
	erased.WipeDisk()
	erased.Start()
	erased.WaitUntilReady()
	requireValue(t, erased.NewClient(), "key", "value")
}

// startInterruptingRelay returns an address that forwards to replica. After byteCount bytes of responses on one connection, it calls interrupt.
func startInterruptingRelay(t *testing.T, replica *cluster.Replica, byteCount int64, interrupt func()) string {
	listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(replica.Host, "0")))(t)
	t.Cleanup(func() { listener.Close() })
	relayConnection := func(clientSocket net.Conn) {
		defer clientSocket.Close()
		serverSocket, err := net.Dial("tcp", replica.ClientAddress)
		if err != nil {
			return
		}
		defer serverSocket.Close()
		go func() { _, _ = io.Copy(serverSocket, clientSocket) }()
		if _, err := io.CopyN(clientSocket, serverSocket, byteCount); err == nil {
			interrupt()
			_, _ = io.Copy(clientSocket, serverSocket)
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go relayConnection(socket)
		}
	}()
	return listener.Addr().String()
}

func TestBackupRestartsIfItsReplicaEndsDuringTransfer(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 48, 1 << 20
	c := cluster.Start(t, cluster.Options{})
	client := c.NewClient()
	for index := range keyCount {
		putValue(t, client, strconv.Itoa(index), strings.Repeat("v", valueBytes))
	}
	var endpoints []string
	var hasKilled atomic.Bool
	for _, replica := range c.Replicas {
		endpoints = append(endpoints, startInterruptingRelay(t, replica, valueBytes, func() {
			if !hasKilled.Swap(true) {
				replica.Kill()
			}
		}))
	}
	path := filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", cluster.RunQuorate, "snapshot", "save", path, "--endpoints", strings.Join(endpoints, ","), "--timeout", "30s")
	requireOutput(t, fmt.Sprintf(`"key_count":%d,`, keyCount), cluster.RunQuorate, "snapshot", "inspect", path, "--json")
	if files := testutil.RequireResult(os.ReadDir(filepath.Dir(path)))(t); len(files) != 1 || !hasKilled.Load() {
		t.Fatalf("directory holds %v and hasKilled is %t, expected only the backup and true", files, hasKilled.Load())
	}
}

// requireLearners compares the peer addresses of the learners.
func requireLearners(t *testing.T, c *cluster.Cluster, expectedAddresses ...string) {
	t.Helper()
	var addresses []string
	for _, member := range testutil.RequireResult(c.NewClient().MemberList(newTestContext(t)))(t).Members {
		if member.IsLearner {
			addresses = append(addresses, strings.TrimPrefix(member.PeerURLs[0], "http://"))
		}
	}
	if !slices.Equal(addresses, expectedAddresses) {
		t.Fatalf("learners have the addresses %q, expected %q", addresses, expectedAddresses)
	}
}

func TestReplaceOfLearnerCanBeRepeatedBeforeReplacementStarts(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	old := c.AddReplica("reader")
	requireOutput(t, old.PeerAddress, c.RunQuorate, "member", "add", "--learner", old.Name, old.PeerAddress)
	old.Start()
	cluster.WaitUntil(t, "the learner has its name", func() error {
		_, err := c.RunQuorate("member", "update", old.Name, old.PeerAddress)
		return err
	})
	old.Kill()
	for range 2 {
		replacement := c.AddReplica(old.Name)
		for range 2 {
			requireOutput(t, replacement.PeerAddress, c.RunQuorate, "member", "replace", "--learner", old.Name, replacement.PeerAddress)
			requireLearners(t, c, replacement.PeerAddress)
		}
	}
	requireFailure(t, "no member has", c.RunQuorate, "member", "remove", "misspelled")
	c.StartAll()
}

func TestReplaceWithoutPredecessorFailsWhileReplacementIsLearner(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	learner := c.AddReplica("replacement")
	requireOutput(t, learner.PeerAddress, c.RunQuorate, "member", "add", "--learner", learner.Name, learner.PeerAddress)
	requireFailure(t, "quorate member promote "+learner.PeerAddress, c.RunQuorate, "member", "replace", learner.Name, learner.PeerAddress)
	requireFailure(t, "is a voter", c.RunQuorate, "member", "replace", "--learner", "n1", learner.PeerAddress)
	requireLearners(t, c, learner.PeerAddress)
}

// Until a member has started, the cluster stores only a hash of its name.
func TestReplaceByAddressKeepsNameOfUnstartedLearner(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	old, replacement := c.AddReplica("reader"), c.AddReplica("reader")
	requireOutput(t, old.PeerAddress, c.RunQuorate, "member", "add", "--learner", old.Name, old.PeerAddress)
	requireOutput(t, replacement.PeerAddress, c.RunQuorate, "member", "replace", old.PeerAddress, replacement.PeerAddress)
	testutil.RequireResult(c.RunQuorate("member", "remove", old.Name))(t)
}

func TestReplaceByAddressDoesNotPrintIDAsName(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	old, replacement := c.AddReplica("reader"), c.AddReplica("reader")
	requireOutput(t, old.PeerAddress, c.RunQuorate, "member", "add", "--learner", old.Name, old.PeerAddress)
	command := cluster.NewProcess(t, "replace", slices.Concat([]string{"member", "replace", old.PeerAddress, replacement.PeerAddress}, c.BuildClientFlags(c.Replicas[0].ClientAddress))...)
	command.Start()
	if command.WaitForExit(); !strings.Contains(command.ReadLog(), "--name ${NAME:?} ") {
		t.Fatalf("the output is %q, expected a start command with a placeholder for the name", command.ReadLog())
	}
	replacement.Start()
	replacement.WaitUntilReady()
}

// serve refuses a --cluster that repeats a name.
func TestReplaceOfUnstartedReplacementPrintsItsNameOnlyOnce(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	old := c.WaitForLeader()
	unstarted, replacement := c.AddReplica(old.Name), c.AddReplica(old.Name)
	testutil.RequireResult(old.NewClient().MemberAddAsLearner(t.Context(), []string{"http://" + old.Name + "@" + unstarted.PeerAddress}))(t)
	command := cluster.NewProcess(t, "replace", slices.Concat([]string{"member", "replace", unstarted.PeerAddress, replacement.PeerAddress}, c.BuildClientFlags(old.ClientAddress))...)
	command.Start()
	command.WaitForExit()
	if output := command.ReadLog(); strings.Contains(output, ","+old.Name+"=") || !strings.Contains(output, "="+old.PeerAddress) {
		t.Fatalf("the output is %q, expected the seed %s under another name than %s", output, old.PeerAddress, old.Name)
	}
}

func TestAddWithAnotherAddressRemovesOnlyLearnerOfSameName(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	other, mistyped, corrected := c.AddReplica("other"), c.AddReplica("reader"), c.AddReplica("reader")
	for _, learner := range []*cluster.Replica{other, mistyped, corrected} {
		requireOutput(t, learner.PeerAddress, c.RunQuorate, "member", "add", "--learner", learner.Name, learner.PeerAddress)
	}
	requireLearners(t, c, other.PeerAddress, corrected.PeerAddress)
}

func TestInterruptedReplaceWithAnotherAddressRemovesFirstLearner(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	old := c.Replicas[2]
	mistyped, corrected := c.AddReplica(old.Name), c.AddReplica(old.Name)
	first := cluster.NewProcess(t, "replace", slices.Concat([]string{"member", "replace", old.Name, mistyped.PeerAddress}, c.BuildClientFlags(c.GetEndpoints()...))...)
	first.Start()
	first.WaitForLog("has caught up")
	first.Kill()
	corrected.Start()
	requireOutput(t, corrected.PeerAddress, c.RunQuorate, "member", "replace", old.Name, corrected.PeerAddress)
	requireLearners(t, c)
}
