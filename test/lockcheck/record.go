package lockcheck

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
)

// The states and forms of contenders.
const (
	stateWaiting = pb.ContenderState_CONTENDER_STATE_WAITING
	stateGranted = pb.ContenderState_CONTENDER_STATE_GRANTED
	stateBroken  = pb.ContenderState_CONTENDER_STATE_BROKEN

	FormCoordination = pb.ContenderForm_CONTENDER_FORM_COORDINATION
	FormServiceCall  = pb.ContenderForm_CONTENDER_FORM_SERVICE_CALL
	FormClientKey    = pb.ContenderForm_CONTENDER_FORM_CLIENT_KEY
	FormTryLock      = pb.ContenderForm_CONTENDER_FORM_TRY_LOCK
	formWorker       = pb.ContenderForm_CONTENDER_FORM_WORKER
	formAnyWaiter    = pb.ContenderForm_CONTENDER_FORM_ANY_WAITER
)

// The names under which violations are reported.
const (
	checkerExclusion    = "lock-exclusion"
	checkerFencing      = "fencing"
	checkerArrivalOrder = "arrival-order"
	checkerGrants       = "grants"
	checkerOrphans      = "orphaned-locks"
	checkerResponses    = "lock-responses"
	checkerLossRevision = "loss-revision"
)

const (
	nameCount = 4
	// fencedSuffix follows a name in the key to which its holders write their tokens.
	fencedSuffix = ".fenced"
)

// Names is the prefix of all keys of the workload.
type Names string

// ListAll returns the names for which clients contend.
func (n Names) ListAll() (names []string) {
	for index := range nameCount {
		names = append(names, fmt.Sprint(n, "lock", index))
	}
	return names
}

// GetUnprotected returns the lowest name, which is the only one whose holders lose it without notice.
func (n Names) GetUnprotected() string { return string(n) + "lock0" }

// GetBlocked returns a name that is never released, and for which every call is canceled.
func (n Names) GetBlocked() string { return string(n) + "never-released" }

// HasKey reports whether key belongs to the workload.
func (n Names) HasKey(key string) bool { return n != "" && strings.HasPrefix(key, string(n)) }

// parseName returns the name to which key belongs.
func (n Names) parseName(key string) string {
	name, _, _ := strings.Cut(key[len(n):], "/")
	return string(n) + strings.TrimSuffix(name, fencedSuffix)
}

// Record is the input of the checkers.
type Record struct {
	Names Names
	// Events holds every change of a key under Names, in revision order.
	Events []Event
	// Calls holds every call of the Coordination service by a Client.
	Calls []Call
	Holds []Hold
	// WorkerStops has the last job of each worker of package client.
	WorkerStops []WorkerStop
	// MaxVersion5Revision bounds the revisions of cluster version 5, in which a completion reports its next worker's.
	MaxVersion5Revision int64
}

// WorkerStop says that the worker which had the claim with Token was not told to stop before Time.
// A job that is released from then on was interrupted, and uses no attempt.
type WorkerStop struct {
	Token int64
	Time  time.Duration
}

// Event is a watch event. A contender has a value if and only if Acquire created it.
type Event struct {
	Key      string
	Value    string
	Revision int64
	// Token is the create revision of Key, or 0 for a deletion.
	Token int64
	Lease int64
	State pb.ContenderState
	// Time is not before the commit of Revision.
	Time time.Duration
}

// Call is one request. Response is nil after an error.
type Call struct {
	Request  proto.Message
	Response proto.Message
	// Reason is set if the error proves that the request changed nothing.
	Reason pb.Failure_Reason
	// IsRefused is the same proof from package client. The response of such a call has no header.
	IsRefused bool
	Start     time.Duration
	End       time.Duration
}

func (c *Call) hasFailed() bool { return c.Reason != 0 || c.IsRefused }

// String implements fmt.Stringer.
func (c Call) String() string {
	return fmt.Sprintf("%T{%v} from %v to %v with response {%v} and %v",
		c.Request, c.Request, c.Start, c.End, c.Response, c.Reason)
}

// Hold is an interval in which a client was entitled to act as the holder. It may be empty.
type Hold struct {
	Name  string
	Form  pb.ContenderForm
	Token int64
	Start time.Duration
	End   time.Duration
}

// ReportFunc receives a violation.
type ReportFunc func(checkerName, format string, arguments ...any)

// CheckRecord runs all checkers.
func CheckRecord(record *Record, report ReportFunc) {
	h := &history{
		Record:      record,
		report:      report,
		locks:       map[string][]lockState{},
		lifetimes:   map[int64]*lifetime{},
		valueWrites: map[string][]int64{},
	}
	record.visitRevisions(h.addRevision)
	h.checkNoGrantIsDue("at the end")
	if queue := h.getLatestState(record.Names.GetBlocked()).queue; len(queue) > 1 {
		report(checkerOrphans, "%d keys of canceled calls exist at the end, the first %+v", len(queue)-1, queue[1])
	}
	h.checkHolds()
	h.checkResponses()
	h.checkEpochs()
	h.checkLossRevisions()
}

// visitRevisions passes the events of each revision to visit.
func (r *Record) visitRevisions(visit func([]Event)) {
	for events := r.Events; len(events) > 0; {
		count := slices.IndexFunc(events, func(event Event) bool { return event.Revision != events[0].Revision })
		if count < 0 {
			count = len(events)
		}
		visit(events[:count])
		events = events[count:]
	}
}

// CountOutcomes counts the calls, holds and events by kind, to show what a run has exercised.
func (r *Record) CountOutcomes() map[string]int {
	counts := map[string]int{}
	for _, call := range r.Calls {
		outcome := "unknown"
		if call.Response != nil {
			outcome = "OK"
		} else if call.Reason != 0 {
			outcome = call.Reason.String()
		}
		counts[strings.TrimSuffix(string(proto.MessageName(call.Request).Name()), "Request")+" "+outcome]++
	}
	for _, hold := range r.Holds {
		counts["hold of "+hold.Form.String()]++
	}
	for _, event := range r.Events {
		if event.State != 0 {
			counts["put of "+event.State.String()]++
		} else if strings.HasPrefix(event.Value, event.Key+"/") {
			counts["guard"]++
		}
	}
	return counts
}
