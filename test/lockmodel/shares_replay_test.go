package lockmodel

import (
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/fsm"
)

var (
	modelNames   = [][]byte{[]byte("a"), []byte("b")}
	anyQueueName = coord.NewNameSet(slices.Clone(modelNames)).QueueName
)

// listReplay applies changes to a requestList and to the real state machine.
type listReplay struct {
	replay
	list requestList
	// leaseIDs has the lease of each request.
	leaseIDs    []int64
	lastLeaseID int64
}

// replayChanges returns the list after schedule, and its violation or its difference from the state machine.
func replayChanges(schedule []change) (list requestList, violation string) {
	r := &listReplay{replay: replay{machine: fsm.New()}}
	r.machine.RaiseVersion(fsm.NewestVersion)
	r.beginEntry(0)
	for _, next := range schedule {
		r.applyChange(next)
		r.list.grantWaiters(func(index int) int {
			name := r.readKey(coord.FormatKey(anyQueueName, r.leaseIDs[index])).Value
			return max(slices.IndexFunc(modelNames, func(other []byte) bool { return slices.Equal(name, other) }), 0)
		})
	}
	return r.list, cmp.Or(r.list.findViolation(), r.findDifference())
}

// listKeys returns the keys of the request at index.
func (r *listReplay) listKeys(index int) (keys [][]byte) {
	if r.list[index].kind == tryLockKind {
		return modelNames[:1]
	}
	for name, weight := range r.list[index].weights {
		if weight != 0 {
			keys = append(keys, coord.FormatKey(modelNames[name], r.leaseIDs[index]))
		}
	}
	if r.list[index].kind == anyKind {
		keys = append(keys, coord.FormatKey(anyQueueName, r.leaseIDs[index]))
	}
	return keys
}

func (r *listReplay) applyChange(next change) {
	if next.kind == addChange {
		r.lastLeaseID++
		grant := &pb.LeaseGrantRequest{ID: r.lastLeaseID, TTL: 1}
		r.applyRequest(command.KindLeaseGrant, grant, &pb.LeaseGrantResponse{})
		r.sendRequest(modelRequests[next.index], r.lastLeaseID)
		if r.list.addRequest(modelRequests[next.index]) {
			r.leaseIDs = append(r.leaseIDs, r.lastLeaseID)
		}
		return
	}
	keys := r.listKeys(next.index)
	token := r.readKey(keys[0]).CreateRevision
	switch next.kind {
	case breakChange:
		request := &coordinationpb.BreakRequest{Name: coord.ParseName(keys[0]), Token: token}
		r.applyRequest(command.KindBreak, request, &coordinationpb.BreakResponse{})
		r.list[next.index].state = broken
		return
	case releaseChange:
		request := &coordinationpb.ReleaseRequest{Key: keys[0], Lease: r.leaseIDs[next.index], Token: token}
		r.applyRequest(command.KindRelease, request, &coordinationpb.ReleaseResponse{})
	default:
		r.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: keys[len(keys)-1]}, &pb.DeleteRangeResponse{})
	}
	// This also clears the last element of the array.
	_ = slices.Delete(r.list[:], next.index, next.index+1)
	r.leaseIDs = slices.Delete(r.leaseIDs, next.index, next.index+1)
}

func (r *listReplay) sendRequest(added request, leaseID int64) {
	var resources []*coordinationpb.Resource
	for name, weight := range added.weights {
		resource := &coordinationpb.Resource{Name: modelNames[name]}
		if weight != exclusiveWeight {
			resource.Share = &coordinationpb.Share{Capacity: nameCapacity, Weight: int64(weight)}
		}
		if weight != 0 {
			resources = append(resources, resource)
		}
	}
	switch {
	case added.kind == anyKind:
		request := &coordinationpb.AcquireAnyRequest{Names: modelNames, Lease: leaseID, ChecksLossRevision: true}
		r.applyRequest(command.KindAcquireAny, request, &coordinationpb.AcquireAnyResponse{})
	case added.kind == tryLockKind:
		r.applyTxn(modelNames[0], 0, newPut(modelNames[0], nil, leaseID))
	case added.kind == clientKeyKind:
		key := coord.FormatKey(modelNames[0], leaseID)
		r.applyTxn(key, 0, newPut(key, nil, leaseID))
	case len(resources) > 1:
		request := &coordinationpb.AcquireAllRequest{Resources: resources, Lease: leaseID, ChecksLossRevision: true}
		r.applyRequest(command.KindAcquireAll, request, &coordinationpb.AcquireAllResponse{})
	default:
		request := &coordinationpb.AcquireRequest{
			Name: resources[0].Name, Share: resources[0].Share, Lease: leaseID, ChecksLossRevision: true,
		}
		r.applyRequest(command.KindAcquire, request, &coordinationpb.AcquireResponse{})
	}
}

// findDifference compares all keys of the store with those of the list.
func (r *listReplay) findDifference() string {
	var expectedCount int64
	for index, leaseID := range r.leaseIDs {
		expectedState := int(expectedStates[r.list[index].state])
		for _, key := range r.listKeys(index) {
			expectedCount++
			if actual := r.readKey(key); actual.Lease != leaseID || int(actual.ContenderState) != expectedState {
				return fmt.Sprintf("key %s has lease %d and state %d, expected %d and %d",
					key, actual.Lease, actual.ContenderState, leaseID, expectedState)
			}
		}
		if r.list[index].isGuarded {
			expectedCount++
			if actual := r.readKey(modelNames[0]).Lease; actual != leaseID {
				return fmt.Sprintf("the guard has lease %d, expected %d", actual, leaseID)
			}
		}
	}
	if count := r.machine.GetStore().Begin().Count([]byte{0}, []byte{0}); count != expectedCount {
		return fmt.Sprintf("the store has %d keys, expected %d", count, expectedCount)
	}
	return ""
}
