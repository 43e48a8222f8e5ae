package fsm

import (
	"math/rand/v2"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
)

// buildCurrentArrive is buildArrive with the current revision as its since_revision.
func (m *testMachine) buildCurrentArrive(generation uint64, participant string, count int64) *coordinationpb.ArriveRequest {
	request := buildArrive(generation, participant, count)
	request.SinceRevision = m.store.GetRevision()
	return request
}

// Each request that has succeeded is sent again at random later times, across openings and resets.
func TestCopyOfSuccessfulArrivalChangesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	replicas := newReplicaPair(t)
	replicas.slow.RaiseVersion(NewestVersion)
	replicas.restarting.RaiseVersion(NewestVersion)
	var succeeded []*coordinationpb.ArriveRequest
	refusedCopyCount := 0
	for range 5000 {
		switch choice := random.IntN(20); {
		case choice == 0:
			replicas.applyRequest(buildDelete("b/", "b0"))
		case choice < 10 || len(succeeded) == 0:
			request := replicas.slow.buildCurrentArrive(random.Uint64N(2), strconv.Itoa(random.IntN(4)), 3)
			err := replicas.applyRequest(request).Err
			if err == nil {
				succeeded = append(succeeded[max(len(succeeded)-20, 0):], request)
			} else {
				requireEqual(t, "the reason of a first arrival's failure", coordinationpb.GetFailure(err).GetReason(),
					coordinationpb.Failure_REASON_GENERATION_AHEAD)
			}
		default:
			revision := replicas.slow.store.GetRevision()
			result := replicas.applyRequest(succeeded[random.IntN(len(succeeded))])
			requireEqual(t, "the events of a copy", replicas.slow.listEvents(revision), "")
			if coordinationpb.GetFailure(result.Err).GetReason() == coordinationpb.Failure_REASON_BARRIER_CHANGED {
				refusedCopyCount++
			}
		}
		replicas.disturbReplicas(random)
	}
	requireEqual(t, "whether 100 copies were refused", refusedCopyCount >= 100, true)
}

func TestCopyOfArrivalFailsAfterCompactionOfReset(t *testing.T) {
	m := newNewestLockMachine(t)
	arrival := m.buildCurrentArrive(0, "x", 2)
	m.applyRequest(arrival)
	m.applyRequest(buildDelete("b/", "b0"))
	m.applyRequest(buildPut("other", 0))
	m.applyRequest(&pb.CompactionRequest{Revision: m.store.GetRevision()})
	m.requireRefusal(arrival, rpctypes.ErrGRPCCompacted)
}

func TestArrivedCountIsExactAfterWritesOfUsers(t *testing.T) {
	m := newNewestLockMachine(t)
	applyArrival := func(participant string) int64 {
		response := m.applyRequest(buildArrive(0, participant, 5))
		return decodeResponse[coordinationpb.ArriveResponse](t, response).ArrivedCount
	}
	applyArrival("x")
	applyArrival("y")
	m.applyRequest(buildDelete("b/arrived/0/x", ""))
	requireEqual(t, "the count of a repeated arrival", applyArrival("y"), 1)
	requireEqual(t, "the count of a new arrival", applyArrival("x"), 2)
	// An undo of a reset restores arrivals in the same way.
	for _, key := range []string{"b/arrived/0/u", "b/arrived/0/v", "b/arrived/0/w"} {
		m.applyRequest(buildPut(key, 0))
	}
	applyArrival("x")
	requireEqual(t, "the value of b/open", string(m.readRecord("b/open").Value), "1")
}

func TestOnlyNewArrivalAtClosedGenerationAddsData(t *testing.T) {
	m := newNewestLockMachine(t)
	addsData := func(request *coordinationpb.ArriveRequest) bool {
		write := testutil.RequireResult(m.PrepareCoordination(command.KindArrive, marshalMessage(t, request)))(t)
		return m.AddsBarrierData(write)
	}
	requireEqual(t, "the result for a new barrier of one", addsData(buildArrive(0, "x", 1)), true)
	m.applyRequest(buildArrive(0, "x", 3))
	requireEqual(t, "the result for a repeated arrival", addsData(buildArrive(0, "x", 3)), false)
	requireEqual(t, "the result for a new arrival", addsData(buildArrive(0, "y", 3)), true)
	m.applyRequest(buildArrive(0, "y", 3))
	requireEqual(t, "the result for the last arrival", addsData(buildArrive(0, "z", 3)), false)
	m.applyRequest(buildArrive(0, "z", 3))
	requireEqual(t, "the result for an open generation", addsData(buildArrive(0, "w", 3)), false)
}
