package fsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

const randomLeaseCount = 4

// Some of these names are prefixes of others, so that the bounds of a range separate a name from its contenders.
var randomLockNames = []string{"a", "a-", "a/n", "b"}

// lockSimulation applies one random log to a reference, and to replicas that differ in when they complete deletions.
type lockSimulation struct {
	*rand.Rand
	t *testing.T
	// slow keeps deletions pending, and restarting is often replaced by its snapshot.
	slow       *testMachine
	restarting *testMachine
	// reference is nil if values are so large that grants wait in the backlog.
	reference *lockReference
	// lossRevisions holds the loss revision of each lease after the previous step.
	lossRevisions map[int64]int64
	// eventCounts shows that the log reaches each case.
	eventCounts map[string]int
}

func (s *lockSimulation) drawName() string { return randomLockNames[s.IntN(len(randomLockNames))] }

func (s *lockSimulation) drawLeaseID() int64 { return 1 + s.Int64N(randomLeaseCount) }

func (s *lockSimulation) drawKey() string {
	if s.IntN(3) == 0 {
		return s.drawName()
	}
	return fmt.Sprint(s.drawName(), "/", s.drawLeaseID())
}

func (s *lockSimulation) drawEpoch(leaseID int64) uint64 {
	var epoch uint64
	if target := s.slow.leases.Find(leaseID); target != nil {
		epoch = s.slow.leases.GetLockState(target).Epoch
	}
	return []uint64{max(epoch, 1) - 1, epoch + 1, epoch}[min(s.IntN(10), 2)]
}

// drawContender returns a key, mostly with its own lease and token.
func (s *lockSimulation) drawContender() (key string, leaseID, token int64) {
	key = s.drawKey()
	for attempt := 0; attempt < 4 && s.slow.readRecord(key).Version == 0; attempt++ {
		key = s.drawKey()
	}
	record := s.slow.readRecord(key)
	if record.Lease == 0 || s.IntN(10) == 0 {
		record.Lease = s.drawLeaseID()
	}
	if record.Version == 0 || s.IntN(10) == 0 {
		record.CreateRevision = 1
	}
	return key, record.Lease, record.CreateRevision
}

// drawRequest returns a request, and the function that applies it to the reference.
func (s *lockSimulation) drawRequest() (proto.Message, func(*lockReference) string) {
	key, leaseID, token := s.drawContender()
	contender := &coordinationpb.Contender{Key: []byte(key), Lease: leaseID, Token: token}
	isCurrent := token != 1
	switch choice := s.IntN(40); {
	case choice < 12:
		request := buildAcquire(s.drawName(), s.drawLeaseID())
		if s.reference == nil && s.restarting.findFirstContender(request.Name) == nil {
			// The end of one lease then frees several locks.
			request.Lease = 1
		}
		request.Epoch = s.drawEpoch(request.Lease)
		request.OnlyIfFree = s.IntN(8) == 0
		request.ChecksLossRevision = s.IntN(8) != 0
		if s.reference == nil {
			request.Value = make([]byte, grantStepCost*copiedBytesPerCost)
		}
		return request, func(r *lockReference) string { return r.acquireLock(request) }
	case choice < 17:
		request := buildRelease(contender)
		request.Epoch = s.drawEpoch(leaseID)
		return request, func(r *lockReference) string { return r.releaseLock(request, isCurrent) }
	case choice < 19:
		request := buildTransfer(contender, s.drawLeaseID())
		request.Epoch = s.drawEpoch(leaseID)
		return request, func(r *lockReference) string { return r.transferLock(request, isCurrent) }
	case choice < 22:
		name := strings.TrimRight(key, "/0123456789")
		request := &coordinationpb.BreakRequest{
			Name: []byte(name), Token: token, Immediately: s.IntN(5) == 0, Force: s.IntN(5) == 0,
		}
		if !isCurrent {
			key = ""
		}
		return request, func(r *lockReference) string { return r.breakLock(request, key) }
	case choice < 32:
		return s.drawKeyRequest()
	}
	return s.drawLeaseRequest()
}

func (s *lockSimulation) drawKeyRequest() (proto.Message, func(*lockReference) string) {
	put := buildPut(s.drawKey(), s.Int64N(randomLeaseCount+1))
	if s.IntN(3) == 0 {
		put.Value = fmt.Appendf(nil, "%s/%x", put.Key, put.Lease)
	}
	switch choice := s.IntN(10); {
	case choice < 3:
		return put, func(r *lockReference) string { return r.putKey(string(put.Key), string(put.Value), put.Lease) }
	case choice < 7:
		request := buildTryLock(string(put.Key), put.Lease)
		request.Success = buildTxn(put).Success
		return request, func(r *lockReference) string { return r.tryLock(put) }
	}
	request := &pb.DeleteRangeRequest{Key: put.Key}
	if s.IntN(3) != 0 {
		request.RangeEnd = []byte(s.drawKey() + []string{"", "/", "0"}[s.IntN(3)])
		s.fillRange(request)
	}
	return request, func(r *lockReference) string {
		r.deleteKeys(func(key string, _ *referenceKey) bool {
			return kv.IsKeyInRange([]byte(key), request.Key, request.RangeEnd)
		})
		return ""
	}
}

// fillRange makes some deletions large, with keys that the reference omits.
func (s *lockSimulation) fillRange(request *pb.DeleteRangeRequest) {
	if bytes.Compare(request.Key, request.RangeEnd) >= 0 || s.IntN(2) == 0 {
		return
	}
	var puts []proto.Message
	for index := range maxChargedDeleteCount + 1 {
		puts = append(puts, &pb.PutRequest{Key: fmt.Appendf(nil, "%s\x00%d", request.Key, index)})
	}
	for chunk := range slices.Chunk(puts, wire.MaxTxnOperations) {
		s.slow.applyRequest(buildTxn(chunk...))
		s.restarting.applyRequest(buildTxn(chunk...))
	}
}

func (s *lockSimulation) drawLeaseRequest() (proto.Message, func(*lockReference) string) {
	leaseID := s.drawLeaseID()
	switch {
	case s.slow.leases.Find(leaseID) == nil:
		request := &pb.LeaseGrantRequest{ID: leaseID, TTL: 2 + s.Int64N(4)}
		return request, func(r *lockReference) string {
			ttl := time.Duration(request.TTL) * time.Second
			r.leases[leaseID] = &referenceLease{ttl: ttl, deadline: r.logTime + ttl}
			return ""
		}
	case s.IntN(12) == 0 || (s.reference == nil && s.IntN(4) == 0):
		return &pb.LeaseRevokeRequest{ID: leaseID}, func(r *lockReference) string { return r.revokeLease(leaseID) }
	}
	return &pb.LeaseKeepAliveRequest{ID: leaseID}, func(r *lockReference) string {
		if target := r.leases[leaseID]; !target.isUnrenewable {
			target.deadline = r.logTime + target.ttl
		}
		return ""
	}
}

func formatReason(err error) string {
	if failure := coordinationpb.GetFailure(err); failure != nil {
		return failure.Reason.String()
	}
	return strings.TrimPrefix(status.Code(err).String(), "OK")
}

func (s *lockSimulation) advanceTime() {
	logTime := s.slow.GetLogTime() + []time.Duration{0, 0, 0, time.Millisecond, 200 * time.Millisecond}[s.IntN(5)]
	revision := s.slow.store.GetRevision()
	s.slow.setLogTime(logTime)
	s.restarting.setLogTime(logTime)
	if s.reference != nil {
		s.reference.setLogTime(logTime)
	}
	s.compareStates("the entry", revision)
}

func (s *lockSimulation) applyRandomRequest() {
	request, applyToReference := s.drawRequest()
	revision := s.slow.store.GetRevision()
	var slowResult, restartingResult Result
	s.slow.Apply(s.slow.prepareCommand(request), &slowResult)
	s.restarting.Apply(s.restarting.buildCommand(request), &restartingResult)
	if acquire, isAcquire := request.(*coordinationpb.AcquireRequest); isAcquire {
		acquire.Value = acquire.Value[:len("owner")]
	}
	description := fmt.Sprintf("%T{%v}", request, request)
	reason := formatReason(slowResult.Err)
	s.eventCounts[reason]++
	requireEqual(s.t, "the error of "+description, formatReason(restartingResult.Err), reason)
	requireEqual(s.t, "the response to "+description, string(restartingResult.Response), string(slowResult.Response))
	if s.reference != nil {
		requireEqual(s.t, "the error of "+description, reason, applyToReference(s.reference))
		s.reference.grantWaiters()
	}
	s.compareStates(description, revision)
}

// compareStates follows a step that started at previousRevision.
func (s *lockSimulation) compareStates(step string, previousRevision int64) {
	requireEqual(s.t, "the partial hash after "+step, s.slow.GetPartialHash(), s.restarting.GetPartialHash())
	requireEqual(s.t, "the revision after "+step, s.slow.store.GetRevision(), s.restarting.store.GetRevision())
	for contender := range s.slow.locks.VisitAll {
		if s.slow.isDeleted(contender) {
			s.eventCounts["hidden contender"]++
		}
	}
	if !s.slow.locks.Backlog.IsEmpty() {
		s.eventCounts["backlog"]++
	}
	for _, name := range randomLockNames {
		request := &coordinationpb.ListContendersRequest{Name: []byte(name), Limit: s.Int64N(3), OmitValues: true}
		queue := formatContenders(s.slow.listContenders(request))
		s.restarting.requireQueue(name, queue)
		s.eventCounts["mark"] += strings.Count(queue, "broken")
		if s.reference != nil {
			requireEqual(s.t, "the queue after "+step, queue, s.reference.formatQueue(name))
		} else if s.restarting.locks.Backlog.IsEmpty() {
			requireEqual(s.t, "the due waiter after "+step, s.restarting.findDueWaiter([]byte(name)), nil)
		}
	}
	if s.reference != nil {
		s.compareKeys(step)
		s.compareLossRevisions(step, previousRevision)
	}
}

func (s *lockSimulation) compareKeys(step string) {
	requireEqual(s.t, "the key count after "+step, s.slow.store.Begin().Count([]byte{0}, []byte{0}),
		int64(len(s.reference.keys)))
	for key, expected := range s.reference.keys {
		record := s.slow.readRecord(key)
		requireEqual(s.t, "key "+key+" after "+step,
			fmt.Sprint(string(record.Value), record.Lease, record.ContenderState),
			fmt.Sprint(expected.value, expected.leaseID, expected.state))
	}
}

// compareLossRevisions checks that a lease's loss revision changes exactly if the reference took a contender from it.
func (s *lockSimulation) compareLossRevisions(step string, previousRevision int64) {
	for leaseID := int64(1); leaseID <= randomLeaseCount; leaseID++ {
		var revision int64
		if target := s.slow.leases.Find(leaseID); target != nil {
			revision = s.slow.getLossRevision(target)
		}
		if revision != 0 && s.lossRevisions[leaseID] != 0 {
			isLost := s.reference.lostLeaseIDs[leaseID]
			requireEqual(s.t, fmt.Sprintf("the loss of lease %d by %s", leaseID, step), revision > previousRevision,
				isLost)
		}
		s.lossRevisions[leaseID] = revision
	}
	clear(s.reference.lostLeaseIDs)
}

func (s *lockSimulation) runMaintenance() {
	if s.IntN(20) == 0 {
		s.restarting = s.restarting.restoreCopy()
	}
	if s.IntN(4) == 0 {
		s.slow.ReclaimMemory()
	}
	expectedHash := s.restarting.GetHash()
	if s.IntN(40) != 0 {
		return
	}
	requireEqual(s.t, "the hash", s.slow.GetHash(), expectedHash)
	requireEqual(s.t, "the number of holders", s.slow.GetLockCounts().HolderCount,
		s.restarting.GetLockCounts().HolderCount)
	requireEqual(s.t, "the number of waiters", s.slow.GetLockCounts().WaiterCount,
		s.restarting.GetLockCounts().WaiterCount)
	compaction := s.slow.buildCommand(&pb.CompactionRequest{Revision: s.slow.store.GetRevision()})
	s.slow.Apply(compaction, nil)
	s.restarting.Apply(compaction, nil)
}

func simulateLocks(t *testing.T, seed uint64, usesReference bool) (eventCounts map[string]int) {
	const stepCount = 2500
	s := lockSimulation{
		Rand:          rand.New(rand.NewPCG(seed, 0)),
		t:             t,
		slow:          &testMachine{Machine: NewWithStore(mvcc.NewForSimulation()), t: t},
		restarting:    newNewestMachine(t),
		lossRevisions: map[int64]int64{},
		eventCounts:   map[string]int{},
	}
	s.slow.RaiseVersion(NewestVersion)
	if usesReference {
		s.reference = &lockReference{
			keys: map[string]*referenceKey{}, leases: map[int64]*referenceLease{}, lostLeaseIDs: map[int64]bool{},
		}
	}
	for range stepCount {
		s.advanceTime()
		s.applyRandomRequest()
		s.runMaintenance()
	}
	return s.eventCounts
}

func TestLocksAgreeWithReferenceAndAmongReplicas(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			usesReference := seed%6 != 0
			expectedEvents := []string{"hidden contender", "mark", "REASON_LOCK_IN_USE", "REASON_STALE_EPOCH"}
			if !usesReference {
				expectedEvents = append(expectedEvents, "backlog")
			}
			eventCounts := simulateLocks(t, seed, usesReference)
			t.Log(eventCounts)
			for _, event := range expectedEvents {
				if eventCounts[event] == 0 {
					t.Errorf("the log has no %s, expected some", event)
				}
			}
		})
	}
}
