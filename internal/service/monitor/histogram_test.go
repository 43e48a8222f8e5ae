package monitor

import (
	"testing"
	"time"

	"quorate/internal/service/usage"
	"quorate/internal/transport/rpc"
)

func TestHistogramBoundsAreInclusive(t *testing.T) {
	for duration, expectedIndex := range map[time.Duration]int{
		0: 0, firstBucketBound: 0, firstBucketBound + 1: 1, time.Millisecond: 5, time.Millisecond + 1: 6, time.Hour: bucketCount - 1,
	} {
		var histogram Histogram
		if histogram.Observe(duration); histogram.counts[expectedIndex].Load() != 1 {
			t.Errorf("%v is not in bucket %d", duration, expectedIndex)
		}
	}
}

type discardedCall struct{ rpc.CallInfo }

func (discardedCall) NotifyAbandoned(rpc.Canceler)     {}
func (discardedCall) IsAbandoned() bool                { return false }
func (discardedCall) ReplyInParts(rpc.PartialResponse) {}

func (discardedCall) Reply(*rpc.FlushQueue, []byte)           {}
func (discardedCall) ReplyVectored(*rpc.FlushQueue, [][]byte) {}
func (discardedCall) Fail(*rpc.FlushQueue, error)             {}

// BenchmarkMeasuredCall reports the cost that monitoring adds to a request.
func BenchmarkMeasuredCall(b *testing.B) {
	handler := (&methodStatistics{sampler: new(usage.Sampler)}).wrapHandler(func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) { call.Reply(flushQueue, nil) })
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		var call rpc.Call = discardedCall{rpc.NewCallInfo(nil, nil)}
		for iterations.Next() {
			handler(nil, call, nil)
		}
	})
}
