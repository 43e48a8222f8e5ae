package peer

import (
	"context"
	"strings"
	"testing"

	"quorate/internal/testutil"
)

// newSecondProcess returns a node with the flags of original that listens elsewhere.
func newSecondProcess(t *testing.T, original *testNode) *testNode {
	return &testNode{listener: listenOnLoopback(t), member: original.member, options: original.options}
}

func TestProcessAtMemberAddressDisplacesAnother(t *testing.T) {
	t.Parallel()
	nodes, membership := newNodes(t, 2)
	// The second member has the higher ID, so without the check its two processes would displace each other's connection.
	peer, owner, duplicate := nodes[0], nodes[1], newSecondProcess(t, nodes[1])
	peer.startMember(t, testClusterID, membership)
	duplicate.startMember(t, testClusterID, membership)
	duplicate.waitForDelivery(t, peer, "from the only process")
	owner.startMember(t, testClusterID, membership)
	peer.waitForDelivery(t, owner, "to the process at the address")
	testutil.WaitUntil(t, "the other process is disconnected", func() bool { return !duplicate.IsConnected(1) })
	if _, err := duplicate.dialPeer(peer.member.PeerAddress, purposeFrames, 1); err == nil || !strings.Contains(err.Error(), "another process runs as") {
		t.Fatalf("dial of the process that is not at the address: error is %v, expected a refusal that names the cause", err)
	}
	if err := (*peer.links.Load())[2].connectPeer(duplicate.listener.Addr().String()); err == nil {
		t.Fatal("a dial to the member's former address replaced the connection to the current one")
	}
}

func TestEmptyReplicaDoesNotAdoptIDOfRunningMember(t *testing.T) {
	t.Parallel()
	nodes, membership := newNodes(t, 2)
	empty := newSecondProcess(t, nodes[1])
	for _, node := range nodes {
		node.updateState(func(state *nodeState) { state.hasQuorum = true })
	}
	nodes[0].startMember(t, testClusterID, membership)
	nodes[1].startMember(t, testClusterID, membership)
	nodes[0].updateState(func(state *nodeState) { state.appliedIndex, state.log.LastIndex = 1, 1 })
	empty.options.Seeds = membership
	empty.openTransport(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var waitReason error
	identity, err := empty.Discover(ctx, func(reason error) { waitReason = reason; cancel() })
	if err == nil || !strings.Contains(waitReason.Error(), "already runs as member") {
		t.Fatalf("discovery returned %+v after waiting for %v, expected it to wait for the running member", identity, waitReason)
	}
}
