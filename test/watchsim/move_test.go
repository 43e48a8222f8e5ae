package watchsim

import (
	"testing"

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
			// A stream that was busy at first moves in a later turn.
			for range 4 {
				w.settleWork()
				w.putKeys(1, "a")
			}
			w.settleWork()
			for _, p := range w.pipes {
				if w.executorByBatch[p.lastBatch] != p.serverExecutor {
					t.Fatal("a poller sent an event on a connection that it no longer owns")
				}
			}
		}
		open.expectOpen(t, 4*moveCount)
	})
}

// moveConnection gives the server's end to a random poller.
func (p *pipe) moveConnection() {
	p.serverExecutor = pickRandom(p.world, p.target.executors...)
	if receiver, canMove := p.server.(rpc.MoveReceiver); canMove {
		p.serverExecutor.postFunc(receiver.HandleMove)
	}
}
