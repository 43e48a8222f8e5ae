package fsm

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// Several of these names are also the keys of other names' contenders or markers.
var (
	overlappingNames    = []string{"a", "a/", "a/1", "a/1/2", "a/-1", "a/1/waiting", "/", "/1"}
	overlappingLeaseIDs = []int64{1, 2, -1}
)

// overlapSimulation applies one random log, with transactions of several writes, to two replicas.
// It checks invariants, because lockReference models neither these names nor such transactions.
type overlapSimulation struct {
	*rand.Rand
	t *testing.T
	// slow keeps deletions pending, and restarting is often replaced by its snapshot.
	slow       *testMachine
	restarting *testMachine
	names      []string
	// drawsGroups adds shares, AcquireAll and AcquireAny.
	drawsGroups bool
}

func (s *overlapSimulation) drawName() string { return s.names[s.IntN(len(s.names))] }

func (s *overlapSimulation) drawLeaseID() int64 {
	return overlappingLeaseIDs[s.IntN(len(overlappingLeaseIDs))]
}

func (s *overlapSimulation) drawKey() []byte {
	if s.IntN(2) == 0 {
		return []byte(s.drawName())
	}
	return coord.FormatKey([]byte(s.drawName()), s.drawLeaseID())
}

func (s *overlapSimulation) drawWrite() proto.Message {
	key := s.drawKey()
	switch s.IntN(8) {
	case 0, 1:
		return &pb.DeleteRangeRequest{Key: key}
	case 2:
		return &pb.DeleteRangeRequest{Key: key, RangeEnd: append(s.drawKey(), "\x01\x01"[:s.IntN(2)]...)}
	case 3:
		return &pb.PutRequest{Key: key, IgnoreValue: s.IntN(2) == 0, IgnoreLease: s.IntN(2) == 0}
	case 4:
		return &pb.PutRequest{Key: key, Lease: s.drawLeaseID(), IgnoreValue: s.IntN(2) == 0}
	}
	leaseID := s.drawLeaseID()
	return &pb.PutRequest{Key: key, Lease: leaseID, Value: coord.FormatKey(key, leaseID)}
}

func (s *overlapSimulation) drawTransaction() *pb.TxnRequest {
	request := buildTxn(s.drawWrite(), s.drawWrite(), s.drawWrite())
	request.Success = request.Success[s.IntN(3):]
	request.Failure = buildTxn(s.drawWrite(), s.drawWrite()).Success[s.IntN(3):]
	if s.IntN(2) == 0 {
		request.Compare = []*pb.Compare{{Key: s.drawKey(), Target: pb.Compare_CREATE}}
	}
	return request
}

func (s *overlapSimulation) drawRequest() proto.Message {
	record := s.restarting.readRecord(string(s.drawKey()))
	contender := &coordinationpb.Contender{Key: record.Key, Lease: record.Lease, Token: record.CreateRevision}
	switch choice := s.IntN(24); {
	case choice < 2:
		return &pb.LeaseGrantRequest{ID: s.drawLeaseID(), TTL: 2 + s.Int64N(4)}
	case choice < 4:
		return &pb.LeaseKeepAliveRequest{ID: s.drawLeaseID()}
	case choice < 10 && s.drawsGroups:
		return s.drawAcquisition(s.drawLeaseID())
	case choice < 10:
		return buildAcquire(s.drawName(), s.drawLeaseID())
	case choice < 12:
		return buildTryLock(s.drawName(), s.drawLeaseID())
	case choice < 18 || record.Lease == 0:
		return s.drawTransaction()
	case choice < 20:
		return buildTransfer(contender, s.drawLeaseID())
	case choice < 21:
		return buildRelease(contender)
	case choice < 22:
		return buildProclaim(contender, string(s.drawKey()))
	}
	name := coord.ParseName(record.Key)
	if len(name) == 0 || s.IntN(4) == 0 {
		name = record.Key
	}
	return &coordinationpb.BreakRequest{Name: name, Token: contender.Token, Immediately: s.IntN(3) == 0, Force: true}
}

// applyToBoth returns the result of formatReason.
func (s *overlapSimulation) applyToBoth(request proto.Message) string {
	var slowResult, restartingResult Result
	s.slow.Apply(s.slow.buildCommand(request), &slowResult)
	s.restarting.Apply(s.restarting.buildCommand(request), &restartingResult)
	requireEqual(s.t, fmt.Sprint("the outcome of ", request),
		fmt.Sprintf("%v %x", slowResult.Err, slowResult.Response),
		fmt.Sprintf("%v %x", restartingResult.Err, restartingResult.Response))
	return formatReason(slowResult.Err)
}

// fillRanges makes the range deletes of request large.
func (s *overlapSimulation) fillRanges(request *pb.TxnRequest) {
	for _, operation := range request.Success {
		if deletion := operation.GetRequestDeleteRange(); bytes.Compare(deletion.GetKey(), deletion.GetRangeEnd()) < 0 {
			var puts []proto.Message
			for index := range maxChargedDeleteCount + 1 {
				puts = append(puts, &pb.PutRequest{Key: fmt.Appendf(nil, "%s\x00%d", deletion.Key, index)})
			}
			for chunk := range slices.Chunk(puts, 128) {
				s.applyToBoth(buildTxn(chunk...))
			}
		}
	}
}

func (s *overlapSimulation) runStep() {
	logTime := s.slow.GetLogTime() + time.Duration(s.IntN(60))*time.Millisecond
	s.slow.setLogTime(logTime)
	s.restarting.setLogTime(logTime)
	request := s.drawRequest()
	if transaction, isTransaction := request.(*pb.TxnRequest); isTransaction {
		var decoded wire.TxnRequest
		if decoded.Decode(marshalMessage(s.t, request)) != nil || decoded.CheckDuplicateKeys() != nil {
			return
		}
		if s.IntN(8) == 0 {
			s.fillRanges(transaction)
		}
	}
	revision := s.slow.store.GetRevision()
	s.applyToBoth(request)
	step := fmt.Sprintf("%T{%v}", request, request)
	s.checkEvents(step, revision)
	s.compareReplicas(step)
}

// compareReplicas also checks each queue, and then sometimes restarts, completes deletions and compacts.
func (s *overlapSimulation) compareReplicas(step string) {
	requireEqual(s.t, "the partial hash after "+step, s.slow.GetPartialHash(), s.restarting.GetPartialHash())
	expectedHash := s.restarting.GetHash()
	for _, name := range s.names {
		s.checkQueue(step, []byte(name))
	}
	if s.IntN(10) == 0 {
		s.restarting = s.restarting.restoreCopy()
	}
	if s.IntN(40) == 0 {
		requireEqual(s.t, "the hash after "+step, s.slow.GetHash(), expectedHash)
		compaction := s.slow.buildCommand(&pb.CompactionRequest{Revision: s.slow.store.GetRevision()})
		s.slow.Apply(compaction, nil)
		s.restarting.Apply(compaction, nil)
	}
}

// checkEvents requires that no revision after previousRevision has two events of one key.
func (s *overlapSimulation) checkEvents(step string, previousRevision int64) {
	store := s.restarting.store
	isListed := map[string]bool{}
	includeDeletion := func(_, _ []byte) bool { return true }
	err := store.ReadHistory(previousRevision+1, store.GetRevision(), includeDeletion, func(event *kv.Event) bool {
		description := fmt.Sprintf("key %q at revision %d", event.Key, event.ModRevision)
		requireEqual(s.t, "a second event of "+description+" after "+step, isListed[description], false)
		isListed[description] = true
		return true
	})
	requireEqual(s.t, "the error of the history", err, nil)
}

func (s *overlapSimulation) checkQueue(step string, name []byte) {
	request := &coordinationpb.ListContendersRequest{Name: name}
	contenders := s.restarting.listContenders(request)
	queue := formatContenders(contenders)
	s.slow.requireQueue(string(name), queue)
	requireEqual(s.t, "the due waiter in "+queue+" after "+step, s.restarting.findDueWaiter(name), nil)
	var weight int64
	for index, contender := range contenders {
		weight += contender.Share.GetWeight()
		isHolder := contender.State != coordinationpb.ContenderState_CONTENDER_STATE_WAITING
		if contender.Form != coord.FormCoordination || !isHolder {
			continue
		}
		s.checkGroup(step, contender)
		if contender.Share == nil {
			requireEqual(s.t, "the holder's index in "+queue+" after "+step, index, 0)
			continue
		}
		isExclusive := func(earlier *coordinationpb.Contender) bool {
			return earlier.Share == nil && earlier.Form != coord.FormTryLock
		}
		isFitting := weight <= cmp.Or(contender.Share.Capacity, weight) &&
			!slices.ContainsFunc(contenders[:index], isExclusive)
		requireEqual(s.t, "whether the holders fit in "+queue+" after "+step, isFitting, true)
	}
}

// checkGroup requires that the group of holder is complete and has no waiter, unless a sweep is pending.
func (s *overlapSimulation) checkGroup(step string, holder *coordinationpb.Contender) {
	contender, _ := s.restarting.findContender(holder.Key)
	members, isComplete := s.restarting.listMembers(contender)
	description := fmt.Sprintf("the group of %s after %s", holder.Key, step)
	requireEqual(s.t, "whether a sweep is due for "+description, isComplete || s.restarting.hasLockBacklog(), true)
	for _, member := range members {
		requireEqual(s.t, "the state in "+description, member.State, contender.State)
	}
}

func TestLocksKeepInvariantsUnderOverlappingNamesAndWrites(t *testing.T) {
	for seed := range uint64(len(overlappingNames)) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newOverlapSimulation(t, seed, overlappingNames[:1+seed])
			for range 1000 {
				s.runStep()
			}
		})
	}
}
