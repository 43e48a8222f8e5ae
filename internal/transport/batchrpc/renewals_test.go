package batchrpc

import (
	"testing"
	"time"

	"quorate/internal/transport/rpc"
)

// newRenewalFixture returns a channel whose stream has messagesPerLatency unanswered writes, and then one renewal.
func newRenewalFixture(t *testing.T) (f *channelFixture, writes, renewals *fakeUpstream) {
	t.Helper()
	f, renewals = newChannelFixture(t), &fakeUpstream{t: t}
	f.Renewals = &Channel{}
	f.Renewals.Connect(f.flushQueue, renewals)
	writes = f.connectUpstream()
	f.sendRequests(KindPut, messagesPerLatency)
	f.sendRequests(KindRenew, 1)
	f.requireCounts(writes, messagesPerLatency+1, 0, 0)
	f.requireCounts(renewals, 0, 0, 0)
	return f, writes, renewals
}

func TestRenewalsShareOnlyBusyStream(t *testing.T) {
	f, writes, renewals := newRenewalFixture(t)
	writes.answerRequests(f.flushQueue)
	f.advanceClock(time.Second)
	f.requireCounts(renewals, 0, messagesPerLatency+1, 0)
	f.sendRequests(KindRenew, 1)
	f.requireCounts(renewals, 1, messagesPerLatency+1, 0)
}

func TestRenewalsLeaveBacklogAndAreAnsweredOnce(t *testing.T) {
	f, writes, renewals := newRenewalFixture(t)
	f.advanceClock(maxSharedLatency)
	f.sendRequests(KindRenew, 1)
	f.requireCounts(renewals, 2, 0, 0)
	renewals.answerRequests(f.flushQueue)
	writes.answerRequests(f.flushQueue)
	f.requireCounts(writes, 0, messagesPerLatency+2, 0)

	// The latest latency of the stream is still maxSharedLatency.
	f.sendRequests(KindPut, messagesPerLatency)
	f.sendRequests(KindRenew, 1)
	f.requireCounts(renewals, 1, messagesPerLatency+2, 0)
}

func TestSharedRenewalDoesNotWaitForFormerStream(t *testing.T) {
	for name, leaveStream := range map[string]func(*channelFixture, *fakeUpstream){
		"moved": func(f *channelFixture, _ *fakeUpstream) { f.connectUpstream() },
		"failed": func(f *channelFixture, writes *fakeUpstream) {
			writes.stream.HandleClose(f.flushQueue, rpc.ErrNotProcessed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, writes, renewals := newRenewalFixture(t)
			leaveStream(f, writes)
			if requests := renewals.listUnanswered(f.flushQueue); len(requests) != 1 || requests[0].Kind != KindRenew {
				t.Errorf("the stream of renewals has the requests %+v, expected one renewal", requests)
			}
		})
	}
}

func TestStalledRenewalIsRepeatedOnStandby(t *testing.T) {
	f, standby := newChannelFixture(t), &fakeUpstream{t: t}
	stalled := f.connectUpstream()
	f.SetStandby(f.flushQueue, standby, 10*time.Millisecond)
	f.sendRequests(KindRenew, 1)
	for range 2 * renewalHedgeDelay / time.Millisecond {
		if f.advanceClock(time.Millisecond); standby.stream != nil {
			standby.answerRequests(f.flushQueue)
		}
	}
	f.requireCounts(stalled, 1, 1, 0)
	stalled.answerRequests(f.flushQueue)
	f.requireCounts(stalled, 0, 1, 0)
}
