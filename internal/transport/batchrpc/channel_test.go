package batchrpc

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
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

func (u *fakeUpstream) OpenStream(_ *rpc.FlushQueue, _ *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	u.stream = receiver.(*channelStream)
	return u
}

func (u *fakeUpstream) CloseSend(*rpc.FlushQueue) {}

func (u *fakeUpstream) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	u.requests = append(u.requests, testutil.RequireResult(u.decoder.decodeMessage(nil, parts[0]))(u.t)...)
}

// listUnanswered includes the requests that the pacer holds.
func (u *fakeUpstream) listUnanswered(flushQueue *rpc.FlushQueue) []Request {
	u.stream.channel.mutex.Lock()
	defer u.stream.channel.mutex.Unlock()
	u.stream.sendMessageLocked(flushQueue)
	return u.requests[u.answeredCount:]
}

func (u *fakeUpstream) answerRequests(flushQueue *rpc.FlushQueue) []Request {
	var message []byte
	requests := u.listUnanswered(flushQueue)
	for range requests {
		message = u.encoder.appendResponse(message, uint64(u.answeredCount), &Response{Form: FormMessage})
		u.answeredCount++
	}
	u.stream.HandleMessage(flushQueue, message)
	return requests
}

type countingExchange struct {
	request      Request
	countsByForm map[Form]int
}

func (e countingExchange) GetRequest() Request { return e.request }

func (e countingExchange) HandleResponse(_ *rpc.FlushQueue, response *Response) {
	e.countsByForm[response.Form]++
}

func (*fakeUpstream) GetProbedClusterID() uint64 { return 1 }

func (*fakeUpstream) GetVersion() Version { return CurrentVersion }

// channelFixture runs a Channel on a simulated clock.
type channelFixture struct {
	Channel
	t            *testing.T
	flushQueue   *rpc.FlushQueue
	now          time.Duration
	timers       []func() bool
	countsByForm map[Form]int
}

func newChannelFixture(t *testing.T) *channelFixture {
	f := &channelFixture{t: t, now: time.Hour, countsByForm: map[Form]int{}}
	f.flushQueue = (&reactor.Simulation{
		ReadClock: func() time.Duration { return f.now },
		PostTask: func(dueTime time.Duration, task rpc.Flusher) {
			f.timers = append(f.timers, func() bool {
				if f.now >= dueTime {
					f.flushQueue.Defer(task)
				}
				return f.now >= dueTime
			})
		},
	}).NewFlushQueue()
	return f
}

func (f *channelFixture) advanceClock(duration time.Duration) {
	f.now += duration
	f.timers = slices.DeleteFunc(f.timers, func(runIfDue func() bool) bool { return runIfDue() })
	f.flushQueue.Flush()
}

func (f *channelFixture) connectUpstream() *fakeUpstream {
	upstream := &fakeUpstream{t: f.t}
	f.Connect(f.flushQueue, upstream)
	return upstream
}

func (f *channelFixture) sendRequests(kind Kind, count int) {
	for range count {
		request := Request{Kind: kind, Caller: &Caller{}, Deadline: f.now + time.Second}
		if kind.IsWrite() {
			request.Number = wire.WriteNumber{SessionID: 1}
		}
		f.Send(f.flushQueue, countingExchange{request, f.countsByForm})
	}
}

func (f *channelFixture) requireCounts(upstream *fakeUpstream, unansweredCount, answeredCount, retriedCount int) {
	f.t.Helper()
	actual := [...]int{len(upstream.listUnanswered(f.flushQueue)), f.countsByForm[FormMessage], f.countsByForm[FormRetry]}
	if expected := [...]int{unansweredCount, answeredCount, retriedCount}; actual != expected {
		f.t.Fatalf("the unanswered, answered and retried requests are %v, expected %v", actual, expected)
	}
}

func TestMoveRepeatsReadsAndAnswersEachOnce(t *testing.T) {
	f := newChannelFixture(t)
	former := f.connectUpstream()
	f.sendRequests(KindRange, 3)
	f.advanceClock(400 * time.Millisecond)
	next := f.connectUpstream()
	former.answerRequests(f.flushQueue)
	f.requireCounts(next, 3, 0, 0)
	if remaining := next.answerRequests(f.flushQueue)[0].Deadline; remaining != 600*time.Millisecond {
		t.Errorf("the repeated read has %v left, expected 600ms", remaining)
	}
	f.requireCounts(next, 0, 3, 0)
}

func TestWritesDoNotOvertakeThoseOfFormerStream(t *testing.T) {
	for name, finishMove := range map[string]func(f *channelFixture, former, next *fakeUpstream){
		"answered": func(f *channelFixture, former, next *fakeUpstream) {
			former.answerRequests(f.flushQueue)
			former.stream.HandleClose(f.flushQueue, nil)
			f.requireCounts(next, 2, 3, 0)
		},
		"failed": func(f *channelFixture, former, next *fakeUpstream) {
			former.stream.HandleClose(f.flushQueue, rpc.ErrNotProcessed)
			f.requireCounts(next, 0, 0, 5)
		},
		"stalled": func(f *channelFixture, former, next *fakeUpstream) {
			f.RetryWrites(f.flushQueue, former)
			former.answerRequests(f.flushQueue)
			f.sendRequests(KindPut, 5)
			f.requireCounts(next, 5, 0, 5)
		},
		"timed out": func(f *channelFixture, _, next *fakeUpstream) {
			f.advanceClock(handoverTimeout)
			f.sendRequests(KindPut, 5)
			f.requireCounts(next, 5, 0, 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newChannelFixture(t)
			former := f.connectUpstream()
			f.sendRequests(KindPut, 3)
			next := f.connectUpstream()
			f.sendRequests(KindPut, 2)
			f.requireCounts(next, 0, 0, 0)
			finishMove(f, former, next)
		})
	}
}

func TestOnlyLateReadsAreHedgedWithinBudget(t *testing.T) {
	const threshold = 20 * time.Millisecond
	f, standby := newChannelFixture(t), &fakeUpstream{t: t}
	active, reportCount := f.connectUpstream(), 0
	f.OnLateRequests = rpc.FlusherFunc(func(*rpc.FlushQueue) { reportCount++ })
	f.SetStandby(f.flushQueue, standby, threshold)
	f.sendRequests(KindPut, requestsPerHedge)
	f.sendRequests(KindRange, 2*requestsPerHedge)
	if f.advanceClock(threshold - 1); standby.stream != nil || reportCount != 0 {
		t.Fatal("a request was found late before the threshold")
	}
	if f.advanceClock(1); reportCount != 1 || !f.GetStatistics().IsStalled {
		t.Fatalf("the stall was reported %d times with %+v, expected once", reportCount, f.GetStatistics())
	}
	if slices.ContainsFunc(standby.answerRequests(f.flushQueue), isNumberedWrite) {
		t.Fatal("a write was hedged")
	}
	f.requireCounts(active, 3*requestsPerHedge, 3, 0)
	active.answerRequests(f.flushQueue)
	f.requireCounts(active, 0, 3*requestsPerHedge, 0)
}

func TestReadsUseStandbyOnlyWhileItIsFaster(t *testing.T) {
	const threshold = 20 * time.Millisecond
	f, standby := newChannelFixture(t), &fakeUpstream{t: t}
	active := f.connectUpstream()
	f.SetStandby(f.flushQueue, standby, threshold)
	f.sendRequests(KindRange, 1)
	f.advanceClock(0)
	f.advanceClock(threshold)
	f.sendRequests(KindRange, 2)
	f.requireCounts(standby, 2, 0, 0)
	active.answerRequests(f.flushQueue)
	for range 3 * latenessResolution {
		f.advanceClock(threshold / latenessResolution)
	}
	standby.answerRequests(f.flushQueue)
	f.requireCounts(active, 2, 1, 0)
}

// release04Upstream knows no dependent reads.
type release04Upstream struct{ *fakeUpstream }

func (release04Upstream) GetVersion() Version { return VersionDeadlines }

func TestDependentReadIsRetriedIfUpstreamLacksDependencies(t *testing.T) {
	f := newChannelFixture(t)
	upstream := &fakeUpstream{t: t}
	f.Connect(f.flushQueue, release04Upstream{upstream})
	dependent := Request{Kind: KindRange, Caller: &Caller{}, Number: wire.WriteNumber{SessionID: 1, Sequence: 1}}
	f.Send(f.flushQueue, countingExchange{dependent, f.countsByForm})
	f.sendRequests(KindRange, 2)
	if number := upstream.answerRequests(f.flushQueue)[0].Number; number != (wire.WriteNumber{}) {
		t.Errorf("the upstream received the dependency %+v, expected none", number)
	}
	f.requireCounts(upstream, 0, 2, 1)
}
