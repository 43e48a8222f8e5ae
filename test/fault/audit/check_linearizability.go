package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const porcupineTimeout = time.Minute

// registerModel takes an *Operation as its input. Every response shows the key's previous state.
var registerModel = porcupine.Model{
	Init: func() any { return KeyState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(KeyState), input.(*Operation)
		shouldChange := operation.Kind == Put ||
			operation.Kind == CompareAndSwap && operation.ExpectedRevision == current.Revision ||
			operation.Kind == Delete && current != KeyState{}
		switch {
		case operation.Observed != current || operation.HasChanged != shouldChange:
			return false, current
		case !shouldChange:
			return true, current
		case operation.Kind == Delete:
			return true, KeyState{}
		}
		return true, KeyState{Value: operation.Value, Revision: operation.Revision}
	},
}

// checkLinearizability runs Porcupine on each register.
func checkLinearizability(history *History, changes keyChanges, report reportFunc) {
	registers := map[string][]Operation{}
	for _, operation := range history.Operations {
		if operation.Kind != Append && operation.Key != "" {
			registers[operation.Key] = append(registers[operation.Key], operation)
		}
	}
	for key, operations := range registers {
		var input []porcupine.Operation
		for _, operation := range dropImpliedReads(resolveUnknownWrites(operations, changes[key], report), changes) {
			input = append(input, porcupine.Operation{Input: &operation, Call: int64(operation.Start), Return: int64(operation.End)})
		}
		if result := porcupine.CheckOperationsTimeout(registerModel, input, porcupineTimeout); result != porcupine.Ok {
			report("Porcupine's result for the %d operations on %q is %s", len(input), key, result)
		}
	}
}

// resolveUnknownWrites returns the acknowledged operations of one key, and those unacknowledged writes that
// have a change, without an end time. Leaving the others out keeps the search linear. It is sound,
// because an operation that observed one of them then has no linearization.
func resolveUnknownWrites(operations []Operation, changes []*Change, report reportFunc) (resolved []Operation) {
	acknowledgedRevisions := map[int64]bool{}
	// unknown lists writes by value and then by start time. All deletions have the empty value.
	unknown := map[string][]Operation{}
	slices.SortFunc(operations, func(a, b Operation) int { return cmp.Compare(a.Start, b.Start) })
	for _, operation := range operations {
		if operation.IsAcknowledged {
			resolved = append(resolved, operation)
			if operation.HasChanged {
				acknowledgedRevisions[operation.Revision] = true
			}
		} else if operation.Kind != Get {
			unknown[operation.Value] = append(unknown[operation.Value], operation)
		}
	}
	var state KeyState
	for _, change := range changes {
		previous := state
		state = change.getState()
		if acknowledgedRevisions[change.Revision] {
			continue
		}
		candidates := unknown[change.Value]
		if len(candidates) == 0 {
			report("no request explains %+v: a write was executed twice, or was reported as not executed", *change)
			continue
		}
		write := candidates[0]
		unknown[change.Value] = candidates[1:]
		write.End, write.HasChanged, write.Revision, write.Observed = math.MaxInt64, true, change.Revision, previous
		resolved = append(resolved, write)
	}
	return resolved
}

// dropImpliedReads keeps two of the reads of each state: the one that ends first and the one that starts last.
// A state exists for one interval, so if that overlaps both, it overlaps every other read. Without
// this, the search is exponential in the number of reads that waited together for a paused replica.
func dropImpliedReads(operations []Operation, changes keyChanges) (kept []Operation) {
	type stateID struct {
		observed KeyState
		// change distinguishes the intervals in which the key was absent.
		change *Change
	}
	reads := map[stateID][]Operation{}
	for _, operation := range operations {
		if operation.Kind == Get {
			id := stateID{observed: operation.Observed, change: changes.findChange(operation.Key, operation.Revision)}
			reads[id] = append(reads[id], operation)
		} else {
			kept = append(kept, operation)
		}
	}
	for _, group := range reads {
		kept = append(kept, slices.MinFunc(group, func(a, b Operation) int { return cmp.Compare(a.End, b.End) }))
		if len(group) > 1 {
			kept = append(kept, slices.MaxFunc(group, func(a, b Operation) int { return cmp.Compare(a.Start, b.Start) }))
		}
	}
	return kept
}
