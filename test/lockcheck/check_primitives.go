package lockcheck

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	pb "quorate/api/coordinationpb"
)

// The names under which CheckPrimitives reports violations, besides those of CheckRecord.
const (
	checkerCapacity = "capacity"
	checkerGroups   = "groups"
	checkerAnyLock  = "any-lock"
	checkerJobs     = "jobs"
	checkerClaims   = "claims"
	checkerBarrier  = "barrier"
	checkerCounter  = "counter"
)

// PrimitiveCases are the cases that CheckPrimitives counts, and that every run should have.
var PrimitiveCases = []string{
	caseSharedHolders, caseDelayedGroup, caseDelayedAnyLock, caseDelayedClaim, caseCompletion, caseRepeatedClaim,
	caseRepeatedSubmit, caseOpening, caseAddition, caseHold,
}

// RarePrimitiveCases are the other cases, which need a long run.
var RarePrimitiveCases = []string{
	caseMarkedGroup, caseDeadLetter, caseSubmitAfterRemoval, caseUnansweredAddition, caseUnansweredCompletion,
}

const (
	caseSharedHolders        = "grant beside another holder"
	caseDelayedGroup         = "grant of a waiting group"
	caseMarkedGroup          = "mark of a group"
	caseDelayedAnyLock       = "grant of a waiter of AcquireAny"
	caseDelayedClaim         = "grant of a waiting worker"
	caseCompletion           = "completion"
	caseUnansweredCompletion = "completion without a response"
	caseRepeatedClaim        = "claim of a returned item"
	caseDeadLetter           = "dead letter"
	caseRepeatedSubmit       = "duplicate submission"
	caseSubmitAfterRemoval   = "duplicate submission of a removed item"
	caseOpening              = "opening of a generation"
	caseAddition             = "addition"
	caseUnansweredAddition   = "addition without a response"
	caseHold                 = "hold"
)

// replay is the state that the events of a Record produce, up to some revision.
type replay struct {
	*Record
	report     ReportFunc
	caseCounts map[string]int
	// members holds the existing contenders by key, and contenders those of each name in the order of their tokens.
	members    map[string]*member
	contenders map[string][]*member
	// groups is indexed by token, and keeps the groups that have ended.
	groups     map[int64]*group
	hasTryLock map[string]bool
	queueState
	barrierState
	counterState
}

// CheckPrimitives checks a Record of the clients of ListPrimitiveRuns, which ends after Client.DrainQueues and the end
// of all contenders. It returns how often each case occurred.
func CheckPrimitives(record *Record, report ReportFunc) (caseCounts map[string]int) {
	r := &replay{
		Record: record, report: report, caseCounts: map[string]int{},
		members: map[string]*member{}, contenders: map[string][]*member{},
		groups: map[int64]*group{}, hasTryLock: map[string]bool{},
		queueState: newQueueState(record), barrierState: newBarrierState(record), counterState: newCounterState(record),
	}
	answered := slices.DeleteFunc(slices.Clone(record.Calls), func(call Call) bool { return call.getRevision() == 0 })
	slices.SortStableFunc(answered, func(left, right Call) int {
		return cmp.Compare(left.getRevision(), right.getRevision())
	})
	checkResponsesBelow := func(revision int64) {
		for ; len(answered) > 0 && answered[0].getRevision() < revision; answered = answered[1:] {
			if !r.isResponseValid(&answered[0]) {
				report(checkerResponses, "%v does not match the events up to its revision", answered[0])
			}
		}
	}
	record.visitRevisions(func(events []Event) {
		checkResponsesBelow(events[0].Revision)
		r.applyRevision(events)
	})
	checkResponsesBelow(math.MaxInt64)
	record.checkRevisionOrder(report, r.checkOutcome)
	r.checkHolds()
	r.checkQueuesAreDrained()
	for _, key := range slices.Sorted(maps.Keys(r.members)) {
		report(checkerOrphans, "%+v exists at the end", r.members[key].Event)
	}
	return r.caseCounts
}

func (r *replay) applyRevision(events []Event) {
	var contenderEvents, jobEvents, barrierEvents []Event
	// Only a command writes the counter or a fenced key, so all due grants precede those.
	for _, event := range events {
		name := r.Names.parseName(event.Key)
		switch suffix := event.Key[len(name):]; {
		case name == r.Names.GetCounter():
			r.checkNoGrantIsDue(event.Revision)
			r.applyAddition(event)
		case name == r.Names.GetBarrier():
			barrierEvents = append(barrierEvents, event)
		case suffix == "":
			r.hasTryLock[name] = event.Lease != 0 && !strings.HasPrefix(event.Value, name+"/")
		case suffix == fencedSuffix && event.Token != 0:
			r.checkNoGrantIsDue(event.Revision)
			// An invalid value yields the token 0, which no holder has.
			if token, _ := strconv.ParseInt(event.Value, 10, 64); !r.groups[token].isHeld() {
				r.report(checkerFencing, "%+v was written by no holder", event)
			}
		case suffix == fencedSuffix:
		case strings.HasPrefix(suffix, itemInfix) || strings.HasPrefix(suffix, deadLetterInfix) ||
			strings.HasPrefix(event.Key, r.Names.GetResultKey("")):
			jobEvents = append(jobEvents, event)
		default:
			contenderEvents = append(contenderEvents, event)
		}
	}
	r.applyJobEvents(jobEvents, contenderEvents)
	r.applyContenderEvents(contenderEvents)
	r.applyBarrierEvents(barrierEvents)
	r.checkHolders(events[0].Revision)
}

// isResponseValid is called at the revision of call.
func (r *replay) isResponseValid(call *Call) bool {
	switch response := call.Response.(type) {
	case *pb.AcquireResponse:
		return r.areCurrent(response.Contender)
	case *pb.AcquireAllResponse:
		count := len(response.Contenders)
		if count == 0 {
			return call.Request.(*pb.AcquireAllRequest).OnlyIfFree
		}
		return count == len(call.Request.(*pb.AcquireAllRequest).Resources) && r.areCurrent(response.Contenders...) &&
			len(r.groups[response.Contenders[0].Token].members) == count
	case *pb.AcquireAnyResponse:
		return r.areCurrent(response.Contender, response.Holder) &&
			(response.Holder != nil) == (response.Contender.GetState() >= stateGranted)
	case *pb.WaitResponse:
		request := call.Request.(*pb.WaitRequest)
		granted := &pb.Contender{Key: request.Key, Token: request.Token, State: stateGranted}
		return r.areCurrent(granted) && r.isJobOf(request.Token, response.Job)
	case *pb.ClaimResponse:
		return r.areCurrent(response.Contender) && r.isJobOf(response.Contender.GetToken(), response.Job)
	case *pb.ListContendersResponse:
		return r.isListingValid(call.Request.(*pb.ListContendersRequest), response.Contenders)
	case *pb.ListQueuesResponse:
		return r.isQueueListingValid(call.Request.(*pb.ListQueuesRequest), response.Queues)
	case *pb.ArriveResponse:
		return r.isArrivalValid(call.Request.(*pb.ArriveRequest), response)
	}
	// checkOutcome checks the other primitives, and CheckRecord the calls of plain locks.
	return true
}

// checkOutcome is called after the last event, for every call.
func (r *replay) checkOutcome(call Call, maxRevision int64) {
	switch request := call.Request.(type) {
	case *pb.SubmitRequest:
		r.checkSubmission(&call, request, maxRevision)
	case *pb.CompleteRequest:
		r.checkCompletion(&call, request, maxRevision)
	case *pb.ArriveRequest:
		r.checkOpenGeneration(&call, request, maxRevision)
	case *pb.AddRequest:
		r.checkAddition(&call, request, maxRevision)
	}
}

// isEffectValid reports whether a call that changes something when it succeeds can have had its effect at revision.
// That is 0 if it had none.
func (c *Call) isEffectValid(revision, maxRevision int64) bool {
	if c.Response == nil {
		return revision == 0 || !c.hasFailed()
	}
	return revision != 0 && revision <= maxRevision && revision == cmp.Or(c.getRevision(), revision)
}
