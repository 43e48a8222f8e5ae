package raft

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

var searchDepth = flag.Int("search-depth", 2, "steps of TestExhaustiveSearch from a cluster of three nodes; one more for two nodes, and one less for five")

// searchRoot describes the history of an idle cluster that its first node leads.
type searchRoot struct {
	name                           string
	initialVoterCount, joinerCount int
	// removedID, if not zero, is removed after the joiners were added. Then promotionCount of them are promoted.
	removedID      MemberID
	promotionCount int
	extraDepth     int
	// hasSpares makes the joiners spares.
	hasSpares bool
	// replacement, if set, finally gives the last member a second machine.
	replacement *searchReplacement
}

var searchRoots = []searchRoot{
	{name: "2 voters", initialVoterCount: 2, extraDepth: 1},
	{name: "2 voters and a learner", initialVoterCount: 2, joinerCount: 1},
	{name: "3 voters", initialVoterCount: 3},
	{name: "3 voters and a learner", initialVoterCount: 3, joinerCount: 1},
	{name: "3 voters after 1", initialVoterCount: 2, joinerCount: 2, removedID: 2, promotionCount: 2},
	{name: "4 voters and a learner", initialVoterCount: 4, joinerCount: 1, extraDepth: -1},
	{name: "5 voters after 2", initialVoterCount: 2, joinerCount: 3, promotionCount: 3, extraDepth: -1},
	{name: "3 voters and a spare", initialVoterCount: 3, joinerCount: 1, hasSpares: true},
	{name: "3 voters and 2 spares", initialVoterCount: 3, joinerCount: 2, hasSpares: true, extraDepth: -1},
	{name: "4 voters and a spare", initialVoterCount: 4, joinerCount: 1, hasSpares: true, extraDepth: -1},
	{name: "3 voters, 1 being replaced", initialVoterCount: 3, replacement: &searchReplacement{}},
	{name: "3 voters, 1 replaced", initialVoterCount: 3, replacement: &searchReplacement{isVerified: true}},
	{name: "3 voters, 1 with a witness replaced", initialVoterCount: 3, replacement: &searchReplacement{isVerified: true, hasWitness: true}},
	{name: "5 voters, 1 replaced", initialVoterCount: 5, replacement: &searchReplacement{isVerified: true}, extraDepth: -1},
}

// buildState keeps as old disks those before the first promotion and those at the end.
func (root searchRoot) buildState(useLeaderLease bool) *searchState {
	s := newSearchState(root.initialVoterCount, useLeaderLease)
	runStep := func(step searchStep) {
		s.beginStep(step)
		s.runUntilIdle(s.getAllNodes())
	}
	keepDisks := func() {
		for index := range s.machines {
			s.machines[index].oldDisks = append(s.machines[index].oldDisks, s.machines[index].disk)
		}
	}
	runStep(searchStep{id: 1, kind: stepCampaign})
	for range root.joinerCount {
		s.getMachine(1).proposeChange(ChangeAdd, MemberID(len(s.machines)+1))
		s.runUntilIdle(s.getAllNodes())
		s.addMachine(useLeaderLease)
		runStep(searchStep{id: 1, kind: stepHeartbeat})
		if root.hasSpares {
			s.makeSpare(MemberID(len(s.machines)))
		}
	}
	expectedVoterCount := root.initialVoterCount + root.promotionCount
	if root.removedID != 0 {
		runStep(searchStep{id: 1, kind: stepRemove, argument: root.removedID})
		expectedVoterCount--
	}
	runStep(searchStep{id: 1, kind: stepWrite})
	if root.promotionCount > 0 {
		keepDisks()
		for offset := range root.promotionCount {
			runStep(searchStep{id: 1, kind: stepPromote, argument: MemberID(root.initialVoterCount + offset + 1)})
		}
		runStep(searchStep{id: 1, kind: stepTransfer, argument: MemberID(len(s.machines))})
	}
	keepDisks()
	if root.replacement != nil {
		s.replaceLastMember(*root.replacement)
	}
	if actual := s.membership.CountVoters(); actual != expectedVoterCount || len(s.committedTerms) < 2 {
		panic(fmt.Sprintf("root has %d voters and %d committed entries, expected %d voters", actual, len(s.committedTerms), expectedVoterCount))
	}
	return s
}

// visitedStates maps each fingerprint to the highest remaining depth with which it was reached.
type visitedStates [256]struct {
	mutex  sync.Mutex
	depths map[uint64]int8
}

// recordVisit reports whether the state is new, and whether it must be searched deeper than before.
func (v *visitedStates) recordVisit(fingerprint uint64, remainingDepth int) (isNew, isDeeper bool) {
	shard := &v[byte(fingerprint)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.depths == nil {
		shard.depths = map[uint64]int8{}
	}
	previousDepth, isKnown := shard.depths[fingerprint]
	shard.depths[fingerprint] = max(previousDepth, int8(remainingDepth))
	return !isKnown, int8(remainingDepth) > previousDepth
}

// searcher is one goroutine's depth-first search.
type searcher struct {
	visited    *visitedStates
	stateCount *atomic.Int64
	// states holds one buffer for each remaining depth.
	states  []searchState
	scratch searchState
	path    []searchStep
}

// exploreStep visits the state after each exchange of step, until the connected nodes are idle.
func (r *searcher) exploreStep(parent *searchState, step searchStep, remainingDepth int) {
	s := &r.states[remainingDepth]
	s.copyFrom(parent)
	r.path = append(r.path, step)
	s.beginStep(step)
	var slowID MemberID
	if step.isDiskSlow {
		slowID = step.id
	}
	for isBusy := true; isBusy; {
		r.path[len(r.path)-1].exchangeCount++
		isBusy = s.exchangeMessages(step.connected, slowID)
		isNew, isDeeper := r.visited.recordVisit(s.computeFingerprint(), remainingDepth)
		if isNew {
			r.stateCount.Add(1)
			s.checkSpeculativeReads(s)
			s.checkReads(&r.scratch)
			s.checkDeposedLeaders(&r.scratch)
			s.checkReplacementCompletes(&r.scratch)
		}
		if isDeeper {
			s.checkAvailability(&r.scratch)
			for _, next := range s.listSteps() {
				r.exploreStep(s, next, remainingDepth-1)
			}
		}
	}
	r.path = r.path[:len(r.path)-1]
}

// findViolation returns the first violation after firstStep, with the steps that lead to it.
func (r *searcher) findViolation(root *searchState, firstStep searchStep) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			var steps strings.Builder
			for _, step := range r.path {
				fmt.Fprint(&steps, "\n", step)
			}
			err = fmt.Errorf("%v%s", cause, steps.String())
		}
	}()
	r.exploreStep(root, firstStep, len(r.states)-1)
	return nil
}

// TestExhaustiveSearch tries every sequence of steps up to a depth. docs/simulator.md describes the model.
func TestExhaustiveSearch(t *testing.T) {
	for _, root := range searchRoots {
		for _, useLeaderLease := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, useLeaderLease %t", root.name, useLeaderLease), func(t *testing.T) {
				depth := max(*searchDepth+root.extraDepth, 1)
				var visited visitedStates
				var stateCount atomic.Int64
				group, ctx := errgroup.WithContext(t.Context())
				group.SetLimit(runtime.GOMAXPROCS(0))
				for _, step := range root.buildState(useLeaderLease).listSteps() {
					if ctx.Err() != nil {
						break
					}
					// States share memory with their root, so each goroutine builds its own.
					r := searcher{visited: &visited, stateCount: &stateCount, states: make([]searchState, depth)}
					group.Go(func() error { return r.findViolation(root.buildState(useLeaderLease), step) })
				}
				if err := group.Wait(); err != nil {
					t.Fatal(err)
				}
				t.Logf("%d states within %d steps", stateCount.Load(), depth)
			})
		}
	}
}
