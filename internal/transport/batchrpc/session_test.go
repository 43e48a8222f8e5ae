package batchrpc

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/rpc"
)

type ignoringHandler struct{}

func (ignoringHandler) HandleResponse(*rpc.Batch, *Response) {}

func TestRefusedClientDelaysRegistrationByOneRoundTrip(t *testing.T) {
	var last Exchange
	session := NewSession(SessionEnvironment{Send: func(_ *rpc.Batch, sent Exchange) { last = sent }, GenerateSecret: func() uint64 { return 1 }})
	refused, valid := &Caller{ClientID: 1}, &Caller{ClientID: 2, Token: "valid"}
	for _, caller := range []*Caller{refused, refused, refused, valid} {
		session.StartWrite(nil, Request{Kind: KindPut, Caller: caller}, ignoringHandler{}, func(*Write) {})
	}
	last.HandleResponse(nil, new(NewErrorResponse(rpctypes.ErrGRPCUserEmpty)))
	if request := last.GetRequest(); request.Kind != KindRegister || request.Caller != valid {
		t.Fatalf("second request has kind %d and caller %+v, expected a registration of the other client", request.Kind, request.Caller)
	}
}

func TestDroppedUnnumberedWriteIsSentAgain(t *testing.T) {
	var sent []Exchange
	session := NewSession(SessionEnvironment{Send: func(_ *rpc.Batch, next Exchange) { sent = append(sent, next) }, GenerateSecret: func() uint64 { return 1 }})
	session.isUnnumbered = true
	session.StartWrite(nil, Request{Kind: KindPut, Caller: &Caller{}}, ignoringHandler{}, func(*Write) {})
	if sent[0].HandleResponse(nil, new(NewDroppedResponse(KindPut))); len(sent) != 2 || sent[1].GetRequest().Kind != KindPut {
		t.Fatalf("%d requests were sent, expected the put twice", len(sent))
	}
}

func TestLaterWriteWaitsForAbandonedUnnumberedWrite(t *testing.T) {
	var sent []Exchange
	var expireCopy func(*rpc.Batch)
	session := NewSession(SessionEnvironment{
		Send:           func(_ *rpc.Batch, next Exchange) { sent = append(sent, next) },
		RunAfter:       func(_ time.Duration, task func(*rpc.Batch)) { expireCopy = task },
		GenerateSecret: func() uint64 { return 1 },
	})
	session.isUnnumbered = true
	var first *Write
	session.StartWrite(nil, Request{Kind: KindPut, Caller: &Caller{}}, ignoringHandler{}, func(write *Write) { first = write })
	first.Cancel()
	session.StartWrite(nil, Request{Kind: KindDelete, Caller: &Caller{}}, ignoringHandler{}, func(*Write) {})
	if sent[0].HandleResponse(nil, &Response{Form: FormRetry}); len(sent) != 1 {
		t.Fatalf("%d requests were sent while the canceled put could take effect, expected 1", len(sent))
	}
	if expireCopy(nil); len(sent) != 2 || sent[1].GetRequest().Kind != KindDelete {
		t.Fatalf("%d requests were sent, expected the put and the delete", len(sent))
	}
}
