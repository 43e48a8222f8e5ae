package replica

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/command"
	"quorate/internal/testutil"

	"quorate/internal/state/session"
	"quorate/internal/wire"
)

const lightClient ClientKey = 1 << 30

func TestHeavyClientsDoNotDisplaceLightClient(t *testing.T) {
	for name, load := range map[string]struct {
		priority                                       Priority
		clientCount, groupCount, groupSize, valueBytes int
	}{
		"one client with large values":   {PriorityNormal, 1, 40, 1, 1 << 20},
		"many clients with large values": {PriorityNormal, 64, 1, 1, 1 << 20},
		"many clients with small values": {PriorityNormal, 500, 2, 256, 8},
		"many clients that renew":        {PriorityHigh, 500, 2, 256, 8},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, newTestConfig())
			refusalCount, groups := 0, make([]*testGroup, load.clientCount*load.groupCount)
			for group := range groups {
				groups[group] = r.proposePuts(ClientKey(1+group/load.groupCount), load.priority, load.groupSize, load.valueBytes)
				refusalCount += len(groups[group].refusals)
			}
			if refusalCount == 0 {
				t.Fatal("no command of a heavy client was refused")
			}
			for _, priority := range []Priority{PriorityNormal, PriorityHigh} {
				groups = append(groups, r.proposePuts(lightClient, priority, 8, 100))
				if refusals := groups[len(groups)-1].refusals; len(refusals) > 0 {
					t.Fatalf("light client at priority %d has refusals %v, expected none", priority, refusals)
				}
			}
			r.stepUntilIdle()
			expectedRevision := int64(1 + load.clientCount*load.groupCount*load.groupSize - refusalCount + 16)
			if revision := r.GetMachine().GetStore().GetRevision(); revision != expectedRevision {
				t.Fatalf("revision is %d, expected %d", revision, expectedRevision)
			}
			r.requireNoPendingCost(groups...)
		})
	}
}

func TestSmallCommandOvertakesOnlyOtherClients(t *testing.T) {
	r := startReplica(t, newTestConfig())
	var lastLarge *testGroup
	for range 20 {
		lastLarge = r.proposePuts(1, PriorityNormal, 1, 1<<20)
	}
	sameClient, otherClient := r.proposePuts(1, PriorityNormal, 1, 8), r.proposePuts(lightClient, PriorityNormal, 1, 8)
	r.stepUntilIdle()
	other, large, same := otherClient.GetResult(0).Revision, lastLarge.GetResult(0).Revision, sameClient.GetResult(0).Revision
	if other == 0 || other > large || large > same {
		t.Fatalf("revisions of the other client, the last large put and its client are %d, %d, %d, expected ascending", other, large, same)
	}
}

func TestCanceledCommandIsNotProposed(t *testing.T) {
	// The replica has not elected itself yet, so the group waits.
	r := steppedReplica{testutil.RequireResult(Open(newTestConfig()))(t), t}
	g := newTestGroup().addCommands(1, PriorityNormal, 3, encodePut(t, &pb.PutRequest{Key: []byte("key")}))
	g.canceledIndexes[0] = true
	r.proposeGroup(g)
	testutil.RequireNoError(t, r.Step(StageConsensus))
	g.canceledIndexes[1] = true
	r.stepUntilAvailable()
	if !errors.Is(g.refusals[0], ErrCanceled) || !errors.Is(g.GetResult(1).Err, ErrCanceled) || g.GetResult(2).Revision != 2 {
		t.Fatalf("outcomes are %v, %v and revision %d, expected two cancellations and revision 2", g.refusals[0], g.GetResult(1).Err, g.GetResult(2).Revision)
	}
	r.requireNoPendingCost()
}

func TestSubstituteTakesPositionOfRefusedCommand(t *testing.T) {
	r := startReplica(t, newTestConfig())
	filling := r.proposePuts(1, PriorityNormal, int(capacities[PriorityNormal]/minCommandCost), 8)
	put := encodePut(t, &pb.PutRequest{Key: []byte("key")})
	g := newTestGroup().addCommands(lightClient, PriorityNormal, 1, put).addCommands(1, PriorityNormal, 1, put).addCommands(lightClient, PriorityNormal, 1, put)
	g.substitute = encodePut(t, &pb.PutRequest{Key: []byte("substitute")})
	r.proposeGroup(g)
	r.stepUntilIdle()
	if keyCount := r.GetMachine().GetStore().GetSizes().KeyCount; len(g.refusals) > 0 || keyCount != 2 || g.GetResult(1).Revision != g.GetResult(0).Revision+1 {
		t.Fatalf("refusals are %v, keyCount is %d and results are %+v, expected the substitute between the other commands", g.refusals, keyCount, g.commands)
	}
	r.requireNoPendingCost(filling, g)
}

func TestTimedOutProposalHoldsCapacityUntilItCommits(t *testing.T) {
	r := startReplica(t, newTestConfig())
	g := r.proposePuts(1, PriorityNormal, 1, 8)
	testutil.RequireNoError(t, r.Step(StageConsensus))
	r.advanceClock(r.config.getRequestTimeout())
	testutil.RequireNoError(t, r.Step(StageConsensus))
	if cost := r.admission.pendingCosts[PriorityNormal].Load(); !g.isComplete || !errors.Is(g.GetResult(0).Err, ErrTimeout) || cost != minCommandCost {
		t.Fatalf("error is %v and pending cost is %d, expected %v and %d", g.GetResult(0).Err, cost, ErrTimeout, minCommandCost)
	}
	r.stepUntilIdle()
	r.requireNoPendingCost()
}

func TestSmallWriteDoesNotOvertakeLargeWritesOfItsSession(t *testing.T) {
	r := startReplica(t, newTestConfig())
	number := wire.WriteNumber{SessionID: r.GetMachine().GetSessions().Register(session.Name{}, 0, "", 0)}
	var groups []*testGroup
	for index, valueBytes := range append(slices.Repeat([]int{maxLargeBytes / 4}, 8), 1) {
		number.Sequence = uint64(index)
		encodedCommand := append(command.AppendWriteNumber(nil, number), encodePut(t, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)})...)
		groups = append(groups, r.proposeGroup(newTestGroup().addCommands(ClientKey(1+index), PriorityNormal, 1, encodedCommand)))
	}
	r.stepUntilIdle()
	for index, g := range groups {
		if err := g.GetResult(0).Err; !g.isComplete || err != nil {
			t.Errorf("write %d has isComplete %t and error %v, expected success", index, g.isComplete, err)
		}
	}
}
