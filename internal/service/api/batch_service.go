package api

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// proxyService serves the methods that proxies call.
type proxyService struct {
	backend         *Backend
	load            batchrpc.LoadMeter
	parkedResponses parkedResponses
}

func registerProxyService(router *rpc.Router, backend *Backend) {
	s := &proxyService{backend: backend, parkedResponses: parkedResponses{responses: map[string]parkedResponse{}}}
	router.HandleStream(batchrpc.ExchangeMethod, batchrpc.NewStreamHandler(&s.load, backend.options.Logger, func(stream *batchrpc.ServerStream) batchrpc.Handler {
		return &batchStream{proxyService: s, stream: stream}
	}))
	router.HandleUnary(batchrpc.FetchMethod, s.handleFetch)
	router.HandleUnary(batchrpc.IssueTokenMethod, backend.buildBarrierHandler(s.issueToken))
	router.HandleUnary(wire.ProbeMethod, s.handleProbe)
}

// BatchObserver is told of each answered request of a batch, on its poller.
type BatchObserver func(flushQueue *rpc.FlushQueue, kind batchrpc.Kind, latency time.Duration, err error)

// ObserveBatchedRequests must precede the first call.
func (b *Backend) ObserveBatchedRequests(observer BatchObserver) { b.observeBatched = observer }

// barrierFunc adapts a function to barrierWaiter.
type barrierFunc func(flushQueue *rpc.FlushQueue, err error)

func (f barrierFunc) runAfterBarrier(flushQueue *rpc.FlushQueue, err error) { f(flushQueue, err) }

// buildBarrierHandler returns the handler of a method with an empty request, which respond answers after a barrier.
func (b *Backend) buildBarrierHandler(respond func(rpc.CallInfo) ([]byte, error)) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		if err := b.admitCall(call); err != nil {
			call.Fail(flushQueue, err)
			return
		}
		b.deferRead(flushQueue, barrierFunc(func(flushQueue *rpc.FlushQueue, err error) {
			var response []byte
			if err == nil {
				response, err = respond(call)
			}
			completeCall(flushQueue, call, response, err)
		}))
	}
}

func (s *proxyService) encodeStatus(rpc.CallInfo) ([]byte, error) {
	b := s.backend
	response := batchrpc.Status{Header: b.getHeader(0), LogTime: b.machine.GetLogTime(), Tier: batchrpc.ReplicaTier}
	response.AncestorIDs = b.machine.GetOrigin().AncestorIDs
	response.Zone, response.Clock = b.replica.GetZone(), clock.ReadMonotonic()
	response.Load, response.ReadLatency = s.load.MeasureLoad(response.Clock)
	if state := b.machine.GetAuthState(); state.IsEnabled {
		response.AuthEpoch = int64(state.EnableVersion)
	}
	membership, leaderID := b.replica.GetMembersAndLeader()
	for _, member := range membership {
		if address := netaddr.StripScheme(member.ClientAddress); address != "" {
			response.MemberAddresses = append(response.MemberAddresses, address)
			if member.ID == leaderID {
				response.LeaderAddress = address
			}
		}
	}
	return response.Encode(), nil
}

// issueToken returns a token for the user of the caller's certificate, or only a TTL while auth is disabled.
func (s *proxyService) issueToken(info rpc.CallInfo) ([]byte, error) {
	b := s.backend
	if getToken(info) != "" {
		// A token must not outlive its expiry by being exchanged for another.
		return nil, rpctypes.ErrGRPCInvalidAuthMgmt
	}
	state := b.machine.GetAuthState()
	response := wire.AppendInt(nil, batchrpc.TokenTTLField, int64(b.options.TokenTTL))
	identity, err := b.confirmCaller(info)
	if err != nil || identity.Name == "" {
		return response, err
	}
	return wire.AppendBytes(response, batchrpc.TokenField, []byte(state.SignToken(identity, b.machine.GetLogTime()+b.options.TokenTTL))), nil
}

// batchStream serves the batches of one proxy.
type batchStream struct {
	*proxyService
	stream *batchrpc.ServerStream
	held   heldCommands
}

// batchedRequest is a request of a batchStream.
type batchedRequest struct {
	batchrpc.Request
	id uint64
}

// HandleRequests implements batchrpc.Handler.
func (s *batchStream) HandleRequests(flushQueue *rpc.FlushQueue, firstID uint64, requests []batchrpc.Request) {
	startTime := clock.ReadMonotonic()
	reads := s.newReadList(startTime)
	current := stateStale
	if slices.ContainsFunc(requests, func(request batchrpc.Request) bool { return !request.Kind.IsRead() }) {
		current = s.backend.sampleFreshness()
	}
	for index := range requests {
		request := batchedRequest{requests[index], firstID + uint64(index)}
		s.backend.sampleRequest(request.Caller, request.Kind, request.Body)
		if request.Kind.IsRead() {
			reads.addRead(flushQueue, &request)
		} else {
			const prefetchedCount = 64
			if index%prefetchedCount == 0 && len(requests) > 1 {
				prefetchWriters(requests[index:min(index+prefetchedCount, len(requests))])
			}
			s.startCommand(flushQueue, &request, startTime, current)
		}
	}
	reads.requestBarrier(flushQueue)
}

func (s *batchStream) observeFailure(flushQueue *rpc.FlushQueue, request *batchedRequest, err error) {
	s.backend.observeBatched(flushQueue, request.Kind, 0, err)
	s.backend.LogRefusal(request.Caller, s.stream.Transport.GetRemoteHost(), cmp.Or(request.Kind.GetMethod(), batchrpc.ExchangeMethod), err)
}

// failRequest answers with err, or with FormRetry if another attempt or another replica may succeed.
func (s *batchStream) failRequest(flushQueue *rpc.FlushQueue, request *batchedRequest, err error) {
	s.observeFailure(flushQueue, request, err)
	if errors.Is(err, ErrUnverified) || batchrpc.IsReplicaFailure(err) {
		s.stream.Respond(flushQueue, request.id, batchrpc.Response{Form: batchrpc.FormRetry})
	} else {
		s.stream.Respond(flushQueue, request.id, batchrpc.NewErrorResponse(err))
	}
}
