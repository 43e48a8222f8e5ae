package watchsim

import (
	"testing"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
)

func TestDeliveryFollowsConnectionToAnotherPoller(t *testing.T) {
	const moveCount = 20
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		open := w.openClient(target, "", defaultWindowBytes).createWatch(newPrefixRequest("a"))
		for range moveCount {
			for _, p := range w.pipes {
				p.moveConnection()
			}
			// A stream that was busy at first moves in a later quantum.
			for range 4 {
				w.settleWork()
				w.putKeys(1, "a")
			}
			w.settleWork()
			for _, p := range w.pipes {
				if w.executorByQueue[p.lastQueue] != p.serverExecutor {
					t.Fatal("a poller sent an event on a connection that it no longer owns")
				}
			}
		}
		open.expectOpen(t, 4*moveCount)
	})
}

func TestRevocationEndsMovingStream(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed, watch.Limits{})
		r := w.addReplica()
		for range 4 {
			w.openClient(r.node, "", defaultWindowBytes)
		}
		c := w.openClient(r.node, "user", defaultWindowBytes)
		c.createWatch(newPrefixRequest(protectedKey))
		w.settleWork()
		c.pipe.moveConnection()
		w.runTasks(w.random.IntN(4))
		w.model.revokePermission("user")
		w.putKeys(1, protectedKey)
		if w.settleWork(); c.closeError == nil {
			t.Fatalf("seed %d: the stream is open, expected its end", seed)
		}
	}
}

// moveConnection gives the server's end to a random poller.
func (p *pipe) moveConnection() {
	p.serverExecutor = pickRandom(p.world, p.target.executors...)
	if receiver, canMove := p.server.(rpc.MoveReceiver); canMove {
		p.serverExecutor.postFunc(receiver.HandleMove)
	}
}
