package lockmodel

import (
	"cmp"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/service/lock/layout"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/wire/lockcallpb"
)

const (
	lockName     layout.Name = "lock"
	tickDuration             = time.Second
	// overloadTickDuration gives the state machine's extension and deferral the lengths of the model's.
	overloadTickDuration = 10 * time.Second
)

// replay applies the commands of a schedule to the real state machine.
type replay struct {
	machine      *fsm.Machine
	entryIndex   uint64
	tickDuration time.Duration
	// tokens maps the model's create revisions to the machine's.
	tokens map[revision]int64
}

func getLeaseID(actor int8) int64 { return int64(actor) + 1 }

func getKey(actor int8) []byte { return lockName.FormatKey(getLeaseID(actor)) }

func getMarkerKey(actor int8) []byte { return append(getKey(actor), layout.WaitMarkerSuffix...) }

// replaySchedule returns the first difference between the model and the state machine.
func (s *scenario) replaySchedule(schedule []transition) error {
	r := &replay{machine: fsm.New(), tokens: map[revision]int64{}, tickDuration: tickDuration}
	if s.hasOverload {
		r.tickDuration = overloadTickDuration
	}
	r.machine.RaiseVersion(fsm.NewestVersion)
	r.beginEntry(0)
	current, next := s.buildInitialWorld(), &step{scenario: s}
	for actor := range int8(actorCount) {
		if s.attemptCounts[actor] > 0 {
			request := &pb.LeaseGrantRequest{ID: getLeaseID(actor), TTL: r.convertToSeconds(ttlTicks)}
			r.applyRequest(command.KindLeaseGrant, request, &pb.LeaseGrantResponse{})
		}
	}
	for index, t := range schedule {
		next.runTransition(&current, t)
		current = next.world
		if next.applied.kind == noCommand {
			continue
		}
		if err := cmp.Or(r.applyStep(next), r.compareKeys(&current.server)); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return nil
}

func (r *replay) beginEntry(elapsed time.Duration) {
	r.entryIndex++
	r.machine.BeginEntry(r.entryIndex, 1, r.machine.GetLogTime()+elapsed)
}

func (r *replay) convertToSeconds(tickCount int8) int64 {
	return int64(tickCount) * int64(r.tickDuration/time.Second)
}

// applyRequest reports whether the request succeeded.
func (r *replay) applyRequest(kind command.Kind, request, response proto.Message) bool {
	encoded, err := proto.Marshal(request)
	var result fsm.Result
	r.machine.Apply(command.Append(nil, kind, auth.Identity{}, encoded), &result)
	if err := cmp.Or(err, proto.Unmarshal(result.Response, response)); err != nil {
		panic(fmt.Sprintf("encode %T or decode its response: %v", request, err))
	}
	return result.Err == nil
}

// applyTxn reports whether the key had createRevision and the operations were applied.
func (r *replay) applyTxn(key []byte, createRevision int64, operations ...*pb.RequestOp) bool {
	compare := &pb.Compare{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: createRevision}}
	var response pb.TxnResponse
	return r.applyRequest(command.KindTxn, &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: operations}, &response) && response.Succeeded
}

func newPut(key, value []byte, leaseID int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: leaseID}}}
}

func newDeletion(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}

func (r *replay) readKey(key []byte) kv.KeyValue {
	// The current revision is always readable.
	view, _ := r.machine.GetStore().OpenView(0)
	defer view.Close()
	keyValue, _ := view.Get(key)
	return keyValue
}

// applyStep applies the command of s, and compares the outcomes on which an actor depends.
func (r *replay) applyStep(s *step) error {
	c, name := s.applied, []byte(lockName)
	leaseID, key, token, epoch := getLeaseID(c.actor), getKey(c.actor), r.tokens[c.token], uint64(c.epoch)
	isAccepted := s.isAccepted
	switch c.kind {
	case tickCommand:
		r.beginEntry(r.tickDuration)
	case reportOverloadCommand:
		r.machine.Apply(r.machine.BuildOverloadCommand(), nil)
	case overloadedTickCommand:
		for range 2 {
			r.beginEntry(r.tickDuration / 2)
			r.machine.Apply(r.machine.BuildOverloadCommand(), nil)
		}
	case renewCommand:
		return r.applyRenewal(s)
	case acquireCommand:
		request := &coordinationpb.AcquireRequest{Name: name, Lease: leaseID, Epoch: epoch, ChecksLossRevision: true}
		isAccepted = r.applyRequest(command.KindAcquire, request, &coordinationpb.AcquireResponse{})
	case releaseCommand:
		request := &coordinationpb.ReleaseRequest{Key: key, Lease: leaseID, Epoch: epoch, Token: token}
		r.applyRequest(command.KindRelease, request, &coordinationpb.ReleaseResponse{})
	case raiseEpochCommand:
		request := &coordinationpb.RaiseEpochRequest{Lease: leaseID, Epoch: epoch}
		isAccepted = r.applyRequest(command.KindRaiseEpoch, request, &coordinationpb.RaiseEpochResponse{})
	case breakCommand:
		var response coordinationpb.BreakResponse
		isAccepted = r.applyRequest(command.KindBreak, &coordinationpb.BreakRequest{Name: name, Token: token}, &response) && response.Holder != nil
	case serviceLockCommand:
		isAccepted = r.applyServiceLock(leaseID)
	case putKeyCommand:
		isAccepted = r.applyTxn(key, 0, newPut(key, nil, leaseID))
	case deleteKeyCommand:
		r.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: key}, &pb.DeleteRangeResponse{})
	case tryLockCommand:
		isAccepted = r.applyTxn(name, 0, newPut(name, nil, leaseID))
	case tryUnlockCommand:
		isAccepted = r.applyTxn(name, token, newDeletion(name))
	case putDataCommand:
		isAccepted = r.applyRequest(command.KindPut, &pb.PutRequest{Key: name}, &pb.PutResponse{})
	case deleteNameCommand:
		isAccepted = r.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: name}, &pb.DeleteRangeResponse{})
	default:
		isAccepted = r.applyVersion4Command(s)
	}
	if isAccepted != s.isAccepted {
		return fmt.Errorf("isAccepted is %t, expected %t", isAccepted, s.isAccepted)
	}
	return nil
}

func (r *replay) applyVersion4Command(s *step) bool {
	actor, name := s.applied.actor, []byte(lockName)
	leaseID, key, marker := getLeaseID(actor), getKey(actor), getMarkerKey(actor)
	token := r.tokens[s.actors[actor].token]
	switch s.applied.kind {
	case version4EnqueueCommand:
		if s.server.contenders[actor].state == foreign {
			return r.applyTxn(name, 0, newPut(key, nil, leaseID), newPut(name, key, leaseID))
		}
		return r.applyTxn(key, 0, newPut(key, nil, leaseID), newPut(marker, key, leaseID))
	case version4GuardCommand:
		return r.readKey(key).CreateRevision == token && r.applyTxn(name, 0, newPut(name, key, leaseID))
	case version4UnmarkCommand:
		return r.applyTxn(key, token, newDeletion(marker))
	}
	deletions := []*pb.RequestOp{newDeletion(key), newDeletion(marker)}
	if r.readKey(name).Lease == leaseID {
		deletions = append(deletions, newDeletion(name))
	}
	return r.applyRequest(command.KindTxn, &pb.TxnRequest{Success: deletions}, &pb.TxnResponse{})
}

func (r *replay) applyRenewal(s *step) error {
	actor := s.applied.actor
	var response coordinationpb.RenewResponse
	r.applyRequest(command.KindLeaseRenew, &coordinationpb.RenewRequest{Lease: getLeaseID(actor)}, &response)
	if isRenewed := response.TtlSeconds > 0; isRenewed != s.isAccepted {
		return fmt.Errorf("the renewal has TTL %d, but isAccepted is %t in the model", response.TtlSeconds, s.isAccepted)
	}
	if expected := r.convertToSeconds(s.server.leases[actor].remainingTicks); s.isAccepted && response.TtlSeconds != expected {
		return fmt.Errorf("the renewal has TTL %d, expected %d", response.TtlSeconds, expected)
	}
	token := s.actors[actor].token
	if s.isAccepted && token != 0 && s.server.leases[actor].lossRevision > token && response.LossRevision <= r.tokens[token] {
		return fmt.Errorf("the loss revision is %d, expected above the token %d", response.LossRevision, r.tokens[token])
	}
	return nil
}

var expectedStates = map[contenderState]coordinationpb.ContenderState{
	waiting: coordinationpb.ContenderState_CONTENDER_STATE_WAITING,
	granted: coordinationpb.ContenderState_CONTENDER_STATE_GRANTED,
	broken:  coordinationpb.ContenderState_CONTENDER_STATE_BROKEN,
}

func (r *replay) compareKeys(model *server) error {
	for actor, expected := range model.contenders {
		actual := r.readKey(getKey(int8(actor)))
		if !r.matchToken(expected.token, actual.CreateRevision) || int(actual.ContenderState) != int(expectedStates[expected.state]) {
			return fmt.Errorf("the key of actor %d is %+v, expected %+v", actor, actual, expected)
		}
	}
	var expectedLeaseID int64
	if model.name.kind >= tryLock {
		expectedLeaseID = getLeaseID(model.name.owner)
	}
	if actual := r.readKey([]byte(lockName)); !r.matchToken(model.name.token, actual.CreateRevision) || actual.Lease != expectedLeaseID {
		return fmt.Errorf("the key NAME is %+v, expected %+v", actual, model.name)
	}
	return nil
}

// matchToken reports whether both keys are absent, or have always had these create revisions together.
func (r *replay) matchToken(modelToken revision, createRevision int64) bool {
	if modelToken == 0 || createRevision == 0 {
		return int64(modelToken) == createRevision
	}
	r.tokens[modelToken] = cmp.Or(r.tokens[modelToken], createRevision)
	return r.tokens[modelToken] == createRevision
}

// applyServiceLock sends the command of a Lock call, as a new process does: its first Join only registers it.
func (r *replay) applyServiceLock(leaseID int64) bool {
	request := &lockcallpb.JoinRequest{Name: []byte(lockName), Lease: leaseID, ProcessId: fmt.Appendf(nil, "%016x", leaseID)}
	for {
		var response lockcallpb.JoinResponse
		request.CallNumber++
		if isAccepted := r.applyRequest(command.KindJoinLockCall, request, &response); !isAccepted || response.Token != 0 {
			return isAccepted
		}
		request.Registration = response.Registration
	}
}
