package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/platform/eventloop"
	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
)

const (
	testClusterID = 7
	testTimeout   = 2 * time.Second
)

// nodeState is what a testNode has received, and what it reports.
type nodeState struct {
	frames         [][]byte
	snapshots      []*snapshot.Snapshot
	downIDs        []raft.MemberID
	connectedCount int
	barrierCount   int
	isRemoved      bool

	membership   raft.Membership
	appliedIndex uint64
	log          raft.LogSummary
	hasQuorum    bool
}

// testNode is a transport with a recording handler.
type testNode struct {
	*Transport
	listener net.Listener
	member   raft.Member
	options  Options
	// handleFrame replaces the recording of frames.
	handleFrame func(from raft.MemberID, frame []byte)

	mutex sync.Mutex
	state nodeState
}

// newNodes returns nodes with the IDs 1 to count that listen but have no transport yet.
func newNodes(t testing.TB, count int) ([]*testNode, raft.Membership) {
	var nodes []*testNode
	var membership raft.Membership
	for index := range count {
		listener := listenOnLoopback(t)
		member := raft.Member{ID: raft.MemberID(index + 1), Name: fmt.Sprintf("n%d", index+1), PeerAddress: listener.Addr().String()}
		membership = append(membership, member)
		nodes = append(nodes, &testNode{listener: listener, member: member, options: Options{
			Name: member.Name, PeerAddress: member.PeerAddress, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler),
			SupportedVersion: MinClusterVersion + 1, SaveIdentity: func(raft.Identity) error { return nil },
			SaveSightings: func([]raft.Sighting) error { return nil },
		}})
	}
	return nodes, membership
}

// listenOnLoopback uses a random host, so that no other process gets the address after Close.
func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 1+rand.IntN(254), rand.IntN(256)))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func (n *testNode) openTransport(t testing.TB) {
	transport, err := NewTransport(n.listener, n.options)
	testutil.RequireNoError(t, err)
	n.Transport = transport
	go func() {
		for transport.ctx.Err() == nil {
			transport.WaitForFrames(&eventloop.Loop{}, 100*time.Millisecond)
			transport.DeliverFrames()
		}
	}()
	t.Cleanup(n.Close)
}

func (n *testNode) startMember(t testing.TB, clusterID uint64, membership raft.Membership) {
	n.options.Identity = raft.Identity{ClusterID: clusterID, MemberID: n.member.ID, Name: n.member.Name, Membership: membership}
	n.updateState(func(state *nodeState) { state.membership = membership })
	n.openTransport(t)
	n.Start(n)
}

func (n *testNode) enableTLS(t testing.TB, files certs.Files) {
	store, err := certs.Open(files, n.options.Logger)
	testutil.RequireNoError(t, err)
	n.options.ServerTLS, n.options.BuildClientTLS = store.BuildPeerServerConfig(), store.BuildClientConfig
}

func (n *testNode) issueCertificate(t testing.TB, directory string) certs.Files {
	host, _, _ := net.SplitHostPort(n.member.PeerAddress)
	files, err := certs.Generator{Directory: directory, Now: time.Now(), Validity: time.Hour}.IssuePeer(n.member.Name, []string{host})
	testutil.RequireNoError(t, err)
	return files
}

// startPair starts two members and waits until they have settled on one connection.
func startPair(t testing.TB, useTLS bool, configure func(first, second *testNode)) (first, second *testNode) {
	nodes, membership := newNodes(t, 2)
	if configure != nil {
		configure(nodes[0], nodes[1])
	}
	directory := t.TempDir()
	for _, node := range nodes {
		if useTLS {
			node.enableTLS(t, node.issueCertificate(t, directory))
		}
	}
	// Only the first node knows the other's address, so exactly one connection forms.
	nodes[1].startMember(t, testClusterID, membership[1:])
	nodes[0].startMember(t, testClusterID, membership)
	testutil.WaitUntil(t, "both sides are connected", func() bool { return nodes[0].IsConnected(2) && nodes[1].IsConnected(1) })
	nodes[1].SetMembership(membership)
	return nodes[0], nodes[1]
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, useTLS bool)) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("TLS=%v", useTLS), func(t *testing.T) { test(t, useTLS) })
	}
}

func (n *testNode) updateState(update func(*nodeState)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(&n.state)
}

func (n *testNode) getState() nodeState {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state
}

func (n *testNode) hasFrame(text string) bool {
	return slices.ContainsFunc(n.getState().frames, func(frame []byte) bool { return string(frame) == text })
}

// waitForDelivery sends text until receiver has it.
func (n *testNode) waitForDelivery(t testing.TB, receiver *testNode, text string) {
	t.Helper()
	testutil.WaitUntil(t, text+" is delivered", func() bool {
		n.Send(receiver.member.ID, []byte(text))
		return receiver.hasFrame(text)
	})
}

func (n *testNode) ReceiveFrame(from raft.MemberID, frame []byte) {
	if n.handleFrame != nil {
		n.handleFrame(from, frame)
		return
	}
	n.updateState(func(state *nodeState) { state.frames = append(state.frames, bytes.Clone(frame)) })
}

func (n *testNode) ReceiveSnapshot(_ raft.MemberID, header []byte, stream io.Reader) error {
	s, err := snapshot.Read(stream)
	if err != nil {
		return err
	}
	n.updateState(func(state *nodeState) {
		state.frames, state.snapshots = append(state.frames, header), append(state.snapshots, s)
	})
	return nil
}

func (n *testNode) ReportPeerDown(id raft.MemberID) {
	n.updateState(func(state *nodeState) { state.downIDs = append(state.downIDs, id) })
}

func (n *testNode) ReportPeerConnected(raft.MemberID) {
	n.updateState(func(state *nodeState) { state.connectedCount++ })
}

func (*testNode) ReportPeerLoss(raft.MemberID, float64) {}

func (n *testNode) ReportRemoved() { n.updateState(func(state *nodeState) { state.isRemoved = true }) }

func (n *testNode) GetMembership() (raft.Membership, uint64) {
	state := n.getState()
	return state.membership, state.appliedIndex
}

func (n *testNode) SummarizeLog() raft.LogSummary { return n.getState().log }

func (n *testNode) WaitForReadBarrier(context.Context) error {
	n.updateState(func(state *nodeState) { state.barrierCount++ })
	if !n.getState().hasQuorum {
		return errors.New("no quorum")
	}
	return nil
}
