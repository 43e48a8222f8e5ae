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
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func TestStoredResponseIsNotRepeatedWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx := c.NewClient(), testutil.NewContext(t)
	testutil.RequireResult(client.Put(ctx, "key", "confidential"))(t)
	testutil.RequireResult(client.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	token := testutil.RequireResult(client.Authenticate(ctx, "root", "password"))(t).Token
	// exchangeMessage sends one request as a proxy does, for a caller with token.
	exchangeMessage := func(token string, header, body []byte) (response []byte) {
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		stream := testutil.RequireResult(client.ActiveConnection().NewStream(ctx, description, batchrpc.ExchangeMethod, grpc.ForceCodec(grpcbridge.RawCodec{})))(t)
		caller := append(protowire.AppendString([]byte{0, 0}, token), 0, 0, 0, 0)
		testutil.RequireNoError(t, stream.SendMsg(new(protowire.AppendBytes(append(caller, header...), body))))
		testutil.RequireNoError(t, stream.RecvMsg(&response))
		return response
	}
	registration := exchangeMessage(token, []byte{byte(batchrpc.KindRegister), 0}, (&wire.Registration{Secret: 7}).Encode())
	header := wire.AppendWriteNumber([]byte{byte(batchrpc.KindPut), 0}, wire.WriteNumber{SessionID: uint64(registration[len(registration)-1]), Secret: 7})
	put := testutil.RequireResult(proto.Marshal(&pb.PutRequest{Key: []byte("key"), PrevKv: true}))(t)
	if response := exchangeMessage(token, header, put); !bytes.Contains(response, []byte("confidential")) {
		t.Fatalf("the response of the write is %q, expected the previous value", response)
	}
	if response := exchangeMessage("", header, put); bytes.Contains(response, []byte("confidential")) {
		t.Error("a repetition of the write's number without a token returned the stored value")
	}
	rootCtx := metadata.AppendToOutgoingContext(ctx, "token", token)
	testutil.RequireResult(client.UserAdd(rootCtx, "other", "password"))(t)
	otherToken := testutil.RequireResult(client.Authenticate(ctx, "other", "password"))(t).Token
	for _, kind := range []batchrpc.Kind{batchrpc.KindPut, batchrpc.KindNoOp} {
		header[0] = byte(kind)
		for token, expected := range map[string]string{"": "the request was applied", otherToken: "the request was applied", token: "confidential"} {
			if response := exchangeMessage(token, header, put); !bytes.Contains(response, []byte(expected)) {
				t.Errorf("a repetition of kind %d with token %q returned %q, expected %q", kind, token, response, expected)
			}
		}
	}
}
