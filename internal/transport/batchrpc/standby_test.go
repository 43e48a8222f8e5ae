package batchrpc

import (
	"testing"
	"time"
)

func TestLatenessCheckIsCanceledOnlyWithoutUnansweredRequests(t *testing.T) {
	const lateThreshold = 10 * time.Millisecond
	f := newChannelFixture(t)
	upstream := f.connectUpstream()
	f.SetStandby(f.flushQueue, nil, lateThreshold)
	check := (*latenessCheck)(&f.Channel)
	f.sendRequests(KindRange, 1)
	if check.CancelIfObsolete() {
		t.Fatal("the check was canceled with an unanswered request")
	}
	upstream.answerRequests(f.flushQueue)
	if !check.CancelIfObsolete() {
		t.Fatal("the check was not canceled after the response")
	}
	f.timers = nil
	f.sendRequests(KindRange, 1)
	f.advanceClock(lateThreshold)
	if lateCount := f.GetStatistics().LateCount; lateCount != 1 {
		t.Errorf("LateCount after a cancellation is %d, expected 1", lateCount)
	}
}
