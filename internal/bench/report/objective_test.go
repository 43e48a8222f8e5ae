package report

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestSlowRunMissesObjectiveAfterStalledEcho(t *testing.T) {
	t.Parallel()
	const echoLatency, stalledEchoLatency, requestLatency = 2 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond
	recorder := NewRecorder()
	recorder.RecordLatency(IdleEcho, echoLatency, 1470)
	recorder.RecordLatency(IdleEcho, stalledEchoLatency, 30)
	for _, kind := range []Latency{Read, Write, Watch} {
		recorder.RecordLatency(kind, requestLatency, 1000)
	}
	result := &Result{Workload: "fleet", DurationSeconds: 10, HasObjective: true}
	testutil.RequireNoError(t, result.SetMeasurements(recorder, &Findings{}))
	if summary := result.FormatSummary(); strings.Contains(summary, "objective: met") {
		t.Errorf("requests of %v meet the objective at a median echo of %v, expected a miss:\n%s", requestLatency, echoLatency, summary)
	}
}
