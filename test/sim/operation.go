package sim

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/replica"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/wire"
)

// operation is one client request to one replica process.
type operation struct {
	node        *node
	replica     *replica.Replica
	description string
	// evaluate is set for a linearizable read, and runs after its barrier.
	evaluate func(*fsm.Query, *fsm.QueryOptions) ([]byte, error)
	sendTime time.Duration
	// minRevision is the highest revision that any replica had applied at sendTime.
	minRevision int64
	// checkSuccess runs once the history includes the operation's revision.
	checkSuccess func(*operation)
	// onCompletion, if set, runs after a success or an error of the replica.
	onCompletion func()

	// speculation is set for a read that a proxy confirms.
	speculation *speculation

	isCanceled bool
	isDone     bool
	err        error
	// revision is that of the response header.
	revision int64
	response []byte
	group    replica.ProposalGroup
}

func (o *operation) hasSucceeded() bool { return o.isDone && o.err == nil }

// IsCanceled implements replica.GroupWaiter.
func (o *operation) IsCanceled(int) bool { return o.isCanceled }

// BuildSubstitute implements replica.GroupWaiter.
func (o *operation) BuildSubstitute(int) []byte { return nil }

// RefuseCommand implements replica.GroupWaiter.
func (o *operation) RefuseCommand(_ int, err error) { o.err = err }

// CompleteGroup implements replica.GroupWaiter.
func (o *operation) CompleteGroup() {
	result := o.group.GetResult(0)
	o.revision, o.response = result.Revision, result.Response
	o.recordCompletion(result.Err)
}

func (o *operation) recordCompletion(err error) {
	if o.isDone {
		reportViolation(checkerLiveness, "%s was completed twice", o.description)
	}
	o.isDone, o.err = true, err
	checker := &o.node.cluster.checker
	checker.completedOperations = append(checker.completedOperations, o)
	if o.onCompletion != nil {
		o.onCompletion()
	}
}

func (o *operation) decodeResponse(response proto.Message) {
	if err := proto.Unmarshal(o.response, response); err != nil {
		panic(fmt.Sprintf("decode response of %s: %v", o.description, err))
	}
}

// submitOperation hands o to the node's process, which must be running. A paused process gets it when it resumes.
func (n *node) submitOperation(o *operation, submit func() error) *operation {
	c := n.cluster
	o.node, o.replica, o.sendTime, o.minRevision = n, n.replica, c.now, c.checker.history.getLastRevision()
	o.description = fmt.Sprintf("%s, sent to n%d at %v", o.description, n.id, c.now)
	c.tracef("%s", o.description)
	n.scheduleInProcess(0, func() {
		if err := submit(); err != nil {
			o.isDone, o.err = true, err
		} else {
			c.checker.submittedOperations = append(c.checker.submittedOperations, o)
		}
	})
	return o
}

func encodeRequest(request proto.Message) []byte {
	encoded, err := proto.Marshal(request)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", request, err))
	}
	return encoded
}

// prepareWrite returns the form in which the server proposes a request.
func prepareWrite(machine *fsm.Machine, kind command.Kind, message []byte) (fsm.Write, error) {
	switch kind {
	case command.KindTxn:
		var request wire.TxnRequest
		if err := request.Decode(message); err != nil {
			return fsm.Write{}, err
		}
		return machine.PrepareTxn(&request, message)
	case command.KindLeaseRevoke:
		return machine.PrepareRevoke(message)
	case command.KindCompact:
		return fsm.PrepareCompaction(message)
	case command.KindAcquire, command.KindRelease, command.KindProclaim, command.KindTransfer, command.KindBreak,
		command.KindRaiseEpoch, command.KindAcquireAll, command.KindAcquireAny,
		command.KindSubmit, command.KindClaim, command.KindComplete, command.KindArrive, command.KindAdd:
		return machine.PrepareCoordination(kind, message)
	default:
		return fsm.Write{Kind: kind, Request: message}, nil
	}
}

func (n *node) submitCommand(description string, kind command.Kind, request proto.Message, checkSuccess func(*operation)) *operation {
	o := &operation{description: description, checkSuccess: checkSuccess}
	return n.submitOperation(o, func() error {
		prepared, err := prepareWrite(n.replica.GetMachine(), kind, encodeRequest(request))
		if err != nil {
			return err
		}
		if prepared.Kind == command.KindConditionalWrite {
			n.cluster.counters["conditional write"]++
		}
		o.group.AddCommand(1, replica.PriorityNormal, prepared.AppendPrefix(nil, auth.Identity{}), prepared.Request)
		o.group.SetApplyCost(prepared.Cost)
		n.replica.ProposeGroup(&o.group, o)
		return o.err
	})
}

// write is a put or a delete, optionally conditional on one revision of guardKey.
type write struct {
	key      string
	isDelete bool
	lease    int64
	// isBatch makes the write a put of all batchKeys.
	isBatch bool
	// guardKey, if set, must have guardRevision as the revision that guardTarget selects.
	guardKey      string
	guardTarget   pb.Compare_CompareTarget
	guardRevision int64
	// onApplied, if set, receives the revision if the write is acknowledged as performed.
	onApplied func(revision int64)

	// name is unique within a run, and starts value.
	name, value string
	isRejected  bool
	// revision is set once the history contains the put.
	revision int64
}

func (n *node) submitWrite(w *write) *operation {
	checker := &n.cluster.checker
	checker.registerWrite(w)
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{
		Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(w.key), Value: []byte(w.value), Lease: w.lease}},
	}}}
	if w.isDelete {
		request.Success[0].Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(w.key)}}
	}
	if w.guardKey != "" {
		compare := &pb.Compare{Key: []byte(w.guardKey), Target: w.guardTarget, TargetUnion: &pb.Compare_ModRevision{ModRevision: w.guardRevision}}
		if w.guardTarget == pb.Compare_CREATE {
			compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: w.guardRevision}
		}
		request.Compare = []*pb.Compare{compare}
	}
	return n.submitCommand("write "+w.name+" to "+w.key, command.KindTxn, request, func(o *operation) {
		var response pb.TxnResponse
		o.decodeResponse(&response)
		o.revision = response.GetHeader().GetRevision()
		checker.checkWrite(o, w, &response)
		if response.GetSucceeded() && w.onApplied != nil {
			w.onApplied(o.revision)
		}
	})
}
