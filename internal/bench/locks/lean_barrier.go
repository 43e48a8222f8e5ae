package locks

import (
	"strconv"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// arriveRequestBytes spares the encoder the growth of its buffer.
const arriveRequestBytes = 64

// leanArrivals makes the calls of client.Barrier.Wait for participants of one client: an Arrive each, and one watch.
type leanArrivals struct {
	client *leanClient
	round  *barrierRound
	watch  keyWatch
	// waiters holds the participants that wait for the watch.
	waiters []string
}

func (l *leanClient) startArrivals(round *barrierRound, _ *driver.Shard, participants []string) {
	arrivals := &leanArrivals{client: l, round: round}
	arrivals.watch = keyWatch{owner: arrivals, key: []byte(round.name + "/open")}
	for _, participant := range participants {
		arrivals.sendArrival(participant, false)
	}
}

func (a *leanArrivals) sendArrival(participant string, isRepeat bool) {
	round := a.round
	shard := a.client.shard
	request := make([]byte, 0, arriveRequestBytes)
	request = codec.AppendArrive(request, round.name, round.generation, []byte(participant), round.participantCount)
	firstSendTime := shard.Now
	minCount := round.arrivedCount.Load()
	isClosed := func() bool { return a.client.isClosed }
	a.client.link.SendUntilSuccess(driver.Arrive, request, isClosed, func(message []byte, sendTime time.Duration) {
		if !shard.CheckDecoding(shard.Response.DecodeArrive(message)) {
			return
		}
		if !isRepeat && sendTime == firstSendTime {
			minCount++
		}
		a.handleArrival(participant, &shard.Response, minCount)
	})
}

func (a *leanArrivals) handleArrival(participant string, response *codec.Response, minCount int64) {
	round := a.round
	shard := a.client.shard
	if response.IsOpen {
		round.recordPasses(shard, 1)
		return
	}
	maxCount := min(round.startedCount.Load(), int64(round.participantCount-1))
	if response.Count < minCount || response.Count > maxCount {
		shard.ReportViolation(report.WrongValue, "generation %d is closed with %d arrivals, expected %d to %d",
			round.generation, response.Count, minCount, maxCount)
	}
	round.arrivedCount.StoreIfGreater(response.Count)
	a.waiters = append(a.waiters, participant)
	if a.watch.id == 0 {
		a.watch.revision = response.Revision
		a.client.watches.createWatch(&a.watch)
	}
}

func (a *leanArrivals) handleEvent(event *codec.Event) {
	shard := a.client.shard
	if expected := strconv.FormatInt(a.round.generation+1, 10); string(event.Value) != expected {
		shard.ReportViolation(report.WrongValue, "%q changed to %q, expected %q", event.Key, event.Value, expected)
	}
	a.client.watches.cancelWatch(&a.watch)
	a.round.recordPasses(shard, len(a.waiters))
	a.waiters = nil
}

// handleCutoff repeats the arrivals, whose answers have the current state.
func (a *leanArrivals) handleCutoff() {
	for _, participant := range a.waiters {
		a.sendArrival(participant, true)
	}
	a.waiters = nil
}
