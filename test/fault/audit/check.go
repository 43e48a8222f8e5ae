package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/test/lockcheck"
)

const maxViolationsPerChecker = 10

// Violation is a failed check.
type Violation struct {
	Checker, Description string
}

type reportFunc func(format string, arguments ...any)

var checkers = []struct {
	name  string
	check func(*History, keyChanges, reportFunc)
}{
	{"linearizability", checkLinearizability},
	{"durability", checkDurability},
	{"revisions", checkRevisions},
	{"watch-completeness", checkWatchCompleteness},
	{"lock-exclusion", checkLockExclusion},
	{"fencing", checkFencing},
	{"tenures", checkTenures},
	{"barrier-resets", checkBarrierResets},
	{"orphaned-locks", checkOrphanedLocks},
	{"late-break", checkLateBreaks},
	{"early-expiry", checkEarlyExpiry},
	{"late-expiry", checkLateExpiry},
	{"live-leases", checkLiveLeases},
	{"minority-refusal", checkMinorityRefusal},
	{"access", checkAccess},
}

// CheckHistory runs every checker, and returns the first few violations of each.
func CheckHistory(history *History) (violations []Violation) {
	changes := history.indexChanges()
	violationCounts := map[string]int{}
	report := func(checkerName, format string, arguments ...any) {
		violationCounts[checkerName]++
		if violationCounts[checkerName] <= maxViolationsPerChecker {
			violations = append(violations, Violation{Checker: checkerName, Description: fmt.Sprintf(format, arguments...)})
		}
	}
	for _, checker := range checkers {
		checker.check(history, changes, func(format string, arguments ...any) { report(checker.name, format, arguments...) })
	}
	lockcheck.CheckRecord(history.addLockEvents(history.Coordination), report)
	lockcheck.CheckPrimitives(history.addLockEvents(history.Primitives), report)
	return violations
}

// listWrittenKeys returns the keys that the operation changes if it takes effect.
func (o *Operation) listWrittenKeys() []string {
	if o.Kind == Append {
		return []string{o.Key + "a", o.Key + "b"}
	}
	return []string{o.Key}
}

// checkDurability checks that every acknowledged write is among the changes, and that every endpoint ends in the state that they produce.
func checkDurability(history *History, changes keyChanges, report reportFunc) {
	for _, operation := range history.Operations {
		if !operation.HasChanged {
			continue
		}
		for _, key := range operation.listWrittenKeys() {
			change := changes.findChange(key, operation.Revision)
			if change == nil || change.Revision != operation.Revision || change.Value != operation.Value {
				report("acknowledged write %+v is lost; the last change of %q at its revision is %+v", operation, key, change)
			}
		}
	}
	for endpoint, state := range history.FinalStates {
		for key := range changes {
			if expected := changes.getState(key, history.FinalRevision); state[key] != expected {
				report("%s ends with %q = %+v, expected %+v", endpoint, key, state[key], expected)
			}
		}
		for key := range state {
			if changes[key] == nil {
				report("%s ends with %q, which no change created", endpoint, key)
			}
		}
	}
}

// checkRevisions checks that revisions are unique, follow real time, and identify the state that a response shows.
func checkRevisions(history *History, changes keyChanges, report reportFunc) {
	checkChangeSequence(history, changes, report)
	var acknowledged []*Operation
	writes := map[int64]*Operation{}
	for index := range history.Operations {
		operation := &history.Operations[index]
		if operation.Kind == Append {
			if first, second := changes.getState(operation.Key+"a", history.FinalRevision), changes.getState(operation.Key+"b", history.FinalRevision); first != second {
				report("transaction %+v is not one change: its keys are %+v and %+v", *operation, first, second)
			}
		}
		if !operation.IsAcknowledged || operation.Kind == Renew {
			continue
		}
		acknowledged = append(acknowledged, operation)
		if operation.HasChanged {
			if other := writes[operation.Revision]; other != nil {
				report("writes %+v and %+v share a revision", *other, *operation)
			}
			writes[operation.Revision] = operation
		}
		if expected := changes.getState(operation.Key, operation.getBaseRevision()); operation.Observed != expected {
			report("%+v does not show the state at its revision, %+v", *operation, expected)
		}
	}

	byEnd := slices.SortedFunc(slices.Values(acknowledged), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(acknowledged, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	newest := &Operation{}
	for _, operation := range acknowledged {
		for ; len(byEnd) > 0 && byEnd[0].End < operation.Start; byEnd = byEnd[1:] {
			if byEnd[0].Revision > newest.Revision {
				newest = byEnd[0]
			}
		}
		if operation.getBaseRevision() < newest.Revision {
			report("%+v executed before the revision of the completed %+v", *operation, *newest)
		}
	}
}

// getBaseRevision returns the revision of the state on which the operation executed.
func (o *Operation) getBaseRevision() int64 {
	if o.HasChanged {
		return o.Revision - 1
	}
	return o.Revision
}

// checkChangeSequence uses each key's version counter to find changes that are missing, repeated or reordered.
func checkChangeSequence(history *History, changes keyChanges, report reportFunc) {
	if !slices.IsSortedFunc(history.Changes, func(a, b Change) int { return cmp.Compare(a.Revision, b.Revision) }) {
		report("the changes are not in revision order")
	}
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		previous := &Change{IsDelete: true}
		for _, change := range changes[key] {
			isValid := change.Version == previous.Version+1 && change.CreateRevision == previous.CreateRevision
			if change.IsDelete {
				isValid = !previous.IsDelete
			} else if previous.IsDelete {
				isValid = change.Version == 1 && change.CreateRevision == change.Revision
			}
			if !isValid || change.Revision <= previous.Revision {
				report("change %+v cannot follow %+v", *change, *previous)
			}
			previous = change
		}
	}
}

// checkWatchCompleteness checks that each watcher received exactly the changes in its range, in order, and each revision in one response.
func checkWatchCompleteness(history *History, _ keyChanges, report reportFunc) {
	digests := make([]uint32, len(history.Changes))
	for index := range history.Changes {
		digests[index] = history.Changes[index].computeDigest()
	}
	for _, watch := range history.Watches {
		if watch.IsCanceledSilently {
			report("%s was canceled without a compact revision: %s", watch.Name, watch.CancelReason)
		}
		if err := compareDeliveries(history, digests, &watch); err != nil {
			report("%s, from revision %d: %v", watch.Name, watch.StartRevision, err)
		}
	}
}

func compareDeliveries(history *History, digests []uint32, watch *Watch) error {
	remaining, previousRevision := watch.Deliveries, int64(0)
	for index := range history.Changes {
		change := &history.Changes[index]
		if change.Revision < watch.StartRevision || !strings.HasPrefix(change.Key, watch.Prefix) {
			continue
		}
		switch {
		case len(remaining) == 0 && change.Revision > max(watch.ThroughRevision, previousRevision):
			return nil
		case len(remaining) == 0:
			return fmt.Errorf("%+v was never delivered", *change)
		case remaining[0].Revision != change.Revision || remaining[0].Digest != digests[index]:
			return fmt.Errorf("received %+v after revision %d, expected %+v", remaining[0], previousRevision, *change)
		case remaining[0].IsFirstInResponse && change.Revision == previousRevision:
			return fmt.Errorf("revision %d is split between responses", change.Revision)
		}
		remaining, previousRevision = remaining[1:], change.Revision
	}
	if len(remaining) > 0 && remaining[0].Revision <= history.FinalRevision {
		return fmt.Errorf("received %+v after the last change", remaining[0])
	}
	return nil
}

// checkMinorityRefusal checks that no request both started and succeeded while its endpoint was isolated.
func checkMinorityRefusal(history *History, _ keyChanges, report reportFunc) {
	isolations := map[string][]Isolation{}
	for _, isolation := range history.Isolations {
		isolations[isolation.Endpoint] = append(isolations[isolation.Endpoint], isolation)
	}
	for _, operation := range history.Operations {
		for _, isolation := range isolations[operation.Endpoint] {
			start := isolation.Start
			if operation.Kind == Get || operation.Kind == ReadRevision {
				start += isolation.ReadGrace
			}
			if operation.IsAcknowledged && operation.Start > start && operation.End < isolation.End {
				report("%+v succeeded during %+v", operation, isolation)
			}
		}
	}
}
