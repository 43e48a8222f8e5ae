package peer

import (
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
)

func encodeMessage(message raft.Message) string { return string(message.AppendEncoded(nil)) }

// startQuarantinedPair returns a node, and a peer of an earlier release whose log ends before its verification at index 10.
func startQuarantinedPair(t *testing.T) (local, legacy *testNode) {
	nodes, membership := newNodes(t, 2)
	local, legacy = nodes[0], nodes[1]
	local.state.log.Verifications = []raft.Verification{{ID: 2, Term: 1, Index: 10}}
	legacy.state.log, legacy.state.membership = raft.LogSummary{LastTerm: 1, LastIndex: 9}, membership[1:]
	legacy.options.Identity = raft.Identity{ClusterID: testClusterID, MemberID: 2, Name: legacy.member.Name, Membership: membership[1:]}
	legacy.openTransport(t)
	legacy.processID = 0
	legacy.Start(legacy)
	local.startMember(t, testClusterID, membership)
	local.waitForDelivery(t, legacy, encodeMessage(raft.Message{Type: raft.MessageHeartbeat}))
	return local, legacy
}

// A follower of the first release sends nothing to another follower until an election needs it.
func TestQuarantineOfIdleConnectionEndsAfterCatchUp(t *testing.T) {
	t.Parallel()
	local, legacy := startQuarantinedPair(t)
	legacy.updateState(func(state *nodeState) { state.log.LastIndex = 10 })
	local.waitForDelivery(t, legacy, encodeMessage(raft.Message{Type: raft.MessageAppend, Entries: []raft.Entry{{Index: 11, Term: 1}}}))
}

func TestEarlierReleaseBehindVerificationGetsNoEntriesUntilItIsUnverified(t *testing.T) {
	t.Parallel()
	local, legacy := startQuarantinedPair(t)
	withheld := encodeMessage(raft.Message{Type: raft.MessageAppend, Entries: []raft.Entry{{Index: 10, Term: 1}}})
	local.Send(2, []byte(withheld))
	local.SendInBackground(2, len(withheld), false, func([]byte) [][]byte { return [][]byte{[]byte(withheld)} })
	results := make(chan error)
	local.SendSnapshot(2, nil, &snapshot.Snapshot{}, func(err error) { results <- err })
	snapshotErr := <-results
	verified := encodeMessage(raft.Message{Type: raft.MessageAppendResponse, IsVerified: true})
	legacy.Send(1, []byte(verified))

	legacy.waitForDelivery(t, local, encodeMessage(raft.Message{Type: raft.MessageAppendResponse}))
	local.waitForDelivery(t, legacy, encodeMessage(raft.Message{Type: raft.MessageAppend, Entries: []raft.Entry{{Index: 11, Term: 1}}}))
	if snapshotErr == nil || legacy.hasFrame(withheld) || local.hasFrame(verified) {
		t.Fatalf("SendSnapshot returned %v, the entry arrived: %t, the verified message arrived: %t; expected an error and neither",
			snapshotErr, legacy.hasFrame(withheld), local.hasFrame(verified))
	}
	testutil.WaitUntil(t, "a verified message is delivered", func() bool {
		legacy.Send(1, []byte(verified))
		return local.hasFrame(verified)
	})
}

// The leader starts the verification between the hellos of two connections, and the peer is verified before it uses the second.
func TestQuarantineEndsBeforeTimeoutAfterCatchUpOnOtherConnection(t *testing.T) {
	t.Parallel()
	nodes, membership := newNodes(t, 2)
	local, legacy := nodes[0], nodes[1]
	for _, node := range nodes {
		node.options.SupportedVersion, node.options.Timeout = controlVersion, time.Hour
	}
	legacy.state.log, legacy.state.membership = raft.LogSummary{LastTerm: 1, LastIndex: 9}, membership[1:]
	legacy.options.Identity = raft.Identity{ClusterID: testClusterID, MemberID: 2, Name: legacy.member.Name, Membership: membership[1:]}
	legacy.openTransport(t)
	legacy.processID = 0
	legacy.Start(legacy)
	local.startMember(t, testClusterID, membership)
	local.waitForDelivery(t, legacy, "before the verification")
	local.updateState(func(state *nodeState) { state.log.Verifications = []raft.Verification{{ID: 2, Term: 1, Index: 10}} })
	testutil.RequireNoError(t, local.savePromise(controlVersion))
	testutil.WaitUntil(t, "the control connection is quarantined", func() bool {
		c := (*local.links.Load())[2].control.active.Load()
		return c != nil && c.isQuarantined.Load() && (*legacy.links.Load())[1].control.active.Load() != nil
	})

	legacy.updateState(func(state *nodeState) { state.log.LastIndex = 10 })
	verified := encodeMessage(raft.Message{Type: raft.MessageAppendResponse, IsVerified: true})
	testutil.WaitUntil(t, "a verified message is delivered", func() bool {
		legacy.SendControl(1, []byte(verified))
		c := (*local.links.Load())[2].control.active.Load()
		return local.hasFrame(verified) && c != nil && !c.isQuarantined.Load()
	})
}
