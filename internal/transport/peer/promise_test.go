package peer

import (
	"errors"
	"strings"
	"testing"

	"quorate/internal/raft"
)

func TestNoMemberPromisesUnlessEveryDiskWorks(t *testing.T) {
	const version = 2
	for name, test := range map[string]struct {
		isFailing       func(identity raft.Identity) bool
		expectedPromise uint32
	}{
		"before the command": {func(raft.Identity) bool { return true }, 0},
		"during the command": {func(identity raft.Identity) bool { return identity.PromisedVersion == version }, version},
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
		if err == nil || promise != test.expectedPromise || strings.Contains(err.Error(), "no rollback") != (promise == version) {
			t.Errorf("a disk that fails %s gave the promise %d and the error %v, expected the promise %d", name, promise, err, test.expectedPromise)
		}
	}
}
