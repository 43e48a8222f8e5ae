package batchrpc

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	sessionstate "quorate/internal/state/session"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

type ignoringHandler struct{ canceler rpc.Canceler }

func (*ignoringHandler) HandleResponse(*rpc.FlushQueue, *Response) {}
func (*ignoringHandler) RetainOutcome(*RetainedOutcome)            {}
func (*ignoringHandler) CheckCluster(uint64) error                 { return nil }
func (*ignoringHandler) CheckAfterTakeover() error                 { return nil }
func (*ignoringHandler) AwaitsOutcome() bool                       { return false }
func (h *ignoringHandler) NotifyAbandoned(canceler rpc.Canceler)   { h.canceler = canceler }

func TestRefusedClientDelaysRegistrationByOneRoundTrip(t *testing.T) {
	var last Exchange
	session := NewSession(SessionEnvironment{Send: func(_ *rpc.FlushQueue, sent Exchange) { last = sent }, GenerateSecret: func() uint64 { return 1 }})
	refused, valid := &Caller{ClientID: 1}, &Caller{ClientID: 2, Token: "valid"}
	for _, caller := range []*Caller{refused, refused, refused, valid} {
		session.StartWrite(new(rpc.FlushQueue), Request{Kind: KindPut, Caller: caller}, &ignoringHandler{})
	}
	last.HandleResponse(nil, new(NewErrorResponse(rpctypes.ErrGRPCUserEmpty)))
	if request := last.GetRequest(); request.Kind != KindRegister || *request.Caller != *valid {
		t.Fatalf("second request has kind %d and caller %+v, expected a registration of the other client", request.Kind, request.Caller)
	}
}

type errorRecorder struct {
	ignoringHandler
	err error
}

func (r *errorRecorder) HandleResponse(_ *rpc.FlushQueue, response *Response) {
	r.err = response.GetError()
}

func TestFullSessionTableRefusesWrite(t *testing.T) {
	var sent []Exchange
	session := NewSession(SessionEnvironment{
		Send:           func(_ *rpc.FlushQueue, next Exchange) { sent = append(sent, next) },
		GenerateSecret: func() uint64 { return 1 },
	})
	var first errorRecorder
	session.StartWrite(new(rpc.FlushQueue), Request{Kind: KindPut, Caller: &Caller{}}, &first)
	sent[0].HandleResponse(nil, &Response{Form: FormMessage, Body: []byte{0}})
	if !errors.Is(first.err, ErrSessionTableFull) || len(sent) != 1 || session.HasUnsettledWrite() {
		t.Fatalf("error is %v after %d requests, expected ErrSessionTableFull after the registration", first.err, len(sent))
	}
	session.StartWrite(new(rpc.FlushQueue), Request{Kind: KindDelete, Caller: &Caller{}}, &ignoringHandler{})
	sent[1].HandleResponse(nil, &Response{Form: FormMessage, Body: []byte{7}})
	if request := sent[2].GetRequest(); request.Kind != KindDelete || request.Number.SessionID != 7 {
		t.Fatalf("request is %+v, expected the delete in session 7", request)
	}
}

func TestLateReplyDoesNotEndNextSessionWithSameID(t *testing.T) {
	var sent []Exchange
	session := NewSession(SessionEnvironment{Send: func(_ *rpc.FlushQueue, next Exchange) { sent = append(sent, next) }, GenerateSecret: func() uint64 { return uint64(len(sent) + 1) }})
	for range 2 {
		session.StartWrite(new(rpc.FlushQueue), Request{Kind: KindPut, Caller: &Caller{}}, &ignoringHandler{})
	}
	registered, ended := &Response{Form: FormMessage, Body: []byte{1}}, &Response{Form: FormUnknownSession}
	sent[0].HandleResponse(nil, registered)
	sent[1].HandleResponse(nil, ended)
	sent[3].HandleResponse(nil, registered)
	if sent[2].HandleResponse(nil, ended); len(sent) != 6 {
		t.Fatalf("%d requests were sent, expected a registration and two puts for each of two sessions", len(sent))
	}
}

func TestWriteAfterIdleTimeoutRegistersAgain(t *testing.T) {
	for _, testCase := range []struct {
		writeInterval time.Duration
		isAnswered    bool
		expectedKind  Kind
	}{{sessionstate.IdleTimeout, true, KindRegister}, {sessionstate.IdleTimeout - time.Minute, true, KindPut}, {sessionstate.IdleTimeout, false, KindPut}} {
		var sent []Exchange
		now := time.Hour
		simulation := reactor.Simulation{ReadClock: func() time.Duration { return now }}
		flushQueue := simulation.NewFlushQueue()
		s := NewSession(SessionEnvironment{Send: func(_ *rpc.FlushQueue, next Exchange) { sent = append(sent, next) }, GenerateSecret: func() uint64 { return uint64(len(sent) + 1) }})
		s.StartWrite(flushQueue, Request{Kind: KindPut, Caller: &Caller{}}, &ignoringHandler{})
		if sent[0].HandleResponse(flushQueue, &Response{Form: FormMessage, Body: []byte{1}}); testCase.isAnswered {
			sent[1].HandleResponse(flushQueue, &Response{Form: FormMessage})
		}
		now += testCase.writeInterval
		s.StartWrite(flushQueue, Request{Kind: KindPut, Caller: &Caller{}}, &ignoringHandler{})
		if kind := sent[2].GetRequest().Kind; kind != testCase.expectedKind {
			t.Errorf("%+v: the second write sent a request of kind %d", testCase, kind)
		}
		// With the former secret, the cluster would return a session whose sequence 0 is already used.
		if next, isRegistration := sent[2].(*registration); isRegistration && next.Secret == sent[1].GetRequest().Number.Secret {
			t.Errorf("%+v: the registration repeats secret %d", testCase, next.Secret)
		}
	}
}
