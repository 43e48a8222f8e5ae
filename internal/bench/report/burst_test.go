package report

import "testing"

func TestBurstSummaryFindsRecovery(t *testing.T) {
	result := Result{Burst: &BurstSchedule{PeakEnd: 1, Start: 3, End: 5}}
	addInterval := func(offeredCount, requestCount, timeoutCount int64, p99 float64) {
		result.Timeline = append(result.Timeline, Interval{
			EndSeconds: float64(len(result.Timeline) + 1), P99: map[string]float64{Write.String(): p99},
			Counters: map[string]int64{Offered.String(): offeredCount, Requests.String(): requestCount, Timeouts.String(): timeoutCount},
		})
	}
	addInterval(100, 100, 0, 10)
	addInterval(50, 50, 0, 5)
	addInterval(50, 50, 0, 5)
	addInterval(300, 80, 100, 200)
	addInterval(300, 40, 300, 900)
	// These intervals are abnormal by their failures, their goodput and their latency.
	addInterval(50, 50, 1, 5)
	addInterval(50, 10, 0, 5)
	addInterval(50, 50, 0, 300)
	summary := result.SummarizeBurst()
	expected := Phase{OfferedRate: 300, Goodput: 60, MedianP99: 900, MaxP99: 900, FailureCount: 400}
	if summary.During != expected || summary.Peak.Goodput != 100 || summary.HasRecovered {
		t.Fatalf("summary is %+v, expected a peak of 100, the burst %+v and no recovery", summary, expected)
	}
	addInterval(50, 50, 0, 5)
	if summary = result.SummarizeBurst(); !summary.HasRecovered || summary.RecoverySeconds != 3 {
		t.Fatalf("summary is %+v, expected a recovery after 3 s", summary)
	}
}
