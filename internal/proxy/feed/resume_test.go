package feed

import (
	"testing"

	"quorate/internal/service/watch"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// recordingUpstream is an Upstream and its latest stream.
type recordingUpstream struct {
	Upstream
	rpc.ClientStream
	t        *testing.T
	receiver rpc.Receiver
	// requests are unanswered.
	requests []wire.FeedRequest
}

func (u *recordingUpstream) OpenStream(_ *rpc.FlushQueue, _ *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	u.receiver, u.requests = receiver, nil
	return u
}

func (*recordingUpstream) Cancel(*rpc.FlushQueue) {}

func (u *recordingUpstream) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	var request wire.FeedRequest
	testutil.RequireNoError(u.t, request.Decode(parts[0]))
	if request.Kind == wire.FeedSubscribe || request.Kind == wire.FeedResume {
		u.requests = append(u.requests, request)
	}
}

func (u *recordingUpstream) acceptRequests(flushQueue *rpc.FlushQueue, proof wire.TokenProof) {
	var response wire.FeedResponse
	for range u.requests {
		response.Replies = append(response.Replies, wire.FeedReply{TokenProof: proof})
	}
	u.requests = nil
	u.receiver.HandleMessage(flushQueue, response.AppendPrefix(nil))
}

func TestSharedSubscriptionResumesWithProofOfLaterGrant(t *testing.T) {
	upstream, flushQueue, expectedProof := &recordingUpstream{t: t}, &rpc.FlushQueue{}, wire.TokenProof{1}
	c := New(upstream, Options{})
	requestGrant := func() {
		c.OpenTokenSession(nil, "token", wire.TokenProof{}).RequestGrant(flushQueue, allKeys, false, func(*rpc.FlushQueue, watch.Approval) {})
	}
	// An upstream of an earlier release returns no proof.
	for _, proof := range []wire.TokenProof{{}, expectedProof} {
		requestGrant()
		upstream.acceptRequests(flushQueue, proof)
	}
	for attempt := range 2 {
		if c.Reconnect(flushQueue); upstream.requests[0].TokenProof != expectedProof {
			t.Errorf("attempt %d resumed with proof %x, expected %x", attempt, upstream.requests[0].TokenProof, expectedProof)
		}
	}
	upstream.acceptRequests(flushQueue, expectedProof)
	if requestGrant(); upstream.requests[0].TokenProof != (wire.TokenProof{}) {
		t.Errorf("a new session subscribed with proof %x, expected none", upstream.requests[0].TokenProof)
	}
}
