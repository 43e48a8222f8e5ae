package lockcheck

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "quorate/api/coordinationpb"
)

type barrierState struct {
	// arrivals holds the calls of Arrive by generation.
	arrivals map[uint64][]Call
	// openingRevisions is indexed by generation.
	openingRevisions []int64
	// participants have arrived in the first generation that is not open.
	participants []string
}

func newBarrierState(record *Record) barrierState {
	state := barrierState{arrivals: map[uint64][]Call{}}
	for _, call := range record.Calls {
		if request, isArrival := call.Request.(*pb.ArriveRequest); isArrival && !call.hasFailed() {
			state.arrivals[request.Generation] = append(state.arrivals[request.Generation], call)
		}
	}
	return state
}

func (s *barrierState) getOpenCount() uint64 { return uint64(len(s.openingRevisions)) }

// findNewArrival returns a participant that has not arrived, and whose call can have caused event, or "".
// With a name, it considers only that participant.
func (s *barrierState) findNewArrival(event Event, name string) string {
	for _, call := range s.arrivals[s.getOpenCount()] {
		participant := string(call.Request.(*pb.ArriveRequest).Participant)
		canBeCause := call.Start <= event.Time && (call.getRevision() == 0 || call.getRevision() == event.Revision)
		if canBeCause && !slices.Contains(s.participants, participant) && (name == "" || name == participant) {
			return participant
		}
	}
	return ""
}

func (r *replay) applyBarrierEvents(events []Event) {
	prefix := fmt.Sprint(r.Names.GetBarrier(), "/arrived/", r.getOpenCount(), "/")
	openingIndex := slices.IndexFunc(events, func(event Event) bool { return event.Key == r.Names.GetBarrier()+"/open" })
	if openingIndex >= 0 {
		r.applyOpening(events[openingIndex], len(events)-1)
		return
	}
	for _, event := range events {
		switch participant, isCurrent := strings.CutPrefix(event.Key, prefix); {
		case isCurrent && participant == "" && event.Token != 0:
			// This key holds the number of arrivals.
		case isCurrent && event.Token != 0 && r.findNewArrival(event, participant) != "" &&
			len(r.participants) < ParticipantCount-1:
			r.participants = append(r.participants, participant)
		default:
			r.report(checkerBarrier, "%+v cannot follow the arrivals %q under %s", event, r.participants, prefix)
		}
	}
}

func (r *replay) applyOpening(opening Event, deletedKeyCount int) {
	if opening.Value != strconv.FormatUint(r.getOpenCount()+1, 10) || len(r.participants) != ParticipantCount-1 ||
		r.findNewArrival(opening, "") == "" || deletedKeyCount != len(r.participants)+1 {
		r.report(checkerBarrier, "%+v with %d deletions cannot follow the arrivals %q in generation %d",
			opening, deletedKeyCount, r.participants, r.getOpenCount())
	}
	r.openingRevisions = append(r.openingRevisions, opening.Revision)
	r.participants = nil
	r.caseCounts[caseOpening]++
}

func (s *barrierState) isArrivalValid(request *pb.ArriveRequest, response *pb.ArriveResponse) bool {
	if response.IsOpen {
		return request.Generation < s.getOpenCount()
	}
	return request.Generation == s.getOpenCount() && response.ArrivedCount == int64(len(s.participants)) &&
		slices.Contains(s.participants, string(request.Participant))
}

// checkOpenGeneration also covers the calls of package client, which have no revision.
func (r *replay) checkOpenGeneration(call *Call, request *pb.ArriveRequest, maxRevision int64) {
	response, _ := call.Response.(*pb.ArriveResponse)
	generation := request.Generation
	if response.GetIsOpen() && (generation >= r.getOpenCount() || r.openingRevisions[generation] > maxRevision) {
		r.report(checkerBarrier, "%v returned before its generation opened", call)
	}
}
