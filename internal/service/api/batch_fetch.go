package api

import (
	"bytes"
	"crypto/rand"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// parkTimeout is the time that a proxy has to fetch the large response of a write.
	parkTimeout = 10 * time.Second
	// maxParkedBytes bounds those responses.
	maxParkedBytes = 128 << 20
)

// parkedResponses holds the large responses of batched writes, by a ticket that only their proxy knows.
type parkedResponses struct {
	mutex      sync.Mutex
	responses  map[string]parkedResponse
	totalBytes int
}

type parkedResponse struct {
	fsm.Result
	byteCount int
}

func (s *proxyService) parkResponse(header wire.Header, result *fsm.Result) batchrpc.Response {
	response, parked := parkedResponse{*result, readOverheadBytes + len(result.Response)}, &s.parkedResponses
	if response.Deferred != nil {
		response.Deferred.AppendHeader(header)
		response.byteCount += response.Deferred.GetMemoryBytes()
	} else {
		response.Response = wire.AppendHeader(bytes.Clone(response.Response), header)
	}
	parked.mutex.Lock()
	defer parked.mutex.Unlock()
	if parked.totalBytes >= maxParkedBytes {
		response.Deferred.Close()
		return batchrpc.NewErrorResponse(newDroppedResponseError(rpctypes.ErrGRPCRequestTooManyRequests))
	}
	ticket := rand.Text()
	parked.responses[ticket] = response
	parked.totalBytes += response.byteCount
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
		p.totalBytes -= response.byteCount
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
