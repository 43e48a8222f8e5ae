package lockcheck

import (
	"strconv"
	"time"

	pb "quorate/api/coordinationpb"
)

// counterState indexes additions by their deltas, which are unique.
type counterState struct {
	sum           int64
	additionTimes map[int64]time.Duration
	additions     map[int64]Event
}

func newCounterState(record *Record) counterState {
	state := counterState{additionTimes: map[int64]time.Duration{}, additions: map[int64]Event{}}
	for _, call := range record.Calls {
		if request, isAddition := call.Request.(*pb.AddRequest); isAddition {
			state.additionTimes[request.Delta] = call.Start
		}
	}
	return state
}

func (r *replay) applyAddition(event Event) {
	sum, err := strconv.ParseInt(event.Value, 10, 64)
	delta := sum - r.sum
	startTime, isRequested := r.additionTimes[delta]
	if _, isRepeated := r.additions[delta]; err != nil || !isRequested || startTime > event.Time || isRepeated {
		r.report(checkerCounter, "no pending call adds %d, from %d to %+v", delta, r.sum, event)
	}
	r.sum = sum
	r.additions[delta] = event
	r.caseCounts[caseAddition]++
}

func (r *replay) checkAddition(call *Call, request *pb.AddRequest, maxRevision int64) {
	event := r.additions[request.Delta]
	response, _ := call.Response.(*pb.AddResponse)
	hasOtherSum := response != nil && strconv.FormatInt(response.Value, 10) != event.Value
	if hasOtherSum || !call.isEffectValid(event.Revision, maxRevision) {
		r.report(checkerCounter, "%v has the event %+v", call, event)
	}
	if response == nil && event.Revision != 0 {
		r.caseCounts[caseUnansweredAddition]++
	}
}
