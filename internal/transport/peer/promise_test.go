package peer

import (
	"errors"
	"strings"
	"testing"

	"quorate/internal/raft"
)

func TestNoMemberPromisesUnlessEveryDiskWorks(t *testing.T) {
	const version = MinClusterVersion + 1
	for name, test := range map[string]struct {
		isFailing      func(identity raft.Identity) bool
		expectsPromise bool
	}{
		"before the command": {func(raft.Identity) bool { return true }, false},
		"during the command": {func(identity raft.Identity) bool { return identity.PromisedVersion == version }, true},
	} {
		nodes, membership := newNodes(t, 3)
		nodes[2].options.SaveIdentity = func(identity raft.Identity) error {
			if test.isFailing(identity) {
				return errors.New("disk failure")
			}
			return nil
		}
		for _, node := range nodes {
			node.options.SupportedVersion = version
			node.startMember(t, 1, membership)
		}
		err := nodes[0].CollectPromises(t.Context(), membership, version)
		promise := nodes[0].GetPromisedVersion()
		if err == nil || (promise == version) != test.expectsPromise || strings.Contains(err.Error(), "no rollback") != (promise == version) {
			t.Errorf("a disk that fails %s gave the promise %d and the error %v, but expectsPromise is %t", name, promise, err, test.expectsPromise)
		}
	}
}

func TestOlderReleaseDetectsNewerPeer(t *testing.T) {
	older, newer := startPair(t, false, func(first, second *testNode) {
		first.options.SupportedVersion = MinClusterVersion + 1
		second.options.SupportedVersion = MinClusterVersion + 2
	})
	membership := raft.Membership{{ID: 1}, {ID: 2}}
	if !older.HasNewerPeer(membership) {
		t.Error("HasNewerPeer is false on the older release, expected true")
	}
	if newer.HasNewerPeer(membership) || older.HasNewerPeer(membership[:1]) {
		t.Error("HasNewerPeer is true on the newer release or after its removal, expected false")
	}
}
