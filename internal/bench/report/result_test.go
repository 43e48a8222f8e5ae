package report

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// buildResult returns a 10 s run with count samples of latency in each histogram of the objective.
func buildResult(t *testing.T, latency time.Duration, count int64, findings *Findings) *Result {
	recorder := NewRecorder()
	recorder.Counters[Requests] = count
	for _, kind := range []Latency{Read, Write, Watch} {
		recorder.RecordLatency(kind, latency, count)
	}
	result := &Result{Workload: "fleet", DurationSeconds: 10, HasObjective: true}
	if err := result.SetMeasurements(recorder, findings); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestMergeComputesPercentilesOverAllSamples(t *testing.T) {
	var findings Findings
	findings.ReportViolation(StaleRead, "example")
	var paths []string
	for _, result := range []*Result{buildResult(t, 100*time.Microsecond, 995, &Findings{}), buildResult(t, 200*time.Millisecond, 5, &findings)} {
		paths = append(paths, filepath.Join(t.TempDir(), "result.json"))
		if err := result.WriteFile(paths[len(paths)-1]); err != nil {
			t.Fatal(err)
		}
	}
	merged, err := MergeFiles(paths)
	if err != nil {
		t.Fatal(err)
	}
	read := merged.GetLatency(Read)
	if read.Count != 1000 || read.P99 != 0.1 || read.P999 < 200 || read.P999 > 202 || merged.RequestsPerSecond != 100 || merged.Violations[StaleRead] != 1 {
		t.Fatalf("merged result:\n%s", merged.FormatSummary())
	}
}

func TestObjectiveNamesEachExceededLimit(t *testing.T) {
	for latency, expected := range map[time.Duration][]string{
		4 * time.Millisecond:   nil,
		6 * time.Millisecond:   {"read p99"},
		11 * time.Millisecond:  {"read p99", "write p99"},
		101 * time.Millisecond: {"read p99", "read p99.9", "write p99", "write p99.9", "watch p99", "watch p99.9"},
	} {
		misses := buildResult(t, latency, 1, &Findings{}).ObjectiveMisses
		if !slices.EqualFunc(misses, expected, func(miss, name string) bool { return strings.HasPrefix(miss, name+" ") }) {
			t.Errorf("misses at %v are %q, expected %q", latency, misses, expected)
		}
	}
}

func TestTableShowsMedianAndRange(t *testing.T) {
	var table Table
	for _, count := range []int64{3000, 1000, 2000} {
		table.AddResult("fleet", "etcd", buildResult(t, time.Millisecond, count, &Findings{}))
	}
	if text := table.Format(); !strings.Contains(text, "| fleet | etcd | 200 (100-300) |") || !strings.Contains(text, "| 3 of 3 |") {
		t.Fatalf("table is\n%s", text)
	}
}

func TestObjectiveAllowsThreeIdleEchoes(t *testing.T) {
	for latency, expectedMissCount := range map[time.Duration]int{10 * time.Millisecond: 0, 12 * time.Millisecond: 1} {
		result := buildResult(t, latency, 1, &Findings{})
		result.Latencies[IdleEcho.String()] = buildResult(t, 2*time.Millisecond, 1, &Findings{}).Latencies[Read.String()]
		if misses := result.findObjectiveMisses(); len(misses) != expectedMissCount {
			t.Errorf("misses at %v are %q, expected %d", latency, misses, expectedMissCount)
		}
	}
}

func TestMergeNamesSlowestProcess(t *testing.T) {
	var results []*Result
	for index, latency := range []time.Duration{100 * time.Microsecond, 900 * time.Microsecond, 200 * time.Microsecond} {
		results = append(results, buildResult(t, latency, 10, &Findings{}))
		results[index].ProcessIndex = index
	}
	partial, err := MergeResults(results[:2])
	if err != nil {
		t.Fatal(err)
	}
	merged, err := MergeResults([]*Result{partial, results[2]})
	if err != nil {
		t.Fatal(err)
	}
	const expected = "read p99 by process: median 0.2, 90% 0.2, slowest 0.9 (process 1,"
	if summary := merged.FormatSummary(); !strings.Contains(summary, expected) {
		t.Fatalf("the summary lacks %q:\n%s", expected, summary)
	}
}
