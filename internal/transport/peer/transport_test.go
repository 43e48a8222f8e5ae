package peer

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
)

func TestFrameRejectsEveryBitFlipAndTruncation(t *testing.T) {
	frame := appendFrame(nil, kindData, []byte("payload"))
	if payload, err := readFrameOfKind(bytes.NewReader(frame), kindData, 64); err != nil || string(payload) != "payload" {
		t.Fatalf("intact frame gave %q, %v", payload, err)
	}
	for bit := range 8 * len(frame) {
		damaged := slices.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, input := range [][]byte{damaged, frame[:bit/8]} {
			if _, _, err := (&frameReader{source: bytes.NewReader(input)}).readFrame(64); err == nil {
				t.Fatalf("frame %x was accepted", input)
			}
		}
	}
}

func TestHelloRejectsOtherProtocolVersion(t *testing.T) {
	var buffer bytes.Buffer
	testutil.RequireNoError(t, writeHello(&buffer, hello{}))
	buffer.Bytes()[len(preamble)-1]++
	if _, err := readHello(&buffer); err == nil || !strings.Contains(err.Error(), "protocol version") {
		t.Fatalf("error is %v, expected a version mismatch", err)
	}
}

func TestSendKeepsOrderAcrossDirectAndQueuedWrites(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, useTLS bool) {
		first, second := startPair(t, useTLS, func(first, second *testNode) {
			// On a busy machine one large frame can outlast the liveness check, which would drop the frames after it.
			first.options.Timeout, second.options.Timeout = time.Hour, time.Hour
		})
		random := rand.NewChaCha8([32]byte{})
		var expected [][]byte
		for index := range 600 {
			frame := make([]byte, index)
			if index%100 == 50 {
				frame = make([]byte, 6<<20)
			}
			_, _ = random.Read(frame)
			expected = append(expected, slices.Clone(frame))
			if sent := expected[index]; index%25 == 0 {
				first.SendInBackground(2, len(sent), index%75 == 50, func(buffer []byte) [][]byte {
					return [][]byte{append(buffer, sent[:len(sent)/3]...), nil, sent[len(sent)/3:]}
				})
			} else {
				first.Send(2, frame)
			}
			second.Send(1, frame)
			clear(frame)
		}
		for _, node := range []*testNode{first, second} {
			testutil.WaitUntil(t, "all frames arrive", func() bool { return len(node.getState().frames) == len(expected) })
			if !slices.EqualFunc(node.getState().frames, expected, bytes.Equal) {
				t.Fatalf("%s received other frames than were sent", node.member.Name)
			}
		}
	})
}

func TestSendAfterQueueWasDrainedKeepsConnection(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		first, second := startPair(t, useTLS, nil)
		sender := &(*first.links.Load())[2].active.Load().socket
		// No socket buffer accepts this frame at once.
		first.Send(2, make([]byte, min(maxFrameBytes, 16<<20)))
		testutil.WaitUntil(t, "the queue is drained", func() bool {
			sender.writeMutex.Lock()
			defer sender.writeMutex.Unlock()
			return !sender.isDraining
		})
		first.Send(2, []byte("frame"))
		testutil.WaitUntil(t, "both frames arrive", func() bool { return len(second.getState().frames) == 2 })
	}
}

func TestSendToStalledPeerClosesConnectionInsteadOfBlocking(t *testing.T) {
	released := make(chan struct{})
	first, _ := startPair(t, false, func(first, second *testNode) {
		// The liveness check must not close the connection before the queue fills.
		first.options.Timeout, second.options.Timeout = time.Hour, time.Hour
		second.handleFrame = func(raft.MemberID, []byte) { <-released }
	})
	defer close(released)
	connection := (*first.links.Load())[2].active.Load()
	frame := make([]byte, 1<<20)
	for range 3 * maxQueuedBytes / len(frame) {
		connection.sendFrame(kindData, frame)
	}
	if cause := context.Cause(connection.ctx); !errors.Is(cause, errQueueFull) {
		t.Fatalf("connection ended with %v, expected %v", cause, errQueueFull)
	}
	testutil.WaitUntil(t, "a new connection is reported", func() bool { return first.getState().connectedCount >= 2 })
}

func TestBackgroundBacklogClosesConnection(t *testing.T) {
	released := make(chan struct{})
	defer close(released)
	first, _ := startPair(t, false, func(first, second *testNode) {
		first.options.Timeout, second.options.Timeout = time.Hour, time.Hour
	})
	connection := first.findActiveConnection(2)
	for range 4 {
		first.SendInBackground(2, maxQueuedBytes/2, false, func([]byte) [][]byte {
			<-released
			return nil
		})
	}
	if cause := context.Cause(connection.ctx); !errors.Is(cause, errQueueFull) {
		t.Fatalf("connection ended with %v, expected %v", cause, errQueueFull)
	}
}

func TestClosedPeerIsReportedDownAndReconnects(t *testing.T) {
	first, second := startPair(t, false, nil)
	second.Close()
	testutil.WaitUntil(t, "the peer is reported down", func() bool { return slices.Contains(first.getState().downIDs, 2) })

	var err error
	second.listener, err = net.Listen("tcp", second.member.PeerAddress)
	testutil.RequireNoError(t, err)
	second.startMember(t, testClusterID, raft.Membership{first.member, second.member})
	first.waitForDelivery(t, second, "request")
	second.waitForDelivery(t, first, "response")
}

// startRelay forwards to target. A connection discards all bytes for good once the generation changes.
func startRelay(t *testing.T, target string, generation *atomic.Int64) string {
	listener := listenOnLoopback(t)
	forward := func(from, to net.Conn, acceptedGeneration int64) {
		buffer := make([]byte, 4096)
		for {
			byteCount, err := from.Read(buffer)
			if err != nil {
				from.Close()
				return
			}
			if generation.Load() == acceptedGeneration {
				_, _ = to.Write(buffer[:byteCount])
			}
		}
	}
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			if outgoing, err := net.Dial("tcp", target); err == nil {
				go forward(incoming, outgoing, generation.Load())
				go forward(outgoing, incoming, generation.Load())
			}
		}
	}()
	return listener.Addr().String()
}

func TestSilentConnectionIsReplacedWithoutDownReport(t *testing.T) {
	nodes, membership := newNodes(t, 2)
	var generation atomic.Int64
	for index, node := range nodes {
		membership[index].PeerAddress = startRelay(t, node.member.PeerAddress, &generation)
		node.options.Timeout = 300 * time.Millisecond
	}
	for _, node := range nodes {
		node.startMember(t, testClusterID, membership)
	}
	nodes[0].waitForDelivery(t, nodes[1], "before")
	generation.Add(1)
	nodes[0].waitForDelivery(t, nodes[1], "after")
	if downIDs := nodes[0].getState().downIDs; len(downIDs) > 0 {
		t.Fatalf("peers %v were reported down, expected none", downIDs)
	}
}

func TestSnapshotTransfer(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, useTLS bool) {
		first, second := startPair(t, useTLS, nil)
		expected := &snapshot.Snapshot{
			Position:   raft.Position{Index: 9, Term: 2},
			Membership: raft.Membership{first.member},
			Image:      kv.Image{Metadata: []byte("metadata"), Chunks: [][]byte{bytes.Repeat([]byte("chunk"), 1<<18)}},
		}
		results := make(chan error)
		first.SendSnapshot(2, []byte("header"), snapshot.NewOutgoing(expected), func(err error) { results <- err })
		testutil.RequireNoError(t, <-results)
		difference := cmp.Diff([]*snapshot.Snapshot{expected}, second.getState().snapshots, cmp.Comparer(bytes.Equal))
		if difference != "" || !second.hasFrame("header") {
			t.Fatalf("snapshot or header differs: %s", difference)
		}
		second.Close()
		first.SendSnapshot(2, nil, snapshot.NewOutgoing(expected), func(err error) { results <- err })
		if <-results == nil {
			t.Fatal("transfer to a closed peer succeeded")
		}
	})
}

func TestHandshakeRefusals(t *testing.T) {
	for name, test := range map[string]struct {
		clusterID uint64
		target    raft.MemberID
		expected  string
	}{
		"other cluster": {testClusterID + 1, 2, "cluster ID"},
		"other member":  {testClusterID, 3, "reached member 2"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, membership := newNodes(t, 2)
			nodes[0].startMember(t, test.clusterID, membership[:1])
			nodes[1].startMember(t, testClusterID, membership[1:])
			_, err := nodes[0].dialPeer(membership[1].PeerAddress, purposeFrames, test.target)
			if err == nil || !strings.Contains(err.Error(), test.expected) || nodes[1].IsConnected(1) {
				t.Fatalf("error is %v, expected a refusal with %q", err, test.expected)
			}
		})
	}
}

func TestPeerPortRefusesUntrustedCertificates(t *testing.T) {
	nodes, membership := newNodes(t, 5)
	directory := t.TempDir()
	generator := certs.Generator{Directory: directory, Now: time.Now(), Validity: time.Hour}
	clientFiles, err := generator.IssueClient("user")
	testutil.RequireNoError(t, err)
	// The port trusts the clients' CA too, as if the operator had only one.
	serverFiles := nodes[0].issueCertificate(t, directory)
	var bundle []byte
	for _, path := range []string{serverFiles.TrustedCA, clientFiles.TrustedCA} {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		bundle = append(bundle, content...)
	}
	serverFiles.TrustedCA = directory + "/bundle.crt"
	testutil.RequireNoError(t, os.WriteFile(serverFiles.TrustedCA, bundle, 0o600))
	nodes[0].enableTLS(t, serverFiles)
	nodes[0].startMember(t, testClusterID, membership[:1])

	// The last node uses plaintext.
	for index, files := range []certs.Files{nodes[1].issueCertificate(t, directory), clientFiles, nodes[3].issueCertificate(t, t.TempDir())} {
		files.TrustedCA = serverFiles.TrustedCA
		nodes[index+1].enableTLS(t, files)
	}
	for index, node := range nodes[1:] {
		node.startMember(t, testClusterID, raft.Membership{node.member})
		_, err := node.dialPeer(membership[0].PeerAddress, purposeDiscovery, 0)
		if isExpectedToPass := index == 0; (err == nil) != isExpectedToPass {
			t.Errorf("%s: error is %v, expected success: %v", node.member.Name, err, isExpectedToPass)
		}
	}
}

func TestStaleMemberAnswersNewMemberAndNeverReportsRemoval(t *testing.T) {
	nodes, membership := newNodes(t, 2)
	stale, added := nodes[0], nodes[1]
	stale.startMember(t, testClusterID, membership[:1])
	added.startMember(t, testClusterID, membership)
	added.waitForDelivery(t, stale, "request")
	stale.waitForDelivery(t, added, "response")
	testutil.WaitUntil(t, "barriers have failed", func() bool { return stale.getState().barrierCount >= 3 })

	// The barrier applies the addition before SetMembership reports it.
	stale.updateState(func(state *nodeState) { state.hasQuorum, state.membership, state.barrierCount = true, membership, 0 })
	testutil.WaitUntil(t, "barriers have succeeded", func() bool { return stale.getState().barrierCount >= 3 })
	if added.getState().isRemoved {
		t.Fatal("a current member was told that it was removed")
	}
}

func TestRemovedMemberIsToldAndRefused(t *testing.T) {
	first, second := startPair(t, false, nil)
	remaining := raft.Membership{first.member}
	first.updateState(func(state *nodeState) { state.hasQuorum, state.membership, state.appliedIndex = true, remaining, 1 })
	first.SetMembership(remaining)
	testutil.WaitUntil(t, "the removal is reported", func() bool { return second.getState().isRemoved })

	second.updateState(func(state *nodeState) { state.isRemoved = false })
	testutil.WaitUntil(t, "a redial reports the removal", func() bool { return second.getState().isRemoved })
	if first.IsConnected(2) {
		t.Fatal("the removed member is connected")
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	responses := make(chan struct{}, 1)
	first, _ := startPair(b, false, func(first, second *testNode) {
		first.handleFrame = func(raft.MemberID, []byte) { responses <- struct{}{} }
		second.handleFrame = func(from raft.MemberID, frame []byte) { second.Send(from, frame) }
	})
	frame := make([]byte, 200)
	for b.Loop() {
		first.Send(2, frame)
		<-responses
	}
}
