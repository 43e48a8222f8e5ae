package executor

import (
	"bytes"
	"crypto/rand"
	"sync"
	"time"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// parkTimeout is the time that a proxy has to fetch the large response of a write.
const parkTimeout = 10 * time.Second

// parkedResponses holds the large responses of batched writes, by a ticket that only their proxy knows.
type parkedResponses struct {
	mutex     sync.Mutex
	responses map[string]parkedResponse
}

type parkedResponse struct {
	fsm.Result
	memory *budget.Reservation
}

func (e *Executor) parkResponse(client uint64, header wire.Header, result *fsm.Result) batchrpc.Response {
	response, parked := parkedResponse{*result, e.node.Options.OutputBudget.NewReservation(replica.ClientKey(client).GetPath())}, &e.parkedResponses
	byteCount := readOverheadBytes + len(result.Response)
	if response.Deferred != nil {
		response.Deferred.AppendHeader(header)
		byteCount += response.Deferred.GetMemoryBytes()
	} else {
		response.Response = wire.AppendHeader(bytes.Clone(response.Response), header)
	}
	parked.mutex.Lock()
	defer parked.mutex.Unlock()
	if err := response.memory.SetBytes(byteCount); err != nil {
		response.Deferred.Close()
		return batchrpc.NewErrorResponse(outcome.ErrResponseDropped)
	}
	ticket := rand.Text()
	parked.responses[ticket] = response
	time.AfterFunc(parkTimeout, func() {
		expired, _ := parked.takeResponse(ticket)
		expired.Deferred.Close()
	})
	return batchrpc.Response{Form: batchrpc.FormSeparate, Body: []byte(ticket)}
}

func (p *parkedResponses) takeResponse(ticket string) (parkedResponse, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response, exists := p.responses[ticket]
	if exists {
		delete(p.responses, ticket)
		response.memory.ReleaseBytes()
	}
	return response, exists
}

// HandleFetch implements batchrpc.FetchMethod.
func (e *Executor) HandleFetch(flushQueue *rpc.FlushQueue, call rpc.Call, ticket []byte) {
	if response, exists := e.parkedResponses.takeResponse(string(ticket)); exists {
		e.sendResult(flushQueue, call, &response.Result)
	} else {
		call.Fail(flushQueue, outcome.ErrResponseLost)
	}
}
