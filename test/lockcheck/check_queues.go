package lockcheck

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
)

// These follow the name of a queue in its keys.
const (
	itemInfix       = "/items/"
	deadLetterInfix = "/dead/"
)

// item is the life of an item, whose ID is unique among all queues.
type item struct {
	// Event is its creation.
	Event
	queue    string
	priority int64
	// attempt, worker and token are those of the last claim.
	attempt int32
	worker  *member
	token   int64
	// removalRevision is 0 while the item exists.
	removalRevision int64
}

func (i *item) isClaimed() bool { return i.worker != nil && i.worker.group.deletion == nil }

func compareItems(left, right *item) int {
	return cmp.Or(cmp.Compare(right.priority, left.priority), cmp.Compare(left.Revision, right.Revision))
}

type queueState struct {
	// items and existingItems are indexed by ID, and the other maps by the token of a worker.
	items               map[string]*item
	existingItems       map[string]*item
	jobs                map[int64]*pb.Job
	completionRevisions map[int64]int64
	// isStarted marks the claims that a client has worked on, and so cannot have released as unused.
	isStarted map[int64]bool
	// stopTimes has the exceptions of Record.WorkerStops.
	stopTimes map[int64]time.Duration
}

func newQueueState(record *Record) queueState {
	state := queueState{
		items: map[string]*item{}, existingItems: map[string]*item{},
		jobs: map[int64]*pb.Job{}, completionRevisions: map[int64]int64{}, isStarted: map[int64]bool{},
		stopTimes: map[int64]time.Duration{},
	}
	for _, hold := range record.Holds {
		state.isStarted[hold.Token] = true
	}
	for _, stop := range record.WorkerStops {
		state.stopTimes[stop.Token] = stop.Time
	}
	return state
}

// mayBeUnused reports whether the last claim of returned, which has ended, may not have counted as an attempt.
func (s *queueState) mayBeUnused(returned *item) bool {
	stopTime, isStopped := s.stopTimes[returned.token]
	return !s.isStarted[returned.token] || (isStopped && stopTime <= returned.worker.group.deletion.Time)
}

// applyJobEvents precedes the application of contenderEvents, which are of the same revision.
func (r *replay) applyJobEvents(events, contenderEvents []Event) {
	// puts holds the results and dead letters that no removal has explained yet.
	puts := map[string]Event{}
	for _, event := range events {
		if event.Token != 0 && !strings.Contains(event.Key, itemInfix) {
			puts[event.Key] = event
		}
	}
	for _, event := range events {
		switch queue, id, isItem := strings.Cut(event.Key, itemInfix); {
		case !isItem:
		case event.Token == 0 && r.existingItems[id] != nil:
			r.removeItem(id, event, puts, contenderEvents)
		case event.Token == 0 || r.items[id] != nil:
			r.report(checkerJobs, "%+v cannot follow %+v", event, r.items[id])
		default:
			r.items[id] = &item{Event: event, queue: queue, priority: parseLabel(event.Value, priorityLabel)}
			r.existingItems[id] = r.items[id]
		}
	}
	for _, key := range slices.Sorted(maps.Keys(puts)) {
		r.report(checkerJobs, "%+v was written without the removal of its item", puts[key])
	}
}

// removeItem deletes from puts the result or the dead letter that explains deletion.
func (r *replay) removeItem(id string, deletion Event, puts map[string]Event, contenderEvents []Event) {
	removed := r.existingItems[id]
	removed.removalRevision = deletion.Revision
	delete(r.existingItems, id)
	result, isCompleted := puts[r.Names.GetResultKey(id)]
	deadLetter, isDead := puts[removed.queue+deadLetterInfix+id]
	switch {
	case isCompleted:
		delete(puts, result.Key)
		isWorkerDeletion := func(event Event) bool { return event.Key == removed.worker.Key && event.Token == 0 }
		if !removed.isClaimed() || removed.worker.State != stateGranted ||
			result.Value != strconv.FormatInt(removed.token, 10) ||
			!slices.ContainsFunc(contenderEvents, isWorkerDeletion) {
			r.report(checkerJobs, "%+v did not end an intact claim of %+v", result, *removed)
		}
		r.completionRevisions[removed.token] = deletion.Revision
		r.caseCounts[caseCompletion]++
	case isDead:
		delete(puts, deadLetter.Key)
		if removed.isClaimed() || removed.attempt != MaxAttempts || deadLetter.Value != removed.Value {
			r.report(checkerJobs, "%+v replaced %+v, expected an unclaimed item without attempts", deadLetter, *removed)
		}
		r.caseCounts[caseDeadLetter]++
	case removed.queue != r.Names.getUnprotectedQueue():
		r.report(checkerJobs, "%+v was lost at revision %d", *removed, deletion.Revision)
	}
}

// findFirstFreeItem returns an item that may be next in queue, or nil. It omits those that may await a dead letter.
func (r *replay) findFirstFreeItem(queue string) (first *item) {
	for _, candidate := range r.existingItems {
		isFree := candidate.queue == queue && !candidate.isClaimed() && candidate.attempt < MaxAttempts
		if isFree && (first == nil || compareItems(candidate, first) < 0) {
			first = candidate
		}
	}
	return first
}

// applyClaim follows the grant of worker.
func (r *replay) applyClaim(worker *member) {
	job := decodeJob(formWorker, []byte(worker.Value))
	r.jobs[worker.Token] = job
	claimed := r.existingItems[string(job.GetItem().GetId())]
	if claimed == nil || claimed.queue != worker.name || claimed.Value != string(job.Item.Value) ||
		claimed.Revision != job.ItemRevision {
		r.report(checkerClaims, "%+v has the job {%v}, which is no item of its queue", worker.Event, job)
		return
	}
	canRepeatAttempt := claimed.worker != nil && !claimed.isClaimed() && r.mayBeUnused(claimed)
	isAttemptValid := job.Attempt == claimed.attempt+1 || (job.Attempt == claimed.attempt && canRepeatAttempt)
	if claimed.isClaimed() || worker.Token <= claimed.token || !isAttemptValid || job.Attempt > MaxAttempts {
		r.report(checkerClaims, "%+v with attempt %d cannot follow the claim of %+v",
			worker.Event, job.Attempt, *claimed)
	}
	if first := r.findFirstFreeItem(worker.name); first != nil && compareItems(first, claimed) < 0 {
		r.report(checkerArrivalOrder, "%+v was claimed before %+v", claimed.Event, first.Event)
	}
	for _, other := range r.contenders[worker.name] {
		if other.State == stateWaiting && other.Token < worker.Token {
			r.report(checkerArrivalOrder, "%+v was granted before %+v", worker.Event, other.Event)
		}
	}
	if claimed.worker != nil {
		r.caseCounts[caseRepeatedClaim]++
	}
	claimed.attempt = job.Attempt
	claimed.worker = worker
	claimed.token = worker.Token
}

// isJobOf reports whether job is that of the contender with token. Both are nil, except for a granted worker.
func (r *replay) isJobOf(token int64, job *pb.Job) bool { return proto.Equal(r.jobs[token], job) }

// isQueueListingValid ignores the unprotected queue, whose counts may lag behind a large delete.
func (r *replay) isQueueListingValid(request *pb.ListQueuesRequest, listed []*pb.QueueStatus) bool {
	queue := r.Names.GetQueue()
	if !strings.HasPrefix(queue, string(request.Prefix)) {
		return true
	}
	expected := &pb.QueueStatus{Name: []byte(queue)}
	for _, existing := range r.existingItems {
		if existing.queue == queue && existing.isClaimed() {
			expected.ClaimedItems++
		} else if existing.queue == queue {
			expected.WaitingItems++
		}
	}
	for _, worker := range r.contenders[queue] {
		if worker.State == stateWaiting {
			expected.WaitingWorkers++
		}
	}
	if expected.ClaimedItems+expected.WaitingItems+expected.WaitingWorkers == 0 {
		return !slices.ContainsFunc(listed, func(status *pb.QueueStatus) bool { return string(status.Name) == queue })
	}
	return slices.ContainsFunc(listed, func(status *pb.QueueStatus) bool { return proto.Equal(status, expected) })
}

func (r *replay) checkSubmission(call *Call, request *pb.SubmitRequest, maxRevision int64) {
	response, _ := call.Response.(*pb.SubmitResponse)
	for index, submitted := range request.Items {
		added := cmp.Or(r.items[string(submitted.Id)], &item{})
		isValid := call.isEffectValid(added.Revision, maxRevision)
		if slices.Contains(response.GetDuplicateIndexes(), int32(index)) {
			isValid = added.Revision != 0 && added.Revision <= cmp.Or(call.getRevision(), maxRevision)
			r.caseCounts[caseRepeatedSubmit]++
			if added.removalRevision != 0 && added.removalRevision <= call.getRevision() {
				r.caseCounts[caseSubmitAfterRemoval]++
			}
		}
		if !isValid {
			r.report(checkerJobs, "item %d of %v was added at revision %d (0 is never)", index, call, added.Revision)
		}
	}
}

func (r *replay) checkCompletion(call *Call, request *pb.CompleteRequest, maxRevision int64) {
	revision := r.completionRevisions[request.Token]
	response, _ := call.Response.(*pb.CompleteResponse)
	mayReportWorker := response.GetContender() != nil && revision <= r.MaxVersion5Revision
	if !call.isEffectValid(revision, maxRevision) && (!mayReportWorker || !call.isEffectValid(revision+1, maxRevision)) {
		r.report(checkerJobs, "the claim of %v was completed at revision %d (0 is never)", call, revision)
	}
	if response == nil && revision != 0 {
		r.caseCounts[caseUnansweredCompletion]++
	}
	if response.GetJob() != nil && !r.isJobOf(response.Contender.GetToken(), response.Job) {
		r.report(checkerResponses, "%v returned a job that its next worker has not claimed", call)
	}
}

func (r *replay) checkQueuesAreDrained() {
	for _, id := range slices.Sorted(maps.Keys(r.existingItems)) {
		r.report(checkerJobs, "%+v is neither completed nor a dead letter at the end", *r.existingItems[id])
	}
}
