package upgrade

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/wire/lockcallpb"
)

// coordinationScenarios follow applyScenarios from cluster version 5.
var coordinationScenarios = []applyScenario{
	{"coordination", (*logRecorder).applyCoordinationScenario},
	{"queues", (*logRecorder).applyQueueScenario},
	{"shares and groups", (*logRecorder).applyGroupScenario},
	{"raise to version 5", func(l *logRecorder) {
		l.machine = fsm.New()
		l.machine.RaiseVersion(fsm.VersionContenders)
		l.applyLockKeyScenario()
		l.applyCommand(fsm.BuildVersionCommand(fsm.VersionCoordination))
		l.applyCoordinationScenario()
	}},
}

// coordinationRecorder remembers the responses that later commands refer to.
type coordinationRecorder struct {
	*logRecorder
	epochs    map[int64]uint64
	processes [3]lockcallpb.JoinRequest
	// successCounts shows that the scenario does not only record refusals.
	successCounts map[command.Kind]int
}

// applyCoordinationScenario mixes every command of version 5 with the lock keys of release 0.4.
func (l *logRecorder) applyCoordinationScenario() {
	r := &coordinationRecorder{logRecorder: l, epochs: map[int64]uint64{}, successCounts: map[command.Kind]int{}}
	l.applyRandomEntries(func() {
		switch l.random.IntN(5) {
		case 0, 1:
			l.applyLockKeyWrite()
		case 2:
			r.applyLockCall()
		default:
			r.applyCoordinationCommand()
		}
	})
	r.requireSuccesses(command.KindAcquire, command.KindLeaveLockCalls)
}

func (r *coordinationRecorder) applyCounted(kind command.Kind, request proto.Message) []byte {
	refusalCount := r.refusalCount
	response := r.applyAndDigestResponse(kind, request)
	if r.refusalCount == refusalCount {
		r.successCounts[kind]++
	}
	return response
}

// drawContender returns one of the first contenders of name, or one that does not exist.
func (r *coordinationRecorder) drawContender(name []byte) *coordinationpb.Contender {
	options := &fsm.QueryOptions{Budget: fsm.UnlimitedBudget}
	request := &coordinationpb.ListContendersRequest{Name: name}
	var listing coordinationpb.ListContendersResponse
	encoded := testutil.RequireResult(r.machine.NewQuery().ReadContenders(options, request))(r.t)
	testutil.RequireNoError(r.t, proto.Unmarshal(encoded, &listing))
	fmt.Fprintf(r.digest, "%x\n", r.encodeRequest(&listing))
	if index := r.random.IntN(4) / 3; index < len(listing.Contenders) {
		return listing.Contenders[index]
	}
	return &coordinationpb.Contender{Key: formatContenderKey(name, 1), Lease: 1, Token: 1}
}

// drawEpoch returns the epoch of leaseID, or rarely an older one.
func (r *coordinationRecorder) drawEpoch(leaseID int64) uint64 {
	if r.drawChance(20) {
		return r.epochs[leaseID]
	}
	return r.epochs[leaseID] + 1
}

func (r *coordinationRecorder) applyCoordinationCommand() {
	name, leaseID := r.drawLockName(), 1+r.random.Int64N(6)
	contender := r.drawContender(name)
	key, token, epoch := contender.Key, contender.Token, r.drawEpoch(contender.Lease)
	switch r.random.IntN(16) {
	case 0, 1, 2, 3, 4:
		r.applyCounted(command.KindRelease, &coordinationpb.ReleaseRequest{
			Key: key, Lease: contender.Lease, Epoch: epoch, Token: token,
		})
	case 5, 6:
		r.applyCounted(command.KindProclaim, &coordinationpb.ProclaimRequest{
			Key: key, Lease: contender.Lease, Epoch: epoch, Token: token, Value: r.drawKey(),
		})
	case 7, 8:
		r.applyCounted(command.KindTransfer, &coordinationpb.TransferRequest{
			Key: key, Lease: contender.Lease, Epoch: epoch, Token: token, NewLease: leaseID,
		})
	case 9:
		r.applyCounted(command.KindBreak, &coordinationpb.BreakRequest{
			Name: name, Token: token, Immediately: r.drawChance(2), Force: r.drawChance(8),
		})
	case 10:
		r.epochs[leaseID]++
		r.applyCounted(command.KindRaiseEpoch, &coordinationpb.RaiseEpochRequest{
			Lease: leaseID, Epoch: r.drawEpoch(leaseID),
		})
	default:
		r.applyCounted(command.KindAcquire, &coordinationpb.AcquireRequest{
			Name: name, Lease: leaseID, Epoch: r.drawEpoch(leaseID), Value: r.drawKey(),
			OnlyIfFree: r.drawChance(4), ChecksLossRevision: !r.drawChance(4),
		})
	}
}

// applyLockCall starts or ends a call of etcd's Lock service. The process with index 0 is a proxy.
func (r *coordinationRecorder) applyLockCall() {
	const processIDBytes = 16
	index := r.random.IntN(len(r.processes))
	join := &r.processes[index]
	join.ProcessId = bytes.Repeat([]byte{byte(1 + index)}, processIDBytes)
	join.MemberId = uint64(index)
	if r.drawChance(2) {
		r.applyCounted(command.KindLeaveLockCalls, &lockcallpb.LeaveRequest{
			ProcessId:    join.ProcessId,
			CallNumbers:  []uint64{join.CallNumber - min(join.CallNumber, r.random.Uint64N(3))},
			StopsProcess: r.drawChance(20),
		})
		return
	}
	join.Name = r.drawLockName()
	join.Lease = 1 + r.random.Int64N(6)
	join.Value = r.drawKey()
	join.KeepsValue = r.drawChance(2)
	join.CallNumber++
	var response lockcallpb.JoinResponse
	testutil.RequireNoError(r.t, proto.Unmarshal(r.applyCounted(command.KindJoinLockCall, join), &response))
	if response.Registration != 0 {
		join.Registration = response.Registration
	}
}

// applyGroupScenario mixes shares, AcquireAll and AcquireAny with the other commands and keys of locks.
func (l *logRecorder) applyGroupScenario() {
	r := &coordinationRecorder{logRecorder: l, epochs: map[int64]uint64{}, successCounts: map[command.Kind]int{}}
	l.applyRandomEntries(func() {
		leaseID := 1 + l.random.Int64N(6)
		names := [][]byte{l.drawLockName(), l.drawLockName()}
		share := &coordinationpb.Share{Capacity: 3, Weight: l.random.Int64N(3)}
		switch epoch := r.drawEpoch(leaseID); l.random.IntN(8) {
		case 0:
			r.applyCounted(command.KindAcquire, &coordinationpb.AcquireRequest{
				Name: names[0], Share: share, Lease: leaseID, Epoch: epoch, ChecksLossRevision: true,
			})
		case 1:
			resources := []*coordinationpb.Resource{{Name: names[0], Share: share}, {Name: names[1]}}
			r.applyCounted(command.KindAcquireAll, &coordinationpb.AcquireAllRequest{
				Resources: resources, Lease: leaseID, Epoch: epoch, ChecksLossRevision: true,
			})
		case 2:
			r.applyCounted(command.KindAcquireAny, &coordinationpb.AcquireAnyRequest{
				Names: names, Lease: leaseID, Epoch: epoch, ChecksLossRevision: true,
			})
		case 3, 4:
			l.applyLockKeyWrite()
		default:
			r.applyCoordinationCommand()
		}
	})
	r.requireSuccesses(command.KindAcquireAll, command.KindAcquireAny)
}

func (r *coordinationRecorder) requireSuccesses(firstKind, lastKind command.Kind) {
	const minSuccessCount = 20
	for kind := firstKind; kind <= lastKind; kind++ {
		if count := r.successCounts[kind]; count < minSuccessCount {
			r.t.Errorf("%d commands of kind %d succeeded, expected at least %d", count, kind, minSuccessCount)
		}
	}
}
