package api

import (
	"bytes"
	"crypto/rand"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// parkTimeout is the time that a proxy has to fetch the large response of a write.
	parkTimeout = 10 * time.Second
	// maxParkedBytes bounds those responses. As much again remains for clients within maxLightParkedBytes.
	maxParkedBytes      = 64 << 20
	maxLightParkedBytes = 256 << 10
)

// parkedResponses holds the large responses of batched writes, by a ticket that only their proxy knows.
type parkedResponses struct {
	mutex     sync.Mutex
	responses map[string]parkedResponse
	accounts  budget.Accounts
}

type parkedResponse struct {
	fsm.Result
	client    uint64
	byteCount int
}

func (s *proxyService) parkResponse(client uint64, header wire.Header, result *fsm.Result) batchrpc.Response {
	response, parked := parkedResponse{*result, client, readOverheadBytes + len(result.Response)}, &s.parkedResponses
	if response.Deferred != nil {
		response.Deferred.AppendHeader(header)
		response.byteCount += response.Deferred.GetMemoryBytes()
	} else {
		response.Response = wire.AppendHeader(bytes.Clone(response.Response), header)
	}
	parked.mutex.Lock()
	defer parked.mutex.Unlock()
	if !parked.accounts.TryAddBytes(client, response.byteCount, maxParkedBytes, maxLightParkedBytes) {
		response.Deferred.Close()
		return batchrpc.NewErrorResponse(newDroppedResponseError(rpctypes.ErrGRPCRequestTooManyRequests))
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
		p.accounts.AddBytes(response.client, -response.byteCount)
	}
	return response, exists
}

func (s *proxyService) handleFetch(batch *rpc.Batch, call rpc.Call, ticket []byte) {
	if response, exists := s.parkedResponses.takeResponse(string(ticket)); exists {
		(&pendingWrite{backend: s.backend, call: call}).completeCommand(batch, &response.Result)
	} else {
		call.Fail(batch, batchrpc.ErrResponseLost)
	}
}
