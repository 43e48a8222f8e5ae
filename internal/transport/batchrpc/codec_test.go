package batchrpc

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func encodeRequests(encoder *requestEncoder, requests ...Request) []byte {
	encoder.message = nil
	for index := range requests {
		encoder.appendRequest(&requests[index])
	}
	if len(requests) > 0 && requests[0].AllowsSpeculation {
		encoder.allowSpeculation()
	}
	return encoder.message
}

// Whatever decodes must survive another encoding unchanged.
func FuzzRequests(f *testing.F) {
	caller := &Caller{Token: "token", Host: "host", ClientID: 7, RequiresLeader: true}
	f.Add(encodeRequests(new(requestEncoder),
		Request{Kind: KindRange, Caller: caller, Body: []byte("range")},
		Request{Kind: KindPut, Caller: &Caller{}, Body: []byte("put")},
		Request{Kind: KindRange, Caller: caller, Number: wire.WriteNumber{SessionID: 3, Sequence: 9}},
		Request{Kind: KindTxn, Caller: caller, Number: wire.WriteNumber{SessionID: 3, Secret: 1 << 63, Sequence: 300, FirstUnanswered: 20}}))
	f.Add(encodeRequests(new(requestEncoder), Request{Kind: KindRange, Caller: caller, AllowsSpeculation: true}))
	f.Fuzz(func(t *testing.T, message []byte) {
		expected, err := new(requestDecoder).decodeMessage(nil, message)
		if err != nil {
			return
		}
		actual := testutil.RequireResult(new(requestDecoder).decodeMessage(nil, encodeRequests(new(requestEncoder), expected...)))(t)
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty(), cmp.AllowUnexported(Caller{})); difference != "" {
			t.Fatal(difference)
		}
	})
}

func FuzzResponses(f *testing.F) {
	var seed responseState
	message := seed.appendResponse(nil, 9, &Response{Form: FormKeyValue, Header: wire.Header{ClusterID: 1, MemberID: 2, Revision: 300, Term: 4}, Body: []byte("value")})
	f.Add(seed.appendResponse(message, 2, &Response{Form: FormRetry}))
	compact, repeated := newResponsePipe(), &Response{Form: FormKeyValue, Body: make([]byte, minEntryBodyBytes)}
	f.Add(compact.encoder.finishResponse(compact.encoder.appendResponse(compact.encoder.appendResponse(nil, 4, repeated), 5, repeated)))
	f.Fuzz(func(t *testing.T, message []byte) {
		var decoder responseState
		pipes := []*responsePipe{{}, newResponsePipe()}
		for scanner := (wire.Scanner{Remaining: message}); len(scanner.Remaining) > 0; {
			expected, err := decoder.readResponse(&scanner)
			if err != nil {
				return
			}
			for _, pipe := range pipes {
				pipe.passResponse(t, decoder.requestID, &expected)
			}
		}
	})
}

func TestCallerTableStartsOverAtItsLimit(t *testing.T) {
	var encoder requestEncoder
	var decoder requestDecoder
	token := strings.Repeat("t", 30<<10)
	for clientID := range uint64(500) {
		callers := []*Caller{{Token: token, ClientID: clientID}, {Token: "frequent"}}
		message := encodeRequests(&encoder, Request{Kind: KindRange, Caller: callers[0]}, Request{Kind: KindRange, Caller: callers[1]})
		for index, request := range testutil.RequireResult(decoder.decodeMessage(nil, message))(t) {
			if *request.Caller != *callers[index] {
				t.Fatalf("request %d of client %d has another caller", index, clientID)
			}
		}
	}
}

func TestDecoderEnforcesItsLimits(t *testing.T) {
	var encoder requestEncoder
	for range maxMessageRequests + 1 {
		encoder.appendRequest(&Request{Kind: KindRange, Caller: &Caller{}})
	}
	if _, err := new(requestDecoder).decodeMessage(nil, encoder.message); !errors.Is(err, errMessageSize) {
		t.Errorf("error is %v, expected %v", err, errMessageSize)
	}
	message := encodeRequests(new(requestEncoder), Request{Kind: KindRange, Caller: &Caller{Token: strings.Repeat("t", maxCallerTableBytes)}})
	if _, err := new(requestDecoder).decodeMessage(nil, message); !errors.Is(err, errCallerTable) {
		t.Errorf("error is %v, expected %v", err, errCallerTable)
	}
}

func TestRangeResponseIsRebuiltWithHeaderAndKey(t *testing.T) {
	longKey := bytes.Repeat([]byte("k"), 300)
	for _, expected := range []*pb.RangeResponse{
		{},
		{Count: 1},
		{Count: 1, Kvs: []*mvccpb.KeyValue{{Key: longKey, CreateRevision: 2, ModRevision: 3, Version: 2, Value: []byte("value"), Lease: 9}}},
	} {
		response := NewRangeResponse(wire.Header{ClusterID: 1, MemberID: 2, Revision: 3, Term: 4}, testutil.RequireResult(proto.Marshal(expected))(t), true)
		if bytes.Contains(response.Body, longKey) {
			t.Error("the body repeats the key")
		}
		actual := new(pb.RangeResponse)
		testutil.RequireNoError(t, proto.Unmarshal(response.AppendMessage(nil, longKey), actual))
		if expected.Header = (&pb.ResponseHeader{ClusterId: 1, MemberId: 2, Revision: 3, RaftTerm: 4}); !proto.Equal(actual, expected) {
			t.Errorf("response is %v, expected %v", actual, expected)
		}
	}
}

func TestStatusNegotiatesVersion(t *testing.T) {
	for message, expected := range map[string]Version{
		"":                           0,
		string(new(Status).Encode()): CurrentVersion,
		string(wire.AppendInt(nil, statusVersionField, 99)): CurrentVersion,
	} {
		if actual := testutil.RequireResult(DecodeStatus([]byte(message)))(t).Version; actual != expected {
			t.Errorf("version of status %x is %d, expected %d", message, actual, expected)
		}
	}
}

func TestBothEndsCountCallerTableAlike(t *testing.T) {
	encoder, decoder := new(requestEncoder), &requestDecoder{senderHost: "192.0.2.100"}
	for clientID := range uint64(3 * maxCallerTableBytes / callerOverheadBytes) {
		testutil.RequireResult(decoder.decodeMessage(nil, encodeRequests(encoder, Request{Kind: KindRange, Caller: &Caller{ClientID: clientID}})))(t)
	}
}

func TestCallersWithOneClientIDKeepTheirHandles(t *testing.T) {
	var encoder requestEncoder
	var decoder requestDecoder
	callers := []Caller{{Token: "a"}, {Token: "b"}, {Token: "b", RequiresLeader: true}}
	// The encoder must not depend on the address of a caller.
	var caller Caller
	for _, index := range []int{0, 0, 1, 0, 2, 1, 1, 2} {
		caller = callers[index]
		message := encodeRequests(&encoder, Request{Kind: KindRange, Caller: &caller})
		if actual := testutil.RequireResult(decoder.decodeMessage(nil, message))(t)[0].Caller; *actual != caller {
			t.Fatalf("caller is %+v, expected %+v", *actual, caller)
		}
	}
	if len(decoder.callers) != len(callers) {
		t.Errorf("%d callers were defined, expected %d", len(decoder.callers), len(callers))
	}
}
