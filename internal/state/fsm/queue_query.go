package fsm

import (
	"cmp"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
)

// maxPageQueues limits a page of ListQueues, and the names that it visits between two commands.
const maxPageQueues = 1000

var errBadQueueLimit = status.Error(codes.InvalidArgument, "quorate: the limit of ListQueues is negative")

// queueCounters counts the events that this process has applied without replaying them. It is not part of the state.
type queueCounters struct {
	completedCount  atomic.Uint64
	returnedCount   atomic.Uint64
	deadLetterCount atomic.Uint64
}

func (m *Machine) countQueueEvent(counter *atomic.Uint64) {
	if !m.IsReplaying {
		counter.Add(1)
	}
}

// QueueCounts describes all work queues. The counts of events are those that this process has applied.
type QueueCounts struct {
	workqueue.Status
	CompletedCount  uint64
	ReturnedCount   uint64
	DeadLetterCount uint64
}

// GetQueueCounts may be called on any goroutine.
func (m *Machine) GetQueueCounts() QueueCounts {
	return QueueCounts{
		Status:          m.queues.GetTotalStatus(),
		CompletedCount:  m.queueCounters.completedCount.Load(),
		ReturnedCount:   m.queueCounters.returnedCount.Load(),
		DeadLetterCount: m.queueCounters.deadLetterCount.Load(),
	}
}

// queuePage collects one page of ListQueues.
type queuePage struct {
	request  *coordinationpb.ListQueuesRequest
	response coordinationpb.ListQueuesResponse
	revision int64
	// nextName is the lowest name that has not been visited.
	nextName   string
	isComplete bool
}

// ReadQueues returns an encoded ListQueuesResponse. It may wait for the command that is being applied.
func (q *Query) ReadQueues(options *QueryOptions, request *coordinationpb.ListQueuesRequest) ([]byte, error) {
	e := &q.executor
	switch {
	case e.machine.GetVersion() < VersionCoordination:
		return e.finishRead(ErrUpgradeNotFinalized)
	case request.Limit < 0:
		return e.finishRead(errBadQueueLimit)
	}
	if err := e.beginRead(options); err != nil {
		return e.finishRead(err)
	}
	if !e.isSecondPass() {
		page := &queuePage{request: request, nextName: max(string(request.Prefix), string(request.AfterName)+"\x00")}
		for !page.isComplete && e.err == nil {
			var visitedCount int
			e.machine.readLeaseTable(func() { visitedCount = e.extendQueuePage(page) })
			e.chargeCost(Cost(visitedCount))
		}
		q.leases = leaseReading{queues: page}
	}
	page := q.leases.queues
	e.appendHeader(page.revision)
	if e.reserveResponse(proto.Size(&page.response)) {
		e.appendMessageFields(&page.response)
	}
	return e.finishRead(nil)
}

// extendQueuePage runs on a reader's goroutine, with leaseMutex.
func (e *executor) extendQueuePage(page *queuePage) (visitedCount int) {
	limit := min(cmp.Or(page.request.Limit, maxPageQueues), maxPageQueues)
	prefix := string(page.request.Prefix)
	page.revision = e.machine.store.GetRevision()
	page.isComplete = true
	e.machine.queues.VisitQueues(page.nextName, func(name string, status workqueue.Status) bool {
		switch {
		case !strings.HasPrefix(name, prefix):
			return false
		case visitedCount > maxPageQueues:
			page.nextName = name
			page.isComplete = false
			return false
		case status == workqueue.Status{} || !e.access.CanRead(coord.GetQueueRange([]byte(name))):
		case int64(len(page.response.Queues)) == limit:
			page.response.HasMore = true
			return false
		default:
			page.response.Queues = append(page.response.Queues, &coordinationpb.QueueStatus{
				Name:           []byte(name),
				WaitingItems:   status.WaitingItemCount,
				ClaimedItems:   status.ClaimedItemCount,
				WaitingWorkers: status.WaitingWorkerCount,
			})
		}
		visitedCount++
		return true
	})
	return visitedCount
}
