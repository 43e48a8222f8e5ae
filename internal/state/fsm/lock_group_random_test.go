package fsm

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
)

// groupSimulation compares the replicas of an overlapSimulation with a groupReference.
type groupSimulation struct {
	overlapSimulation
	reference groupReference
	// Every acquisition takes a new lease. The first digit of the IDs cycles, so that a range splits a queue anywhere.
	leaseCount  int
	eventCounts map[string]int
}

func newOverlapSimulation(t *testing.T, seed uint64, names []string) overlapSimulation {
	s := overlapSimulation{
		Rand:       rand.New(rand.NewPCG(seed, 0)),
		t:          t,
		slow:       &testMachine{Machine: NewWithStore(mvcc.NewForSimulation()), t: t},
		restarting: newNewestMachine(t),
		names:      names,
	}
	s.slow.RaiseVersion(NewestVersion)
	return s
}

// drawShare mostly returns a share of a semaphore.
func (s *overlapSimulation) drawShare() *coordinationpb.Share {
	switch s.IntN(8) {
	case 0, 1:
		return nil
	case 2:
		return new(coordinationpb.Share)
	}
	return &coordinationpb.Share{Capacity: 4, Weight: s.Int64N(4)}
}

// drawNames returns up to three distinct names, which are sorted.
func (s *overlapSimulation) drawNames() []string {
	names := []string{s.drawName(), s.drawName(), s.drawName()}
	slices.Sort(names)
	return slices.Compact(names)
}

// drawAcquisition returns a request of Acquire, AcquireAll or AcquireAny.
func (s *overlapSimulation) drawAcquisition(leaseID int64) proto.Message {
	isOnlyIfFree := s.IntN(8) == 0
	switch s.IntN(4) {
	case 0:
		request := buildAcquireAll(leaseID, s.drawNames()...)
		for _, resource := range request.Resources {
			resource.Share = s.drawShare()
		}
		request.OnlyIfFree = isOnlyIfFree
		return request
	case 1:
		request := buildAcquireAny(leaseID, s.drawNames()...)
		request.OnlyIfFree = isOnlyIfFree
		return request
	}
	request := buildAcquire(s.drawName(), leaseID)
	request.Share = s.drawShare()
	request.OnlyIfFree = isOnlyIfFree
	return request
}

func (s *groupSimulation) grantLease() int64 {
	s.leaseCount++
	leaseID := int64(s.leaseCount%15+1)<<16 + int64(s.leaseCount)
	s.applyToBoth(&pb.LeaseGrantRequest{ID: leaseID, TTL: 3600})
	return leaseID
}

func (s *groupSimulation) applyAcquisition() {
	leaseID := s.grantLease()
	request := s.drawAcquisition(leaseID)
	var expectedReason string
	switch request := request.(type) {
	case *coordinationpb.AcquireRequest:
		added := newReferenceContender(string(request.Name), leaseID, request.Share)
		expectedReason = s.reference.addContenders([]*referenceContender{added}, request.OnlyIfFree)
	case *coordinationpb.AcquireAllRequest:
		var members []*referenceContender
		for _, resource := range request.Resources {
			members = append(members, newReferenceContender(string(resource.Name), leaseID, resource.Share))
		}
		expectedReason = s.reference.addContenders(members, request.OnlyIfFree)
	case *coordinationpb.AcquireAnyRequest:
		waiter := newReferenceContender(string(coord.NewNameSet(slices.Clone(request.Names)).QueueName), leaseID, nil)
		for _, name := range request.Names {
			waiter.setNames = append(waiter.setNames, string(name))
		}
		if !request.OnlyIfFree || len(s.reference.listUnusedNames(waiter)) > 0 {
			s.reference.contenders = append(s.reference.contenders, waiter)
		}
	}
	requireEqual(s.t, fmt.Sprint("the error of ", request), s.applyToBoth(request), expectedReason)
	s.eventCounts[expectedReason]++
}

func (s *groupSimulation) applyLargeDeletion() {
	drawBound := func() string { return s.drawName() + []string{"", "/", "/4", "/9", "/any-8", "0"}[s.IntN(6)] }
	request := buildDelete(drawBound(), drawBound())
	if s.IntN(4) != 0 {
		s.fillRanges(buildTxn(request))
	}
	s.applyToBoth(request)
	s.reference.deleteContenders(func(c *referenceContender) bool {
		return kv.IsKeyInRange([]byte(c.key), request.Key, request.RangeEnd)
	})
}

// changeContender transfers, marks or ends target.
func (s *groupSimulation) changeContender(target *referenceContender) {
	token := s.slow.readRecord(target.key).CreateRevision
	contender := &coordinationpb.Contender{Key: []byte(target.key), Lease: target.leaseID, Token: token}
	switch choice := s.IntN(8); {
	case choice == 0 && target.state != kv.ContenderBroken && target.state != 0:
		leaseID := s.grantLease()
		s.applyToBoth(buildTransfer(contender, leaseID))
		for _, member := range s.reference.listGroup(target) {
			member.leaseID = leaseID
		}
		return
	case choice == 1 && target.state == kv.ContenderGranted:
		s.applyToBoth(buildBreak(contender))
		for _, member := range s.reference.listGroup(target) {
			member.state = kv.ContenderBroken
		}
		return
	case choice == 2:
		s.applyToBoth(&pb.LeaseRevokeRequest{ID: target.leaseID})
	case choice == 3:
		s.applyToBoth(buildDelete(target.key, ""))
	default:
		s.applyToBoth(buildRelease(contender))
	}
	s.reference.deleteContenders(func(c *referenceContender) bool { return c == target })
}

// copyNameGrants checks the grants to waiters of AcquireAny in their order, and that no further one is due.
func (s *groupSimulation) copyNameGrants() {
	waiters := s.reference.selectContenders(func(c *referenceContender) bool {
		return c.setNames != nil && c.state == kv.ContenderWaiting
	})
	slices.SortFunc(waiters, func(left, right *referenceContender) int {
		return cmp.Compare(s.slow.readRecord(left.key).ModRevision, s.slow.readRecord(right.key).ModRevision)
	})
	for _, waiter := range waiters {
		if record := s.slow.readRecord(waiter.key); record.ContenderState == kv.ContenderGranted {
			requireEqual(s.t, fmt.Sprintf("whether %s may get %s", waiter.key, record.Value),
				s.reference.grantName(waiter, string(record.Value)), true)
			s.eventCounts[fmt.Sprint("name granted after a wait: ", record.Version > 1)]++
		}
	}
	for _, waiter := range waiters {
		if waiter.state == kv.ContenderWaiting {
			requireEqual(s.t, "the unused names of "+waiter.key, len(s.reference.listUnusedNames(waiter)), 0)
		}
	}
}

func (s *groupSimulation) compareWithReference() {
	s.reference.grantWaiters()
	s.copyNameGrants()
	requireEqual(s.t, "the key count", s.slow.store.Begin().Count([]byte{0}, []byte{0}),
		int64(len(s.reference.contenders)))
	for _, expected := range s.reference.contenders {
		record := s.slow.readRecord(expected.key)
		requireEqual(s.t, "the lease and state of "+expected.key, fmt.Sprint(record.Lease, record.ContenderState),
			fmt.Sprint(expected.leaseID, expected.state))
		if expected.state == kv.ContenderGranted && expected.setNames == nil {
			s.eventCounts[fmt.Sprint("holder behind ", s.reference.listQueue(expected.name)[0].state)]++
		}
	}
	for contender := range s.slow.locks.VisitAll {
		if s.slow.isDeleted(contender) {
			s.eventCounts["hidden contender"]++
		}
	}
}

func (s *groupSimulation) runStep() {
	const targetCount = 14
	switch contenders := s.reference.contenders; {
	case s.IntN(12) == 0:
		s.applyLargeDeletion()
	case s.IntN(2*targetCount) < len(contenders):
		s.changeContender(contenders[s.IntN(len(contenders))])
	case s.IntN(16) == 0:
		added := newReferenceContender(s.drawName(), s.grantLease(), nil)
		added.state = 0
		s.applyToBoth(buildPut(added.key, added.leaseID))
		s.reference.addContenders([]*referenceContender{added}, false)
	default:
		s.applyAcquisition()
	}
	s.compareWithReference()
	s.compareReplicas("a step")
}

func TestSharesAndGroupsAgreeWithReferenceAndAmongReplicas(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := groupSimulation{
				overlapSimulation: newOverlapSimulation(t, seed, randomLockNames), eventCounts: map[string]int{},
			}
			for range 2500 {
				s.runStep()
			}
			t.Log(s.eventCounts)
			for _, event := range []string{
				"hidden contender", "REASON_DEFINITION_MISMATCH", "name granted after a wait: true",
				fmt.Sprint("holder behind ", kv.ContenderWaiting), fmt.Sprint("holder behind ", kv.ContenderBroken),
			} {
				if s.eventCounts[event] == 0 {
					t.Errorf("the log has no %q, expected some", event)
				}
			}
		})
	}
}

func TestSharesAndGroupsKeepInvariantsUnderOverlappingNamesAndWrites(t *testing.T) {
	for seed := range uint64(len(overlappingNames) / 2) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newOverlapSimulation(t, seed, overlappingNames[:2+2*seed])
			s.drawsGroups = true
			for range 2000 {
				s.runStep()
			}
		})
	}
}
