package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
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
