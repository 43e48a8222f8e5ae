package proxy

import (
	"path"
	"slices"
	"testing"

	"quorate/internal/transport/rpc"
)

// confirmationRecorder is a callClient that needs no confirmation, but records the request for one.
type confirmationRecorder struct {
	callClient
	wasAsked bool
}

func (r *confirmationRecorder) ConfirmClient(*rpc.FlushQueue, rpc.Flusher, bool) bool {
	r.wasAsked = true
	return false
}

func TestOnlyCommandsWithoutEpochAreConfirmed(t *testing.T) {
	unconfirmedNames := []string{
		"Acquire", "AcquireAll", "AcquireAny", "Claim", "Complete", "Release", "Proclaim", "Transfer", "RaiseEpoch",
		"ListContenders", "ListQueues",
	}
	for _, m := range listCoordinationMethods() {
		order := &callOrder{positions: []*position{{}}}
		order.callCount.Store(1)
		client := new(confirmationRecorder)
		order.addCall(nil, &forwardedCall{method: m, client: client})
		if len(order.positions) != 2 {
			t.Errorf("%s has passed an unconfirmed write", m.path)
		}
		if client.wasAsked == slices.Contains(unconfirmedNames, path.Base(m.path)) {
			t.Errorf("%s has wasAsked %t", m.path, client.wasAsked)
		}
	}
}
