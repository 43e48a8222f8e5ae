package report

import (
	"encoding/xml"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func recordRequests(outcomes *Outcomes, count int, scheduledTime, latency time.Duration, hasFailed bool) {
	for range count {
		outcomes.RecordRequest(scheduledTime, latency, hasFailed)
	}
}

func TestBadSecondThresholds(t *testing.T) {
	for name, test := range map[string]struct {
		failedCount, delayedCount int
		latency                   time.Duration
		expectedCount             int
	}{
		"0.1% fail":                  {failedCount: 2},
		"over 0.1% fail":             {failedCount: 3, expectedCount: 1},
		"many take 250 ms":           {delayedCount: 100, latency: 250 * time.Millisecond},
		"over 0.1% take longer":      {delayedCount: 3, latency: 251 * time.Millisecond, expectedCount: 1},
		"failed and slow ones total": {failedCount: 2, delayedCount: 1, latency: time.Minute, expectedCount: 1},
		"a slow failure counts once": {failedCount: 2, latency: time.Minute},
	} {
		var e Endurance
		recordRequests(&e.Seconds, 100, -time.Millisecond, 0, true)
		recordRequests(&e.Seconds, 2000-test.failedCount-test.delayedCount, 0, time.Millisecond, false)
		recordRequests(&e.Seconds, test.failedCount, 0, test.latency, true)
		recordRequests(&e.Seconds, test.delayedCount, 0, test.latency, false)
		if count, _ := e.countBadSeconds(); count != test.expectedCount {
			t.Errorf("%s: %d bad seconds in %+v, expected %d", name, count, e.Seconds, test.expectedCount)
		}
	}
}

func TestBadSecondsAreCountedAfterMergeAndByFault(t *testing.T) {
	first := &Endurance{Faults: []Fault{{Name: "a", StartSeconds: 3.1, EndSeconds: 4}, {Name: "<b>", StartSeconds: 6}}}
	second := &Endurance{Faults: []Fault{{Name: "<b>", StartSeconds: 6.5, EndSeconds: 7}}}
	// No request of second 8 ends.
	for _, index := range []int{0, 1, 2, 3, 4, 5, 6, 7, 9} {
		recordRequests(&first.Seconds, 100, time.Duration(index)*time.Second, 0, false)
		recordRequests(&second.Seconds, 2000, time.Duration(index)*time.Second, 0, false)
	}
	// Second 1 is bad only within the first process.
	recordRequests(&first.Seconds, 1, time.Second, 0, true)
	for _, index := range []int{0, 2, 3, 4, 7} {
		recordRequests(&second.Seconds, 10, time.Duration(index)*time.Second, 5*time.Second, false)
	}
	merged, err := MergeResults([]*Result{{HasObjective: true, Endurance: second}, {Endurance: first}})
	if err != nil {
		t.Fatal(err)
	}
	expectedCounts := map[string]int{"": 1, "a": 3, "<b>": 2}
	if _, counts := merged.Endurance.countBadSeconds(); !maps.Equal(counts, expectedCounts) {
		t.Errorf("bad seconds by fault are %v, expected %v", counts, expectedCounts)
	}
	if expected := []string{"bad seconds 6 > 5"}; !slices.Equal(merged.ObjectiveMisses, expected) {
		t.Errorf("misses are %q, expected %q", merged.ObjectiveMisses, expected)
	}
	var plot struct {
		Texts []string `xml:"text"`
	}
	if err := xml.Unmarshal([]byte(merged.FormatPlot()), &plot); err != nil || !slices.Contains(plot.Texts, "<b>") {
		t.Errorf("the plot has error %v and texts %q, expected the name of each fault", err, plot.Texts)
	}
}

func TestEnduranceObjectiveNamesLossesAndFailedFaults(t *testing.T) {
	result := &Result{
		HasObjective: true, Counters: map[string]int64{"leases_lost": 2, "locks_lost": 1, "errors": 7},
		Endurance: &Endurance{Faults: []Fault{{Name: "backup", Error: "EOF"}}},
	}
	const expected = "fault backup failed: EOF; leases_lost 2; locks_lost 1"
	if misses := strings.Join(result.findObjectiveMisses(), "; "); misses != expected {
		t.Errorf("misses are %q, expected %q", misses, expected)
	}
}
