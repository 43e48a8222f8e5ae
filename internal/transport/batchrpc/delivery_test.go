package batchrpc

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// recordingExchange records the poller and the body of each response.
type recordingExchange struct{ responses *[]string }

func (recordingExchange) GetRequest() Request { return Request{Kind: KindRange, Caller: &Caller{}} }

func (e recordingExchange) HandleResponse(flushQueue *rpc.FlushQueue, response *Response) {
	*e.responses = append(*e.responses, fmt.Sprintf("poller %d: %s", flushQueue.GetShardIndex(), response.Body))
}

func TestResponsesReturnToTheirPollers(t *testing.T) {
	const pollerCount, requestCount = 3, 200
	f := newChannelFixture(t)
	flushQueues := make([]*rpc.FlushQueue, pollerCount)
	for index := range flushQueues {
		flushQueues[index] = (&reactor.Simulation{
			ShardIndex: index, ReadClock: f.flushQueue.ReadClock,
			PostTask: func(_ time.Duration, task rpc.Flusher) { flushQueues[index].Defer(task) },
		}).NewFlushQueue()
		f.Executors = append(f.Executors, flushQueues[index].GetExecutor())
	}
	upstream := f.connectUpstream()
	var responses [requestCount][]string
	var message []byte
	for index := range responses {
		f.Send(flushQueues[index%pollerCount], recordingExchange{&responses[index]})
		message = upstream.encoder.appendResponse(message, uint64(index), &Response{Form: FormMessage, Body: fmt.Append(nil, "value ", index)})
	}
	upstream.stream.HandleMessage(flushQueues[1], message)
	// The receiving poller reuses its buffer before the others run.
	clear(message)
	for _, flushQueue := range flushQueues {
		flushQueue.Flush()
	}
	for index, actual := range responses {
		if expected := []string{fmt.Sprintf("poller %d: value %d", index%pollerCount, index)}; !slices.Equal(actual, expected) {
			t.Fatalf("request %d has the responses %q, expected %q", index, actual, expected)
		}
	}
}
