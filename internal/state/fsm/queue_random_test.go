package fsm

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

// The bounds of a range can separate these names, and the workers of one from its items.
var (
	randomQueueNames  = []string{"q", "q-", "q/n"}
	randomQueueBounds = []string{"a", "q-/items/", "q/", "q/3", "q/items/", "q/items/4", "q/items0", "q/n/i", "q0"}
)

const queueLeaseCount = 6

var queueSeedCount = flag.Int("queue-seeds", 10, "the number of logs of TestRandomQueueLogsMatchTheReference")

// queueSimulation applies one random log to a replicaPair and a queueReference.
type queueSimulation struct {
	*rand.Rand
	*replicaPair
	reference *queueReference
	// earlierRequests holds requests that arrive again, or for the first time, after later ones.
	earlierRequests []proto.Message
	valueBytes      int
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (s *queueSimulation) drawName() string { return randomQueueNames[max(s.IntN(5)-2, 0)] }

func (s *queueSimulation) drawLeaseID() int64 { return 1 + s.Int64N(queueLeaseCount) }

func (s *queueSimulation) drawItemKey() string { return fmt.Sprint(s.drawName(), "/items/", s.IntN(8)) }

func (s *queueSimulation) getEpoch(leaseID int64) uint64 {
	if target := s.slow.leases.Find(leaseID); target != nil {
		return s.slow.leases.GetLockState(target).Epoch
	}
	return 0
}

func (s *queueSimulation) drawSubmit() proto.Message {
	request := &coordinationpb.SubmitRequest{Name: []byte(s.drawName()), MaxAttempts: 1 + s.Int32N(3)}
	for range 1 + s.IntN(3) {
		value := append(make([]byte, s.valueBytes), byte(s.Uint32()))
		id := fmt.Append(nil, s.IntN(8))
		request.Items = append(request.Items, &coordinationpb.Item{Id: id, Value: value, Priority: s.Int32N(3) - 1})
	}
	if s.IntN(2) == 0 {
		request.SinceRevision = s.slow.store.GetRevision()
		request.DeadLetterPrefix = []byte("dead/")
	}
	return request
}

// drawWorkerRequest returns nil without a worker.
func (s *queueSimulation) drawWorkerRequest() proto.Message {
	if len(s.reference.workers) == 0 {
		return nil
	}
	key := drawElement(s.Rand, slices.Sorted(maps.Keys(s.reference.workers)))
	worker := s.reference.workers[key]
	contender := &coordinationpb.Contender{Key: []byte(key), Lease: worker.lease, Token: worker.token}
	epoch := s.getEpoch(worker.lease) + uint64(s.IntN(8)/7)
	switch choice := s.IntN(20); {
	case choice < 11:
		request := buildComplete(contender, 1)
		if worker.item != nil {
			request.ItemRevision = worker.item.modRevision
		}
		request.Epoch = epoch
		request.ClaimNext = s.IntN(2) == 0
		request.Operations = []*coordinationpb.Operation{buildPutOperation("result")}
		return request
	case choice < 17:
		request := buildRelease(contender)
		request.Epoch = epoch
		request.IsUnused = s.IntN(3) == 0
		return request
	case choice < 18:
		request := buildBreak(contender)
		request.Immediately = s.IntN(2) == 0
		return request
	case choice < 19:
		request := buildTransfer(contender, s.drawLeaseID())
		request.Epoch = epoch
		return request
	}
	return buildDelete(key, "")
}

// drawRequest may return nil.
func (s *queueSimulation) drawRequest() proto.Message {
	switch choice := s.IntN(100); {
	case choice < 14:
		return s.drawSubmit()
	case choice < 34:
		request := buildClaim(s.drawName(), s.drawLeaseID())
		request.Epoch = s.getEpoch(request.Lease)
		request.OnlyIfFree = s.IntN(8) == 0
		return request
	case choice < 64:
		return s.drawWorkerRequest()
	case choice < 76 && len(s.earlierRequests) > 0:
		return drawElement(s.Rand, s.earlierRequests[max(len(s.earlierRequests)-20, 0):])
	case choice < 79:
		return buildPut(s.drawItemKey(), int64(s.IntN(4)/3)*s.drawLeaseID())
	case choice < 81:
		return buildDelete(s.drawItemKey(), "")
	case choice < 84:
		bounds := []string{drawElement(s.Rand, randomQueueBounds), drawElement(s.Rand, randomQueueBounds)}
		return buildDelete(slices.Min(bounds), slices.Max(bounds))
	case choice < 86:
		return &pb.LeaseRevokeRequest{ID: s.drawLeaseID()}
	case choice < 87:
		return &pb.CompactionRequest{Revision: max(s.slow.store.GetRevision()-10, 1)}
	case choice < 91:
		return &pb.LeaseKeepAliveRequest{ID: s.drawLeaseID()}
	}
	return &pb.LeaseGrantRequest{ID: s.drawLeaseID(), TTL: lockTestTTLSeconds}
}

// fillRange makes the deletion of a range that starts with key a large one.
func (s *queueSimulation) fillRange(key []byte) {
	for _, m := range []*testMachine{s.slow, s.restarting} {
		transaction := m.store.Begin()
		for index := range maxChargedDeleteCount + 1 {
			transaction.Put(fmt.Appendf(nil, "%s\x00%d", key, index), nil, 0)
		}
		transaction.Commit()
	}
}

// followEvents runs step, and passes its events to the reference.
func (s *queueSimulation) followEvents(step func()) {
	r := s.reference
	revision := s.slow.store.GetRevision()
	leasesByKey := map[string]int64{}
	for key := range r.items {
		leasesByKey[key] = s.slow.readRecord(key).Lease
	}
	r.submitted = map[string]*referenceItem{}
	r.putKey = ""
	r.unusedWorker = nil
	r.mayDelete = func(key string) bool { return leasesByKey[key] != 0 && s.slow.leases.Find(leasesByKey[key]) == nil }
	step()
	r.mayLag = r.mayLag || s.slow.queues.IsSweeping()
	err := s.slow.store.ReadHistory(revision+1, s.slow.store.GetRevision(), func(_, _ []byte) bool { return true },
		r.applyEvent)
	r.requireTrue(err == nil && len(r.submitted) == 0, "%d submitted items have no event: %v", len(r.submitted), err)
	r.mayLag = s.slow.queues.IsSweeping()
	if r.mayLag || !s.slow.locks.Backlog.IsEmpty() {
		r.eventCounts[map[bool]string{true: "sweep", false: "backlog"}[r.mayLag]]++
		return
	}
	s.slow.requireQueues(r.describeIdleQueues(randomQueueNames))
}

func (s *queueSimulation) applySubmit(request *coordinationpb.SubmitRequest) {
	r := s.reference
	expected := r.planSubmission(request)
	hasPlainKey := slices.ContainsFunc(request.Items, func(item *coordinationpb.Item) bool {
		key := fmt.Sprintf("%s/items/%s", request.Name, item.Id)
		return r.items[key] == nil && s.slow.readRecord(key).Version != 0
	})
	result := s.applyRequest(request)
	if result.Err != nil {
		r.requireTrue(hasPlainKey || errors.Is(result.Err, rpctypes.ErrGRPCCompacted), "Submit failed: %v", result.Err)
		clear(r.submitted)
		return
	}
	actual := decodeResponse[coordinationpb.SubmitResponse](r.t, result.Response).DuplicateIndexes
	r.requireTrue(!hasPlainKey && slices.Equal(actual, expected),
		"the duplicates are %v, expected %v", actual, expected)
}

func (s *queueSimulation) applyComplete(request *coordinationpb.CompleteRequest) {
	r := s.reference
	isExpected := r.canComplete(request) && request.Epoch >= s.getEpoch(request.Lease) &&
		isRenewable(s.slow.leases.Find(request.Lease))
	resultVersion := s.slow.readRecord("result").Version
	result := s.applyRequest(request)
	r.requireTrue((result.Err == nil) == isExpected, "the error of %v is %v", request, result.Err)
	r.requireTrue((s.slow.readRecord("result").Version > resultVersion) == isExpected,
		"the operation's outcome differs")
	if !isExpected {
		r.eventCounts["refused completion"]++
		return
	}
	r.eventCounts["completion"]++
	worker := r.workers[string(request.Key)]
	itemKey := worker.name + "/items/" + worker.item.id
	r.requireTrue(s.slow.readRecord(itemKey).Version == 0, "the completed item %q still exists", itemKey)
	r.mayDelete = func(key string) bool { return key == itemKey }
}

func (s *queueSimulation) applyAndPredict(request proto.Message) {
	r := s.reference
	switch request := request.(type) {
	case *coordinationpb.SubmitRequest:
		s.applySubmit(request)
		return
	case *coordinationpb.CompleteRequest:
		s.applyComplete(request)
		return
	case *coordinationpb.ReleaseRequest:
		if request.IsUnused {
			r.unusedWorker = r.workers[string(request.Key)]
		}
	case *pb.PutRequest:
		r.putKey = string(request.Key)
	case *pb.DeleteRangeRequest:
		r.mayDelete = func(key string) bool { return kv.IsKeyInRange([]byte(key), request.Key, request.RangeEnd) }
	}
	s.applyRequest(request)
}

func (s *queueSimulation) runStep() {
	request := s.drawRequest()
	if deletion, isDeletion := request.(*pb.DeleteRangeRequest); isDeletion && s.IntN(2) == 0 &&
		string(deletion.RangeEnd) > string(deletion.Key) {
		s.fillRange(deletion.Key)
	}
	if request != nil {
		s.earlierRequests = append(s.earlierRequests, request)
	}
	// The other requests are lost or late.
	if request != nil && s.IntN(10) != 0 {
		s.followEvents(func() { s.applyAndPredict(request) })
	}
	if s.IntN(6) == 0 {
		logTime := s.slow.GetLogTime() + drawElement(s.Rand, []time.Duration{time.Millisecond, time.Second})
		s.followEvents(func() {
			s.slow.setLogTime(logTime)
			s.restarting.setLogTime(logTime)
		})
	}
	s.disturbReplicas(s.Rand)
}

func TestRandomQueueLogsMatchTheReference(t *testing.T) {
	eventCounts := map[string]int{}
	for seed := range uint64(*queueSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := &queueSimulation{Rand: rand.New(rand.NewPCG(seed, 0)), replicaPair: newReplicaPair(t)}
			s.reference = &queueReference{
				t: t, items: map[string]*referenceItem{}, workers: map[string]*referenceWorker{},
				deleteRevisions: map[string]int64{}, eventCounts: eventCounts,
			}
			stepCount := 2000
			if seed%8 == 0 {
				// Each grant then uses up the cost of a step, so that further ones wait in the backlog.
				s.valueBytes = int(grantStepCost * copiedBytesPerCost)
				stepCount = 600
			}
			for range stepCount {
				s.runStep()
			}
		})
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"grant", "completion", "refused completion", "return", "dead letter", "overwritten claim", "sweep", "backlog",
	} {
		requireEqual(t, fmt.Sprintf("whether the logs have a %s", event), eventCounts[event] > 0, true)
	}
}
