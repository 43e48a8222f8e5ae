package executor

import (
	"testing"

	"quorate/internal/platform/budget"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
)

func TestUnfetchedResponsesDisplaceNoOtherClient(t *testing.T) {
	const maxParkedBytes = 16 << 20
	service := New(&node.Node{Options: node.Options{OutputBudget: budget.New(2 * maxParkedBytes)}}, nil, nil, nil, nil)
	result := &fsm.Result{Response: make([]byte, 200<<10)}
	isParked := func(client uint64) bool {
		return service.parkResponse(client, wire.Header{}, result).Form == batchrpc.FormSeparate
	}
	for parkedBytes := 0; isParked(1); parkedBytes += len(result.Response) {
		if parkedBytes > maxParkedBytes {
			t.Fatalf("one client has parked %d bytes, expected at most %d", parkedBytes, maxParkedBytes)
		}
	}
	if !isParked(2) {
		t.Fatal("the first response of another client was dropped")
	}
}
