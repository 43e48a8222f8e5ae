package proxy

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func TestStoredResponseIsNotRepeatedWithoutCredentials(t *testing.T) {
	t.Parallel()
	key := []byte("key")
	put := &pb.PutRequest{Key: key, PrevKv: true}
	putOperation := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, PrevKv: true}}}
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
	buildConditionalWrite := func(result pb.Compare_CompareResult, write *pb.RequestOp) *pb.TxnRequest {
		compare := &pb.Compare{Key: key, Target: pb.Compare_CREATE, Result: result}
		return &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{write}, Failure: []*pb.RequestOp{read}}
	}
	t.Run("put", func(t *testing.T) { checkStoredResponse(t, batchrpc.KindPut, put) })
	for name, request := range map[string]*pb.TxnRequest{
		"failed try-lock":           buildConditionalWrite(pb.Compare_EQUAL, putOperation),
		"conditional put":           buildConditionalWrite(pb.Compare_GREATER, putOperation),
		"failed conditional delete": buildConditionalWrite(pb.Compare_EQUAL, deletion),
		"conditional delete":        buildConditionalWrite(pb.Compare_GREATER, deletion),
	} {
		t.Run(name, func(t *testing.T) { checkStoredResponse(t, batchrpc.KindTxn, request) })
	}
}

// checkStoredResponse repeats a write whose response has the value of "key", as its own user and as others.
func checkStoredResponse(t *testing.T, writeKind batchrpc.Kind, request proto.Message) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx := c.NewClient(), testutil.NewContext(t)
	testutil.RequireResult(client.Put(ctx, "key", "confidential"))(t)
	testutil.RequireResult(client.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	token := testutil.RequireResult(client.Authenticate(ctx, "root", "password"))(t).Token
	exchangeMessage := newMessageExchanger(t, client.ActiveConnection())
	registration := exchangeMessage(token, []byte{byte(batchrpc.KindRegister), 0}, (&wire.Registration{Secret: 7}).Encode())
	header := wire.AppendWriteNumber([]byte{byte(writeKind), 0}, wire.WriteNumber{SessionID: uint64(registration[len(registration)-1]), Secret: 7})
	body := testutil.RequireResult(proto.Marshal(request))(t)
	if response := exchangeMessage(token, header, body); !bytes.Contains(response, []byte("confidential")) {
		t.Fatalf("the response of the write is %q, expected the previous value", response)
	}
	if response := exchangeMessage("", header, body); bytes.Contains(response, []byte("confidential")) {
		t.Error("a repetition of the write's number without a token returned the stored value")
	}
	rootCtx := metadata.AppendToOutgoingContext(ctx, "token", token)
	testutil.RequireResult(client.UserAdd(rootCtx, "other", "password"))(t)
	otherToken := testutil.RequireResult(client.Authenticate(ctx, "other", "password"))(t).Token
	for _, kind := range []batchrpc.Kind{writeKind, batchrpc.KindNoOp} {
		header[0] = byte(kind)
		for token, expected := range map[string]string{"": "the request was applied", otherToken: "another user has used its number", token: "confidential"} {
			if response := exchangeMessage(token, header, body); !bytes.Contains(response, []byte(expected)) {
				t.Errorf("a repetition of kind %d with token %q returned %q, expected %q", kind, token, response, expected)
			}
		}
	}
}

// Whoever has a session's secret can use the next number of its proxy.
func TestWriteIsNotAcknowledgedWithOutcomeOfOtherUser(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx := c.NewClient(), testutil.NewContext(t)
	testutil.RequireResult(client.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.UserAdd(ctx, "other", "password"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	token := testutil.RequireResult(client.Authenticate(ctx, "root", "password"))(t).Token
	otherToken := testutil.RequireResult(client.Authenticate(ctx, "other", "password"))(t).Token
	exchangeMessage := newMessageExchanger(t, client.ActiveConnection())
	registration := exchangeMessage(token, []byte{byte(batchrpc.KindRegister), 0}, (&wire.Registration{Secret: 7}).Encode())
	number := wire.WriteNumber{SessionID: uint64(registration[len(registration)-1]), Secret: 7}
	// A lease needs no permission.
	header := wire.AppendWriteNumber([]byte{byte(batchrpc.KindGrant), 0}, number)
	exchangeMessage(otherToken, header, testutil.RequireResult(proto.Marshal(&pb.LeaseGrantRequest{TTL: 60}))(t))
	header[0] = byte(batchrpc.KindPut)
	body := testutil.RequireResult(proto.Marshal(&pb.PutRequest{Key: []byte("key")}))(t)
	if response := exchangeMessage(token, header, body); !bytes.Contains(response, []byte("another user has used its number")) {
		t.Errorf("the write that was not executed returned %q, expected an unknown outcome", response)
	}
}

// newMessageExchanger returns a function that sends one request as a proxy does, for a caller with token.
func newMessageExchanger(t *testing.T, conn *grpc.ClientConn) func(token string, header, body []byte) []byte {
	return func(token string, header, body []byte) (response []byte) {
		stream := cluster.OpenExchange(t, conn)
		caller := append(protowire.AppendString([]byte{0, 0}, token), 0, 0, 0, 0)
		testutil.RequireNoError(t, stream.SendMsg(new(protowire.AppendBytes(append(caller, header...), body))))
		testutil.RequireNoError(t, stream.RecvMsg(&response))
		return response
	}
}
