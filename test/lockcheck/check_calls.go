package lockcheck

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
)

// loss is a mark, a deletion or a move of a contender of Acquire.
type loss struct {
	revision int64
	lease    int64
	token    int64
	// newLease is 0 for a deletion, and lease for a mark.
	newLease int64
}

// getRevision returns the revision in the header of the response, or 0 after an error.
func (c *Call) getRevision() int64 {
	if response, hasHeader := c.Response.(interface{ GetHeader() *pb.ResponseHeader }); hasHeader {
		return response.GetHeader().GetRevision()
	}
	return 0
}

// checkRevisionOrder requires that revisions follow real time. It passes each call to visit, with an upper bound of
// the cluster's revision at the end of the call.
func (r *Record) checkRevisionOrder(report ReportFunc, visit func(call Call, maxRevision int64)) {
	byStart := slices.SortedStableFunc(slices.Values(r.Calls), func(left, right Call) int {
		return cmp.Compare(left.Start, right.Start)
	})
	// maxRevisions[index] is the lowest revision of byStart[index:], which bounds that of each call that ended before.
	maxRevisions := slices.Repeat([]int64{math.MaxInt64}, len(byStart)+1)
	for index, call := range slices.Backward(byStart) {
		maxRevisions[index] = min(maxRevisions[index+1], cmp.Or(call.getRevision(), math.MaxInt64))
	}
	for _, call := range byStart {
		maxRevision := maxRevisions[sort.Search(len(byStart), func(index int) bool {
			return byStart[index].Start > call.End
		})]
		if call.getRevision() > maxRevision {
			report(checkerResponses, "a call that started after %v returned revision %d", call, maxRevision)
		}
		visit(call, maxRevision)
	}
}

// checkResponses requires that each response shows the state at its revision.
func (h *history) checkResponses() {
	h.checkRevisionOrder(h.report, func(call Call, maxRevision int64) {
		if call.Response != nil && !h.isResponseValid(&call) {
			h.report(checkerResponses, "%v does not match the events up to its revision", call)
		}
		wait, isWait := call.Request.(*pb.WaitRequest)
		if isWait && call.Reason == pb.Failure_REASON_CONTENDER_LOST {
			contender := h.findContender(wait.Key, wait.Token, maxRevision)
			if contender.Token != 0 && contender.State != stateBroken && maxRevision != math.MaxInt64 {
				h.report(checkerResponses, "%v failed, but %+v is intact at revision %d", call, contender, maxRevision)
			}
		}
	})
}

func (h *history) findContender(key []byte, token, revision int64) Event {
	return h.getState(h.Names.parseName(string(key)), revision).findContender(token)
}

func (h *history) isResponseValid(call *Call) bool {
	revision := call.getRevision()
	switch request := call.Request.(type) {
	case *pb.AcquireRequest:
		return h.isAcquireValid(request, call.Response.(*pb.AcquireResponse).Contender, revision)
	case *pb.WaitRequest:
		return h.findContender(request.Key, request.Token, revision).State == stateGranted
	case *pb.ReleaseRequest:
		current := h.findContender(request.Key, request.Token, revision)
		previousState := call.Response.(*pb.ReleaseResponse).PreviousState
		if previousState == 0 {
			return current.Lease != request.Lease
		}
		previous := h.findContender(request.Key, request.Token, revision-1)
		return current.Token == 0 && previous.State == previousState && previous.Lease == request.Lease
	case *pb.ProclaimRequest:
		current := h.findContender(request.Key, request.Token, revision)
		return current.Revision == revision && current.State == stateGranted && current.Value == string(request.Value)
	case *pb.TransferRequest:
		current := h.findContender(request.Key, request.Token, revision)
		return current.Revision == revision && current.State != stateBroken && current.Lease == request.NewLease
	case *pb.BreakRequest:
		return h.isBreakValid(request, call.Response.(*pb.BreakResponse).Holder, revision)
	case *pb.RaiseEpochRequest:
		return call.Response.(*pb.RaiseEpochResponse).Epoch >= request.Epoch
	case *pb.ListContendersRequest:
		actual := call.Response.(*pb.ListContendersResponse).Contenders
		return slices.EqualFunc(actual, h.listContenders(request, revision), func(left, right *pb.Contender) bool {
			return proto.Equal(left, right)
		})
	}
	// checkLossRevisions checks the renewals.
	return true
}

func (h *history) isAcquireValid(request *pb.AcquireRequest, actual *pb.Contender, revision int64) bool {
	state := h.getState(string(request.Name), revision)
	if actual == nil {
		return request.OnlyIfFree && (len(state.queue) > 0 || state.hasTryLock())
	}
	expected := state.findContender(actual.Token)
	if expected.Value == string(request.Value) && request.OnlyIfFree && expected.State != stateGranted {
		return false
	}
	return expected.Key == string(actual.Key) && expected.State == actual.State && expected.Lease == request.Lease
}

func (h *history) isBreakValid(request *pb.BreakRequest, holder *pb.Contender, revision int64) bool {
	isHeld := h.getState(string(request.Name), revision).isHeldBy(request.Token)
	switch {
	case holder == nil:
		return !isHeld
	case request.Immediately:
		return holder.Token == request.Token && !isHeld &&
			h.getState(string(request.Name), revision-1).isHeldBy(request.Token)
	}
	return holder.Token == request.Token && isHeld
}

// listContenders returns the expected response to a request that has either a name or a lease.
func (h *history) listContenders(request *pb.ListContendersRequest, revision int64) (expected []*pb.Contender) {
	for _, name := range h.Names.ListAll() {
		state := h.getState(name, revision)
		for index, contender := range state.queue {
			if name == string(request.Name) || contender.Lease == request.Lease {
				expected = append(expected, contender.describe(name, contender.getForm(), state.getContenderState(index)))
			}
		}
		if name == string(request.Name) && state.hasTryLock() {
			index := 0
			if len(expected) > 0 && expected[0].State != stateWaiting {
				index = 1
			}
			expected = slices.Insert(expected, index, state.nameKey.describe(name, FormTryLock, stateGranted))
		}
	}
	if request.Lease != 0 {
		slices.SortFunc(expected, func(left, right *pb.Contender) int { return cmp.Compare(left.Token, right.Token) })
	}
	return expected
}

func (e *Event) describe(name string, form pb.ContenderForm, state pb.ContenderState) *pb.Contender {
	return &pb.Contender{
		Name: []byte(name), Key: []byte(e.Key), Value: []byte(e.Value), Lease: e.Lease,
		Token: e.Token, ModRevision: e.Revision, State: state, Form: form,
	}
}

// valueRequest is an Acquire or a Proclaim. No two have the same value.
type valueRequest interface {
	GetLease() int64
	GetEpoch() uint64
	GetValue() []byte
}

// checkEpochs requires that a command is executed at most once, and neither after a failure nor after RaiseEpoch.
func (h *history) checkEpochs() {
	raises := map[int64][]Call{}
	for _, call := range h.Calls {
		if request, isRaise := call.Request.(*pb.RaiseEpochRequest); isRaise && call.Response != nil {
			raises[request.Lease] = append(raises[request.Lease], call)
		}
	}
	for _, call := range h.Calls {
		request, hasValue := call.Request.(valueRequest)
		if !hasValue {
			continue
		}
		revisions := h.valueWrites[string(request.GetValue())]
		if len(revisions) > 1 || (len(revisions) == 1 && call.Reason != 0) {
			h.report(checkerOrphans, "%v was executed at the revisions %v", call, revisions)
		}
		for _, raise := range raises[request.GetLease()] {
			isStale := request.GetEpoch() < raise.Response.(*pb.RaiseEpochResponse).Epoch
			if isStale && len(revisions) > 0 && revisions[0] > raise.getRevision() {
				h.report(checkerOrphans, "%v was executed at revision %d, after %v", call, revisions[0], raise)
			}
		}
	}
}

func (h *history) addLoss(previous, event *Event) {
	if event.Lease != previous.Lease || (event.State == stateBroken && previous.State != stateBroken) {
		h.losses = append(h.losses, loss{event.Revision, previous.Lease, previous.Token, event.Lease})
	}
}

// checkLossRevisions requires that each renewal reports the earlier losses that its lease has not requested.
func (h *history) checkLossRevisions() {
	// The keys have no revision.
	isRequested := map[loss]bool{}
	for _, call := range h.Calls {
		switch request := call.Request.(type) {
		case *pb.ReleaseRequest:
			response, isAnswered := call.Response.(*pb.ReleaseResponse)
			if call.Reason == 0 && (!isAnswered || response.PreviousState != 0) {
				isRequested[loss{lease: request.Lease, token: request.Token}] = true
			}
		case *pb.TransferRequest:
			if call.Reason == 0 {
				isRequested[loss{lease: request.Lease, token: request.Token, newLease: request.NewLease}] = true
			}
		}
	}
	lossesByLease := map[int64][]loss{}
	for _, lost := range h.losses {
		if !isRequested[loss{lease: lost.lease, token: lost.token, newLease: lost.newLease}] {
			lossesByLease[lost.lease] = append(lossesByLease[lost.lease], lost)
		}
	}
	for _, call := range h.Calls {
		response, _ := call.Response.(*pb.RenewResponse)
		if response.GetTtlSeconds() == 0 {
			continue
		}
		for _, lost := range lossesByLease[response.Lease] {
			if response.LossRevision < lost.revision && lost.revision <= call.getRevision() {
				h.report(checkerLossRevision, "%v omits the loss %+v", call, lost)
			}
		}
	}
}
