package lockcheck

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	pb "quorate/api/coordinationpb"
)

// lockState is the state of one name from revision on. Each key is represented by its last event.
type lockState struct {
	revision int64
	// queue holds the contenders in the order of their tokens.
	queue []Event
	// nameKey is the key NAME, or the zero value.
	nameKey Event
	// exemptToken is that of the holder which last attached NAME to its own lease. That key is no second holder.
	exemptToken int64
}

// lifetime summarizes the events of a contender or a try-lock.
type lifetime struct {
	hasHeld bool
	// deletion is nil while the key exists.
	deletion *Event
}

// history indexes a Record.
type history struct {
	*Record
	report ReportFunc
	locks  map[string][]lockState
	// lifetimes is indexed by token.
	lifetimes map[int64]*lifetime
	// valueWrites holds the revisions at which a contender of Acquire got each value.
	valueWrites map[string][]int64
	losses      []loss
}

func (e *Event) getForm() pb.ContenderForm {
	switch {
	case e.State == 0:
		return FormClientKey
	case e.Value == "":
		return FormServiceCall
	}
	return FormCoordination
}

func (e *Event) isAcquiredHolder() bool {
	return e.getForm() == FormCoordination && e.State >= stateGranted
}

// getFirstContender returns the zero value for an empty queue.
func (s *lockState) getFirstContender() Event {
	if len(s.queue) == 0 {
		return Event{}
	}
	return s.queue[0]
}

func (s *lockState) hasGuard() bool {
	return s.nameKey.Lease != 0 && strings.HasPrefix(s.nameKey.Value, s.nameKey.Key+"/")
}

func (s *lockState) hasTryLock() bool { return s.nameKey.Lease != 0 && !s.hasGuard() }

// getContenderState also derives the state of a client's key.
func (s *lockState) getContenderState(index int) pb.ContenderState {
	if index == 0 {
		return cmp.Or(s.queue[index].State, stateGranted)
	}
	return cmp.Or(s.queue[index].State, stateWaiting)
}

// findContender returns the contender with token and its effective state, or the zero value.
func (s *lockState) findContender(token int64) Event {
	index := slices.IndexFunc(s.queue, func(contender Event) bool { return contender.Token == token })
	if index < 0 {
		return Event{}
	}
	contender := s.queue[index]
	contender.State = s.getContenderState(index)
	return contender
}

func (s *lockState) isHeldBy(token int64) bool {
	return s.findContender(token).State >= stateGranted || (s.hasTryLock() && s.nameKey.Token == token)
}

func (s *lockState) isGrantDue() bool {
	if len(s.queue) == 0 || s.queue[0].State != stateWaiting {
		return false
	}
	return s.queue[0].getForm() == FormServiceCall || !s.hasTryLock()
}

func (h *history) getState(name string, revision int64) *lockState {
	states := h.locks[name]
	count := sort.Search(len(states), func(index int) bool { return states[index].revision > revision })
	if count == 0 {
		return &lockState{}
	}
	return &states[count-1]
}

func (h *history) getLatestState(name string) *lockState { return h.getState(name, math.MaxInt64) }

// checkNoGrantIsDue relies on a workload with too few names for a backlog of grants.
func (h *history) checkNoGrantIsDue(occasion string) {
	for _, name := range h.Names.ListAll() {
		if state := h.getLatestState(name); state.isGrantDue() {
			h.report(checkerGrants, "%s, %+v still waits at a lock that is free since revision %d",
				occasion, state.queue[0], state.revision)
		}
	}
}

func (h *history) addRevision(events []Event) {
	first := &events[0]
	replaced := h.getLatestState(h.Names.parseName(first.Key)).findContender(first.Token)
	if len(events) > 1 || first.State != stateGranted || replaced.State != stateWaiting {
		h.checkNoGrantIsDue("at revision " + strconv.FormatInt(first.Revision, 10))
	}
	var names []string
	for index := range events {
		event := &events[index]
		name := h.Names.parseName(event.Key)
		if previous := h.getLatestState(name); previous.revision != event.Revision {
			names = append(names, name)
			next := *previous
			next.revision = event.Revision
			next.queue = slices.Clone(previous.queue)
			h.locks[name] = append(h.locks[name], next)
		}
		switch state := h.getLatestState(name); event.Key {
		case name:
			h.changeNameKey(state, event)
		case name + fencedSuffix:
			// An invalid value yields the token 0, which no holder has.
			if token, _ := strconv.ParseInt(event.Value, 10, 64); event.Token != 0 && !state.isHeldBy(token) {
				h.report(checkerFencing, "%+v was written by no holder of %+v", *event, *state)
			}
		default:
			h.changeContender(state, event)
		}
	}
	for _, name := range names {
		h.checkState(h.getLatestState(name))
	}
}

func (h *history) changeNameKey(state *lockState, event *Event) {
	hadTryLock := state.hasTryLock()
	if event.Token == 0 {
		h.getLifetime(state.nameKey.Token).deletion = event
		state.nameKey = Event{}
		return
	}
	state.nameKey = *event
	if hadTryLock || !state.hasTryLock() {
		return
	}
	h.getLifetime(event.Token).hasHeld = true
	state.exemptToken = 0
	if first := state.getFirstContender(); first.isAcquiredHolder() && first.Lease == event.Lease {
		state.exemptToken = first.Token
		return
	}
	for _, contender := range state.queue {
		if contender.getForm() == FormCoordination && contender.State == stateWaiting {
			h.report(checkerArrivalOrder, "the try-lock %+v passed %+v", *event, contender)
		}
	}
}

func (h *history) getLifetime(token int64) *lifetime {
	if h.lifetimes[token] == nil {
		h.lifetimes[token] = &lifetime{}
	}
	return h.lifetimes[token]
}

func (h *history) changeContender(state *lockState, event *Event) {
	var previous Event
	index := slices.IndexFunc(state.queue, func(contender Event) bool { return contender.Key == event.Key })
	if index >= 0 {
		previous = state.queue[index]
	}
	switch {
	case index < 0 && event.Token == event.Revision:
		state.queue = append(state.queue, *event)
	case index >= 0 && event.Token == 0:
		h.getLifetime(previous.Token).deletion = event
		state.queue = slices.Delete(state.queue, index, index+1)
	case index >= 0 && event.Token == previous.Token && isValidTransition(&previous, event):
		state.queue[index] = *event
	default:
		h.report(checkerGrants, "%+v cannot follow %+v", *event, previous)
	}
	if event.getForm() == FormCoordination && event.Value != previous.Value {
		h.valueWrites[event.Value] = append(h.valueWrites[event.Value], event.Revision)
	}
	if previous.getForm() == FormCoordination {
		h.addLoss(&previous, event)
	}
}

// isValidTransition allows one step from waiting to granted to broken, which keeps the value and the lease.
func isValidTransition(previous, event *Event) bool {
	if event.State == previous.State {
		return true
	}
	return previous.State != 0 && event.State == previous.State+1 &&
		event.Value == previous.Value && event.Lease == previous.Lease
}

// checkState checks the exclusion and the order of grants at one revision.
func (h *history) checkState(state *lockState) {
	first := state.getFirstContender()
	if state.isHeldBy(first.Token) {
		h.getLifetime(first.Token).hasHeld = true
	}
	for index, contender := range state.queue {
		switch {
		case index == 0 || contender.State < stateGranted:
		case first.State == stateWaiting:
			h.report(checkerArrivalOrder, "%+v was granted before %+v", contender, first)
		default:
			h.report(checkerExclusion, "%+v and %+v hold the lock at revision %d", first, contender, state.revision)
		}
	}
	if first.isAcquiredHolder() && state.hasTryLock() && state.exemptToken != first.Token {
		h.report(checkerExclusion, "%+v and %+v hold the lock at revision %d", first, state.nameKey, state.revision)
	}
	if state.hasGuard() && (!first.isAcquiredHolder() || state.nameKey.Value != first.Key) {
		h.report(checkerOrphans, "the guard %+v has no holder at revision %d", state.nameKey, state.revision)
	}
}

// checkHolds checks exclusion and token order in real time.
func (h *history) checkHolds() {
	var holds []Hold
	for _, hold := range h.Holds {
		switch life := h.getLifetime(hold.Token); {
		case !life.hasHeld:
			h.report(checkerExclusion, "%+v held its lock at no revision", hold)
		case hold.Name == h.Names.GetUnprotected() || hold.Start >= hold.End:
		case life.deletion != nil && life.deletion.Time < hold.End:
			h.report(checkerExclusion, "%+v lost its key without notice, by %+v", hold, *life.deletion)
			fallthrough
		default:
			holds = append(holds, hold)
		}
	}
	slices.SortStableFunc(holds, func(left, right Hold) int { return cmp.Compare(left.Start, right.Start) })
	// Within each set, all forms exclude each other.
	for _, forms := range [][]pb.ContenderForm{
		{FormCoordination, FormServiceCall, FormClientKey},
		{FormCoordination, FormTryLock},
	} {
		predecessors := map[string]Hold{}
		for _, hold := range holds {
			if !slices.Contains(forms, hold.Form) {
				continue
			}
			if predecessor := predecessors[hold.Name]; hold.Start < predecessor.End {
				h.report(checkerExclusion, "%+v overlaps %+v", hold, predecessor)
			} else if hold.Token <= predecessor.Token {
				h.report(checkerFencing, "the token of %+v is not above that of its predecessor %+v", hold, predecessor)
			}
			predecessors[hold.Name] = hold
		}
	}
}
