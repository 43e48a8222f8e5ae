package lockmodel

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var (
	faultCount = flag.Int("faults", 2, "timeouts, breaks and writes of the key NAME in a schedule")
	isThorough = flag.Bool("thorough", false, "add lost messages for three actors, and a fourth request for shares")
)

// scenario selects the actors of one search. An actor without attempts takes no step.
type scenario struct {
	forms         [actorCount]form
	attemptCounts [actorCount]int8
	faultCount    int
	writesName    bool
	hasOverload   bool
	omitted       rule
}

// transition is an action of an actor.
type transition struct {
	action *action
	actor  int8
}

func (s *scenario) listTransitions() (transitions []transition) {
	addActions := func(actions []action, actor int8) {
		for index := range actions {
			transitions = append(transitions, transition{&actions[index], actor})
		}
	}
	addActions(environmentActions, 0)
	for actor := range int8(actorCount) {
		if s.attemptCounts[actor] > 0 {
			addActions(commonActions, actor)
			addActions(actionsByForm[s.forms[actor]], actor)
		}
	}
	return transitions
}

func (s *scenario) buildInitialWorld() world {
	initial := world{server: server{revision: 1}, remainingFaults: int8(s.faultCount)}
	for index, attemptCount := range s.attemptCounts {
		if attemptCount > 0 {
			initial.server.leases[index].remainingTicks = ttlTicks
			initial.actors[index] = actor{remainingAttempts: attemptCount, leaseTicks: ttlTicks, epoch: 1}
		}
	}
	return initial
}

// runTransition replaces s by the step from source, and reports whether it is enabled.
func (s *step) runTransition(source *world, t transition) bool {
	*s = step{world: *source, scenario: s.scenario}
	if !t.action.run(s, t.actor, &s.actors[t.actor]) {
		return false
	}
	for index, a := range s.actors {
		if a.phase == idle && s.server.contenders[index].state != absent {
			s.violation = fmt.Sprintf("actor %d is idle, but has a contender", index)
		}
	}
	return true
}

func (s *server) appendRevisions(fields []*revision) []*revision {
	for index := range actorCount {
		fields = append(fields, &s.leases[index].lossRevision, &s.contenders[index].token)
	}
	return append(fields, &s.revision, &s.name.token)
}

// renumberRevisions replaces each nonzero revision by its rank, so that states which differ only in gaps are equal.
func renumberRevisions(fields []*revision) {
	var ranks [64]revision
	for _, field := range fields {
		ranks[*field] = 1
	}
	ranks[0] = 0
	for index := 1; index < len(ranks); index++ {
		ranks[index] += ranks[index-1]
	}
	for _, field := range fields {
		*field = ranks[*field]
	}
}

func (w *world) normalizeRevisions() {
	fields := w.server.appendRevisions(make([]*revision, 0, 32))
	for index := range w.actors {
		a := &w.actors[index]
		fields = append(fields, &a.token, &a.lastToken, &a.verifiedRevision, &a.sent.token, &a.late.token, &a.renewal.lossRevision)
	}
	renumberRevisions(fields)
}

// serverStep identifies a command in a state of the server.
type serverStep struct {
	server  server
	command modelCommand
}

// searchResult has the shortest schedule with a violation, if there is one, and one schedule that ends with each serverStep.
type searchResult struct {
	stateCount        int
	violation         string
	violatingSchedule []transition
	serverSchedules   map[serverStep][]transition
}

// searchStates visits all reachable states, breadth first.
func (s *scenario) searchStates() searchResult {
	type node struct {
		world       world
		parentIndex int32
		transition  uint8
	}
	nodes, transitions := []node{{world: s.buildInitialWorld()}}, s.listTransitions()
	buildSchedule := func(index int, last transition) []transition {
		schedule := []transition{last}
		for ; index > 0; index = int(nodes[index].parentIndex) {
			schedule = append(schedule, transitions[nodes[index].transition])
		}
		slices.Reverse(schedule)
		return schedule
	}
	result := searchResult{serverSchedules: map[serverStep][]transition{}}
	visited, next := map[world]struct{}{nodes[0].world: {}}, &step{scenario: s}
	for index := 0; index < len(nodes); index++ {
		for transitionIndex, t := range transitions {
			if !next.runTransition(&nodes[index].world, t) {
				continue
			}
			if next.violation != "" {
				return searchResult{violation: next.violation, violatingSchedule: buildSchedule(index, t)}
			}
			if next.applied.kind != noCommand {
				key := serverStep{nodes[index].world.server, next.applied}
				renumberRevisions(key.server.appendRevisions(append(make([]*revision, 0, 16), &key.command.token)))
				if result.serverSchedules[key] == nil {
					result.serverSchedules[key] = buildSchedule(index, t)
				}
			}
			next.normalizeRevisions()
			if _, isVisited := visited[next.world]; !isVisited {
				visited[next.world] = struct{}{}
				nodes = append(nodes, node{next.world, int32(index), uint8(transitionIndex)})
			}
		}
	}
	result.stateCount = len(nodes)
	return result
}

func (s *scenario) formatSchedule(schedule []transition) string {
	var lines []string
	for _, t := range schedule {
		lines = append(lines, fmt.Sprintf("%d (%v): %s", t.actor, s.forms[t.actor], t.action.name))
	}
	return strings.Join(lines, "\n")
}

// listScenarios returns a package with two attempts beside each other form, and one with a single attempt beside each pair of forms.
// Under overload, which multiplies the states, it has one attempt beside each of etcd's forms.
func listScenarios() map[string]*scenario {
	scenarios, first := map[string]*scenario{}, promptPackageForm
	if *isThorough {
		first = packageForm
	}
	for second := promptPackageForm; second < formCount; second++ {
		scenarios[second.String()] = &scenario{
			forms: [actorCount]form{packageForm, second}, attemptCounts: [actorCount]int8{2, 1}, faultCount: *faultCount,
			writesName: second != version4PackageForm,
		}
		for third := second; third < formCount; third++ {
			scenarios[second.String()+" and "+third.String()] = &scenario{
				forms: [actorCount]form{first, second, third}, attemptCounts: [actorCount]int8{1, 1, 1}, faultCount: *faultCount,
				writesName: third != version4PackageForm,
			}
		}
	}
	for _, second := range []form{serviceForm, mutexForm, tryLockForm} {
		scenarios[second.String()+" under overload"] = &scenario{
			forms: [actorCount]form{packageForm, second}, attemptCounts: [actorCount]int8{1, 1}, faultCount: *faultCount - 1,
			hasOverload: true,
		}
	}
	return scenarios
}

func TestNoScheduleViolatesLock(t *testing.T) {
	for name, s := range listScenarios() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := s.searchStates()
			if result.violation != "" {
				t.Fatalf("%s after:\n%s", result.violation, s.formatSchedule(result.violatingSchedule))
			}
			t.Logf("%d states, %d steps of the server", result.stateCount, len(result.serverSchedules))
			for _, schedule := range result.serverSchedules {
				if err := s.replaySchedule(schedule); err != nil {
					t.Fatalf("the state machine differs from the model: %v, in:\n%s", err, s.formatSchedule(schedule))
				}
			}
		})
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for omitted, name := range map[rule]string{
		ruleExtendedNotice:    "mutex under overload",
		ruleGuard:             "try-lock",
		ruleNoOvertaking:      "mutex and try-lock",
		ruleTryLockDelays:     "try-lock",
		ruleEpoch:             "mutex",
		ruleReleaseNamesToken: "mutex",
		ruleNotice:            "mutex",
		ruleUnrenewable:       "mutex",
		ruleLossRevision:      "mutex",
		ruleGrantDeadline:     "mutex",
	} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			s := listScenarios()[name]
			s.omitted = omitted
			result := s.searchStates()
			if result.violation == "" {
				t.Fatalf("%d states have no violation without this rule, expected one", result.stateCount)
			}
			t.Logf("%s after %d steps", result.violation, len(result.violatingSchedule))
		})
	}
}
