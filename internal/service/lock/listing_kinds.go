package lock

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/service/lock/layout"
	"quorate/internal/wire"
)

// Kind names the primitive of a State for people.
type Kind string

// KindQueue is an exclusive lock or an election, and KindKey any other key with a lease, as that of a try-lock.
const (
	KindKey       Kind = "key"
	KindQueue     Kind = "queue"
	KindShared    Kind = "shared"
	KindSemaphore Kind = "semaphore"
	KindAny       Kind = "any"
	KindJobs      Kind = "jobs"
)

// descriptions has the form and share of the contenders that are not those of a plain lock, by key.
type descriptions map[string]*coordinationpb.Contender

func decodeDescriptions(message []byte) (descriptions, error) {
	decoded := descriptions{}
	reader := wire.NewReader(message)
	for reader.Next() {
		if reader.Tag != wire.ContenderField<<3|wire.BytesType {
			continue
		}
		contender := new(coordinationpb.Contender)
		if err := proto.Unmarshal(reader.Bytes, contender); err != nil {
			return nil, err
		}
		// After a large range delete, a deleted contender can be described beside a later one with its key.
		if contender.Token > decoded[string(contender.Key)].GetToken() {
			decoded[string(contender.Key)] = contender
		}
	}
	return decoded, reader.GetError()
}

// findContender returns nil for a plain lock's key.
func (d descriptions) findContender(key *mvccpb.KeyValue) *coordinationpb.Contender {
	if contender := d[string(key.Key)]; contender.GetToken() == key.CreateRevision {
		return contender
	}
	return nil
}

// classifyState sets the Kind of state, and moves its further holders out of its Waiters.
func (d descriptions) classifyState(state *State) {
	state.Kind = KindKey
	if state.IsQueued {
		state.Kind = KindQueue
	}
	if state.Holder != nil {
		state.Holders = append(state.Holders, state.Holder)
	}
	contenders := slices.Concat(state.Holders, state.Waiters)
	state.Waiters = slices.DeleteFunc(state.Waiters, func(key *mvccpb.KeyValue) bool {
		isGranted := layout.GetState(key) == kv.ContenderGranted || layout.GetState(key) == kv.ContenderBroken
		if isGranted {
			state.Holders = append(state.Holders, key)
		}
		return isGranted
	})
	for _, key := range contenders {
		switch contender := d.findContender(key); {
		case contender.GetForm() == coordinationpb.ContenderForm_CONTENDER_FORM_WORKER:
			state.Kind = KindJobs
		case contender.GetForm() == coordinationpb.ContenderForm_CONTENDER_FORM_ANY_WAITER:
			state.Kind = KindAny
		case contender.GetShare().GetCapacity() > 0:
			state.Kind = KindSemaphore
			state.Capacity = contender.Share.Capacity
		case contender.GetShare() != nil:
			state.Kind = KindShared
		}
	}
	if state.Kind == KindAny {
		// A granted one is listed under the name of its lock.
		state.Holders = nil
	}
	state.Holder = nil
	if len(state.Holders) > 0 {
		state.Holder = state.Holders[0]
	}
}

// GetWeight returns the part of a semaphore or shared lock that key takes, or 0 for an exclusive contender.
func (l *Listing) GetWeight(key *mvccpb.KeyValue) int64 {
	return l.descriptions.findContender(key).GetShare().GetWeight()
}

// DescribeContender returns the owner of key, which is a holder or a waiter of state, and notes for an operator.
// Both can hold any bytes.
func (l *Listing) DescribeContender(state *State, key *mvccpb.KeyValue) (owner []byte, notes []string) {
	owner = key.Value
	var job coordinationpb.Job
	contenderState := layout.GetState(key)
	isWorker := l.descriptions.findContender(key).GetForm() == coordinationpb.ContenderForm_CONTENDER_FORM_WORKER
	switch weight := l.GetWeight(key); {
	case isWorker && contenderState != kv.ContenderWaiting && proto.Unmarshal(key.Value, &job) == nil:
		owner = job.Owner
		notes = append(notes, fmt.Sprintf("item %.60q, attempt %d", job.GetItem().GetId(), job.Attempt))
	case state.Kind == KindSemaphore && weight > 0:
		notes = append(notes, fmt.Sprintf("weight %d of %d", weight, state.Capacity))
	case (state.Kind == KindSemaphore || state.Kind == KindShared) && weight == 0:
		notes = append(notes, "exclusive")
	}
	if contenderState == kv.ContenderBroken {
		notes = append(notes, "broken")
	}
	if key.Lease == 0 {
		notes = append(notes, "no lease: stays until its key is deleted")
	}
	if state.HasTwoHolders && key == state.Holder {
		notes = append(notes, "held in both forms")
	}
	return owner, notes
}

// ListQueues returns the work queues with prefix that the caller may read, sorted by name.
func ListQueues(
	ctx context.Context, conn grpc.ClientConnInterface, prefix string,
) (queues []*coordinationpb.QueueStatus, err error) {
	request := &coordinationpb.ListQueuesRequest{Prefix: []byte(prefix)}
	for {
		page, err := coordinationpb.NewCoordinationClient(conn).ListQueues(ctx, request)
		if err != nil {
			return nil, err
		}
		queues = append(queues, page.Queues...)
		if !page.HasMore || len(queues) == 0 {
			return queues, nil
		}
		request.AfterName = queues[len(queues)-1].Name
	}
}

// AddQueueDepths sets the WaitingItemCount of each work queue with prefix, and adds the queues that have no worker.
func (l *Listing) AddQueueDepths(ctx context.Context, conn grpc.ClientConnInterface, prefix string) error {
	namePrefix, isInsideLock := cutContenderSuffix(prefix)
	if !isInsideLock {
		namePrefix = prefix
	}
	queues, err := ListQueues(ctx, conn, namePrefix)
	if status.Code(err) == codes.Unimplemented ||
		coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED {
		// A cluster has no queue before `upgrade finalize`.
		return nil
	}
	listedStates := l.States
	for _, queue := range queues {
		index, isListed := slices.BinarySearchFunc(listedStates, queue.Name, func(state State, name []byte) int {
			return bytes.Compare(state.Name, name)
		})
		if !isListed || listedStates[index].Kind != KindJobs {
			if !strings.HasPrefix(string(queue.Name)+"/", prefix) {
				continue
			}
			index = len(l.States)
			l.States = append(l.States, State{Name: queue.Name, IsQueued: true, Kind: KindJobs})
		}
		l.States[index].WaitingItemCount = queue.WaitingItems
	}
	slices.SortStableFunc(l.States, func(left, right State) int { return bytes.Compare(left.Name, right.Name) })
	return err
}
