package rpc_test

import (
	"net"
	"path/filepath"
	"testing"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func TestConfirmationOverTCPFollowsInputThatHasArrived(t *testing.T) { checkTCPConfirmation(t, false) }

func TestConfirmationOverTCPInFlushFollowsInputThatHasArrived(t *testing.T) {
	checkTCPConfirmation(t, true)
}

// The handler blocks its poller while the client gives up, as a pause of the process would.
func checkTCPConfirmation(t *testing.T, isDeferred bool) {
	t.Parallel()
	for name, actions := range map[string]struct {
		abandonCall func(*rawPeer)
		isAbandoned bool
	}{
		"waiting": {func(*rawPeer) {}, false},
		"reset":   {func(peer *rawPeer) { peer.writeFrames(encodeResetFrame(1)) }, true},
		"closed":  {func(peer *rawPeer) { _ = peer.socket.Close() }, true},
	} {
		service, peers, results := newTestService(), make(chan *rawPeer), make(chan bool, 1)
		service.router.HandleUnary("/test/Confirm", func(flushQueue *FlushQueue, call Call, _ []byte) {
			actions.abandonCall(<-peers)
			finishCall := FlusherFunc(func(flushQueue *FlushQueue) {
				results <- call.IsAbandoned()
				call.Reply(flushQueue, nil)
			})
			confirmCall := FlusherFunc(func(flushQueue *FlushQueue) {
				if IsInputDrained(flushQueue, call) || !ConfirmClient(flushQueue, call, finishCall) {
					finishCall(flushQueue)
				}
			})
			if isDeferred {
				flushQueue.Defer(confirmCall)
			} else {
				confirmCall(flushQueue)
			}
		})
		peer := serveTestService(t, service, testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t), listener.Options{}).dialRaw(t)
		peer.writeFrames(encodeCall(1, "/test/Confirm", nil))
		peers <- peer
		if isAbandoned := receiveValue(t, results); isAbandoned != actions.isAbandoned {
			t.Errorf("%s: isAbandoned is %t, expected %t", name, isAbandoned, actions.isAbandoned)
		}
	}
}

// The client can send that ACK before it has read the GOAWAY, and then open further streams.
func TestHandoverIgnoresAckOfEarlierPing(t *testing.T) {
	t.Parallel()
	service := newTestService()
	service.router.HandleUnary("/test/Confirm", replyDuringConfirmation)
	server := serveTestService(t, service, listenOnUnixSocket(t), listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", server.address))
	peer.writeFrames(encodeCall(1, "/test/Confirm", nil))
	answerPing := func(ping *h2.PingFrame) { testutil.RequireNoError(t, peer.framer.WritePing(true, ping.Data)) }
	earlierPing := *readFrameOfType[*h2.PingFrame](peer)
	peer.requireStatus(codes.OK)
	hasReachedClients := server.server.GetRPCServer().AnnounceHandover()
	answerPing(&earlierPing)
	for range 2 {
		ping := readFrameOfType[*h2.PingFrame](peer)
		if hasReachedClients() {
			t.Fatal("the handover has reached the client, expected it to wait for two PINGs after its GOAWAY")
		}
		answerPing(ping)
	}
	testutil.WaitUntil(t, "the handover has reached the client", hasReachedClients)
}

// The writer, which has no FlushQueue, ends a response that has waited for flow control.
func TestBlockedResponseEndsDuringConfirmation(t *testing.T) {
	t.Parallel()
	service := newTestService()
	service.router.HandleUnary("/test/Confirm", replyDuringConfirmation)
	server := serveTestService(t, service, listenOnUnixSocket(t), listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", server.address), h2.Setting{ID: h2.SettingInitialWindowSize, Val: 1})
	peer.writeFrames(encodeCall(1, "/test/Confirm", nil))
	readFrameOfType[*h2.DataFrame](peer)
	testutil.RequireNoError(t, peer.framer.WriteWindowUpdate(1, 100))
	peer.requireStatus(codes.OK)
}

func replyDuringConfirmation(flushQueue *FlushQueue, call Call, _ []byte) {
	ConfirmClient(flushQueue, call, FlusherFunc(func(*FlushQueue) {}))
	call.Reply(flushQueue, nil)
}

// listenOnUnixSocket returns a listener whose connections are confirmed by PINGs.
func listenOnUnixSocket(t *testing.T) net.Listener {
	return testutil.RequireResult(net.Listen("unix", filepath.Join(testutil.MakeMemoryDirectory(t), "socket")))(t)
}
