package proxy

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/budget"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// listCoordinationMethods returns the methods of the Coordination service, except for Wait and Renew.
func listCoordinationMethods() []*method {
	var methods []*method
	for _, path := range []string{
		coordinationpb.Coordination_ListContenders_FullMethodName,
		coordinationpb.Coordination_ListQueues_FullMethodName,
	} {
		methods = append(methods, &method{path: path, isRepeatable: true, convertError: explainUnknownMethod})
	}
	for kind, command := range batchrpc.ListCommands() {
		methods = append(methods, &method{path: command.Method, kind: kind})
	}
	return methods
}

// explainUnknownMethod replaces the answer of a replica of release 0.4 to a method of the Coordination service.
func explainUnknownMethod(err error) error {
	if status.Code(err) == codes.Unimplemented {
		return batchrpc.ErrOldUpstream
	}
	return err
}

// handleRenew serves the unary Renew like one request of a keepalive stream.
func (p *Proxy) handleRenew(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
	leaseID, err := wire.DecodeInt(request, wire.LeaseIDField)
	switch {
	case err != nil:
		call.Fail(flushQueue, err)
	case !p.renewalCalls.reserveCost(budget.ClientPath{call.GetConnectionID()}, 1):
		call.Fail(flushQueue, p.recordRefusal())
	default:
		request = wire.AppendInt(make([]byte, 0, 16), wire.LeaseIDField, leaseID)
		p.acceptCall(flushQueue, &unaryRenewal{Call: call, proxy: p}, renewMethod, request)
	}
}

// unaryRenewal is the callClient of Renew. It releases the call's share of Proxy.renewalCalls.
type unaryRenewal struct {
	rpc.Call
	proxy *Proxy
}

func (r *unaryRenewal) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	r.releaseCost()
	r.Call.ReplyVectored(flushQueue, parts)
}

func (r *unaryRenewal) Fail(flushQueue *rpc.FlushQueue, err error) {
	r.releaseCost()
	r.Call.Fail(flushQueue, err)
}

func (r *unaryRenewal) releaseCost() {
	r.proxy.renewalCalls.releaseCost(budget.ClientPath{r.GetConnectionID()}, 1)
}
