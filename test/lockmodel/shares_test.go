package lockmodel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This file models two names with shares, groups and AcquireAny. Their clients follow the protocol that the model of
// one name checks, so here each request arrives at once, and a state is the list of current requests in their order.

const (
	nameCount = 2
	// The search adds the last request only with -thorough, which has 11 times as many steps.
	maxRequests  = 4
	nameCapacity = 2
	// exclusiveWeight does not fit beside any other weight.
	exclusiveWeight = nameCapacity + 1
)

type requestKind int8

const (
	acquireKind requestKind = iota
	anyKind
	clientKeyKind
	// A try-lock is always for name 0.
	tryLockKind
)

// request is a lease's claim on the names for which its weight is not 0. A waiter of AcquireAny has none.
type request struct {
	kind      requestKind
	weights   [nameCount]int8
	state     contenderState
	isGuarded bool
}

var modelRequests = []request{
	{weights: [nameCount]int8{exclusiveWeight, 0}},
	{weights: [nameCount]int8{0, exclusiveWeight}},
	{weights: [nameCount]int8{1, 0}},
	{weights: [nameCount]int8{2, 0}},
	{weights: [nameCount]int8{1, exclusiveWeight}},
	{weights: [nameCount]int8{exclusiveWeight, 1}},
	{kind: anyKind},
	{kind: clientKeyKind, weights: [nameCount]int8{exclusiveWeight, 0}},
	{kind: tryLockKind},
}

// requestList ends at the first request whose state is absent.
type requestList [maxRequests]request

func (l *requestList) countRequests() (count int) {
	for count < maxRequests && l[count].state != absent {
		count++
	}
	return count
}

func (l *requestList) hasTryLock() bool {
	return slices.ContainsFunc(l[:], func(r request) bool { return r.kind == tryLockKind })
}

// findFirst returns the index of the oldest contender of name, or -1.
func (l *requestList) findFirst(name int) int {
	return slices.IndexFunc(l[:], func(r request) bool { return r.weights[name] != 0 })
}

func (l *requestList) isUnused(name int) bool {
	return l.findFirst(name) < 0 && (name != 0 || !l.hasTryLock())
}

// isDue reports whether the request at index and all earlier ones fit on each of its names.
func (l *requestList) isDue(index int) bool {
	for name, weight := range l[index].weights {
		var sum int8
		for _, earlier := range l[:index] {
			sum += earlier.weights[name]
		}
		if weight != 0 && ((sum != 0 && sum+weight > nameCapacity) || (name == 0 && l.hasTryLock())) {
			return false
		}
	}
	return true
}

// grantWaiters takes the name of a waiter of AcquireAny from selectName, if several are unused.
func (l *requestList) grantWaiters(selectName func(index int) int) {
	for index := range l {
		r := &l[index]
		switch {
		case r.state != waiting:
		case r.kind == acquireKind && l.isDue(index):
			r.state = granted
		case r.kind == anyKind && (l.isUnused(0) || l.isUnused(1)):
			name := selectName(index)
			if !l.isUnused(name) {
				name = 1 - name
			}
			r.weights[name] = exclusiveWeight
			r.state = granted
		}
	}
}

// addRequest reports whether the list has grown.
func (l *requestList) addRequest(added request) bool {
	switch added.kind {
	case tryLockKind:
		if first := l.findFirst(0); first >= 0 && l[first].state >= granted {
			l[first].isGuarded = true
		}
		isProtected := slices.ContainsFunc(l[:], func(r request) bool { return r.weights[0] != 0 && r.state >= waiting })
		if isProtected || l.hasTryLock() {
			return false
		}
		added.state = foreign
	case clientKeyKind:
		added.state = foreign
	default:
		added.state = waiting
	}
	l[l.countRequests()] = added
	return true
}

// findViolation checks exclusion, and that the requests cannot all wait for each other.
func (l *requestList) findViolation() string {
	hasHolder := false
	for name := range nameCount {
		var holderCount, sum int8
		for index, r := range l {
			if r.weights[name] != 0 && (r.state >= granted || (r.kind == clientKeyKind && index == l.findFirst(name))) {
				holderCount++
				sum += r.weights[name]
				if name == 0 && r.kind != clientKeyKind && l.hasTryLock() {
					return "a holder runs beside a try-lock"
				}
			}
		}
		if holderCount > 1 && sum > nameCapacity {
			return fmt.Sprintf("the holders of name %d exceed its capacity", name)
		}
		hasHolder = hasHolder || holderCount > 0
	}
	if l.countRequests() > 0 && !hasHolder && !l.hasTryLock() {
		return "all requests wait"
	}
	return ""
}

type changeKind string

const (
	addChange     changeKind = "add"
	releaseChange changeKind = "release"
	// deleteChange deletes the request's last key, and releaseChange names its first.
	deleteChange changeKind = "delete"
	breakChange  changeKind = "break"
)

// change has an index of modelRequests for addChange, and otherwise of the requestList.
type change struct {
	kind  changeKind
	index int
}

func (l *requestList) listChanges() (changes []change) {
	if count := l.countRequests(); count < maxRequests-1 || (*isThorough && count < maxRequests) {
		for index := range modelRequests {
			changes = append(changes, change{addChange, index})
		}
	}
	isBroken := func(r request) bool { return r.state == broken }
	for index, r := range l[:l.countRequests()] {
		changes = append(changes, change{deleteChange, index})
		if r.state >= waiting {
			changes = append(changes, change{releaseChange, index})
		}
		if r.state == granted && !slices.ContainsFunc(l[:], isBroken) {
			changes = append(changes, change{breakChange, index})
		}
	}
	return changes
}

func TestNoScheduleViolatesSharesOrGroups(t *testing.T) {
	t.Parallel()
	schedules := [][]change{nil}
	lists := []requestList{{}}
	isVisited := map[requestList]bool{{}: true}
	stepCount := 0
	for index := 0; index < len(lists); index++ {
		for _, next := range lists[index].listChanges() {
			schedule := append(slices.Clip(schedules[index]), next)
			list, violation := replayChanges(schedule)
			if violation != "" {
				t.Fatalf("%s in %+v after %s", violation, list, strings.ReplaceAll(fmt.Sprint(schedule), "} {", ", "))
			}
			stepCount++
			if !isVisited[list] {
				isVisited[list] = true
				lists = append(lists, list)
				schedules = append(schedules, schedule)
			}
		}
	}
	t.Logf("%d states, %d steps", len(lists), stepCount)
}
