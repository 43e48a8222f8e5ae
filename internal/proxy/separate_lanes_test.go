package proxy

import (
	"testing"
	"time"

	"quorate/internal/platform/flow"
	"quorate/internal/transport/rpc"
)

func TestSlowTransferRemovesIdleCreditOfSeparateReads(t *testing.T) {
	const readCount, maxStartedCount = 32, 4
	var flushQueue rpc.FlushQueue
	p := &Proxy{}
	p.separateReads.prompt, p.separateReads.slow = newLane(maxWaitingCost, nil), newLane(maxWaitingCost, nil)
	response := &upstreamResponse{owner: &separateCall{forwardedCall: &forwardedCall{proxy: p}}}
	response.HandleData(&flushQueue, []byte{0, 0, 0, 0, 2, 'a'})
	time.Sleep(minSlowTransferTime)
	now := flushQueue.GetPollTime()
	response.HandleData(&flushQueue, []byte{'b'})
	for _, l := range []*lane{p.separateReads.prompt, p.separateReads.slow} {
		startedCount := 0
		for clientID := range uint64(readCount) {
			if l.queue.AddRequest(now, &flow.Request[queuedCall]{ClientID: clientID, Cost: 1}) == flow.Started {
				startedCount++
			}
		}
		if startedCount != maxStartedCount {
			t.Errorf("%d of %d reads started after a slow transfer, expected %d", startedCount, readCount, maxStartedCount)
		}
	}
}
