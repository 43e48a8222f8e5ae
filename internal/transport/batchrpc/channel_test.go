package batchrpc

import (
	"testing"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// fakeUpstream records the requests of one stream. The Channel's mutex guards them.
type fakeUpstream struct {
	rpc.ClientStream
	t             *testing.T
	stream        *channelStream
	decoder       requestDecoder
	encoder       responseState
	requests      []Request
	answeredCount int
}

func connectFakeUpstream(t *testing.T, batch *rpc.Batch, channel *Channel) *fakeUpstream {
	upstream := &fakeUpstream{t: t}
	channel.Connect(batch, upstream)
	return upstream
}

func (u *fakeUpstream) OpenStream(_ *rpc.Batch, _ *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	u.stream = receiver.(*channelStream)
	return u
}

func (u *fakeUpstream) CloseSend(*rpc.Batch) {}

func (u *fakeUpstream) Send(_ *rpc.Batch, parts ...[]byte) {
	u.requests = append(u.requests, testutil.RequireResult(u.decoder.decodeMessage(nil, parts[0]))(u.t)...)
}

// listUnanswered includes the requests that the pacer holds.
func (u *fakeUpstream) listUnanswered(batch *rpc.Batch) []Request {
	u.stream.channel.mutex.Lock()
	defer u.stream.channel.mutex.Unlock()
	u.stream.sendMessageLocked(batch)
	return u.requests[u.answeredCount:]
}

func (u *fakeUpstream) answerRequests(batch *rpc.Batch) []Request {
	var message []byte
	requests := u.listUnanswered(batch)
	for range requests {
		message = u.encoder.appendResponse(message, uint64(u.answeredCount), &Response{Form: FormMessage})
		u.answeredCount++
	}
	u.stream.HandleMessage(batch, message)
	return requests
}

type countingExchange struct {
	request      Request
	countsByForm map[Form]int
}

func (e countingExchange) GetRequest() Request { return e.request }

func (e countingExchange) HandleResponse(_ *rpc.Batch, response *Response) {
	e.countsByForm[response.Form]++
}

const backlogCount = 20 * minWindow

func sendBacklog(batch *rpc.Batch, channel *Channel) (countsByForm map[Form]int) {
	countsByForm = map[Form]int{}
	for sequence := range uint64(backlogCount) {
		channel.Send(batch, countingExchange{Request{Kind: KindPut, Caller: &Caller{}, Number: wire.WriteNumber{SessionID: 1, Sequence: sequence}}, countsByForm})
	}
	return countsByForm
}

func TestBacklogWaitsForResponsesAndKeepsItsOrder(t *testing.T) {
	var batch rpc.Batch
	var channel Channel
	upstream := connectFakeUpstream(t, &batch, &channel)
	countsByForm := sendBacklog(&batch, &channel)
	channel.Send(&batch, countingExchange{Request{Kind: KindRenew, Caller: &Caller{}}, countsByForm})
	if requests := upstream.listUnanswered(&batch); len(requests) != minWindow+1 || requests[minWindow].Kind != KindRenew {
		t.Fatalf("a silent upstream has %d requests, expected %d puts and the renewal", len(requests), minWindow)
	}
	var nextSequence uint64
	for requests := upstream.answerRequests(&batch); len(requests) > 0; requests = upstream.answerRequests(&batch) {
		for _, request := range requests {
			if request.Kind == KindPut && request.Number.Sequence == nextSequence {
				nextSequence++
			}
		}
	}
	if nextSequence != backlogCount || countsByForm[FormMessage] != backlogCount+1 {
		t.Fatalf("%d puts were in order and %d requests were answered, expected all %d puts", nextSequence, countsByForm[FormMessage], backlogCount)
	}
}

func TestBacklogBehindLostWritesIsNotSent(t *testing.T) {
	var batch rpc.Batch
	var channel Channel
	failed := connectFakeUpstream(t, &batch, &channel)
	countsByForm := sendBacklog(&batch, &channel)
	failed.stream.HandleClose(&batch, rpc.ErrNotProcessed)
	if sentCount := len(connectFakeUpstream(t, &batch, &channel).listUnanswered(&batch)); sentCount != 0 || countsByForm[FormRetry] != backlogCount {
		t.Fatalf("%d puts were sent and %d were returned, expected 0 and %d", sentCount, countsByForm[FormRetry], backlogCount)
	}
}

func (*fakeUpstream) IsWritable() bool { return true }

func TestChannelIsCongestedOnlyWhileRequestsWait(t *testing.T) {
	var batch rpc.Batch
	var channel Channel
	requireCongestion := func(state string, elapsed time.Duration, expected bool) {
		t.Helper()
		if isCongested := channel.IsCongested(clock.ReadMonotonic()+elapsed, time.Hour); isCongested != expected {
			t.Errorf("IsCongested is %t %s, expected %t", isCongested, state, expected)
		}
	}
	requireCongestion("without an upstream", 0, true)
	upstream := connectFakeUpstream(t, &batch, &channel)
	sendBacklog(&batch, &channel)
	requireCongestion("with a backlog", 0, true)
	for channel.GetCounters().Finished < backlogCount {
		upstream.answerRequests(&batch)
	}
	requireCongestion("after all responses", 2*time.Hour, false)
	channel.Send(&batch, countingExchange{Request{Kind: KindPut, Caller: &Caller{}}, map[Form]int{}})
	upstream.listUnanswered(&batch)
	requireCongestion("behind a recent request", 0, false)
	requireCongestion("behind a slow request", 2*time.Hour, true)
}
