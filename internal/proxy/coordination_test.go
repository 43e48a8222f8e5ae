package proxy

import (
	"testing"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// confirmationRecorder is a callClient that needs no confirmation, but records the request for one.
type confirmationRecorder struct {
	callClient
	wasAsked bool
}

func (r *confirmationRecorder) ConfirmClient(*rpc.FlushQueue, rpc.Flusher) bool {
	r.wasAsked = true
	return false
}

func TestCommandsAreConfirmedWithAndWithoutEpoch(t *testing.T) {
	for _, m := range listCoordinationMethods() {
		// Each request has one integer field, which may be the epoch.
		for fieldNumber := byte(1); fieldNumber <= 6; fieldNumber++ {
			order := &callOrder{positions: []*position{{}}}
			order.callCount.Store(1)
			client := new(confirmationRecorder)
			call := &forwardedCall{proxy: new(Proxy), method: m, client: client, request: wire.AppendInt(nil, fieldNumber, 1)}
			if err := call.classifyRequest(); err != nil {
				t.Fatal(err)
			}
			order.addCall(nil, call)
			if len(order.positions) != 2 {
				t.Errorf("%s has passed an unconfirmed write", m.path)
			}
			if client.wasAsked == m.isRepeatable {
				t.Errorf("%s with field %d has wasAsked %t", m.path, fieldNumber, client.wasAsked)
			}
		}
	}
}
