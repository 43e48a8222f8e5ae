package cluster

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/wire"
)

// SubscribeOnNewFeed subscribes to the key "a" as a proxy does, and returns the reply.
func SubscribeOnNewFeed(t *testing.T, client *clientv3.Client, token string, proof wire.TokenProof) wire.FeedReply {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	feed := testutil.RequireResult(client.ActiveConnection().NewStream(ctx, description, wire.FeedMethod, grpc.ForceCodec(grpcbridge.RawCodec{})))(t)
	message := (&wire.FeedRequest{Kind: wire.FeedSubscribe, SubscriptionID: 1, Key: "a", Token: token, TokenProof: proof, IsKnownCaller: true}).Append(nil)
	testutil.RequireNoError(t, feed.SendMsg(&message))
	var response wire.FeedResponse
	for len(response.Replies) == 0 {
		testutil.RequireNoError(t, feed.RecvMsg(&message))
		testutil.RequireNoError(t, response.Decode(message))
	}
	return response.Replies[0]
}
