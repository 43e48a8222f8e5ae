package bench

import (
	"testing"

	"quorate/internal/bench/overload"
	"quorate/internal/bench/report"
	"quorate/test/cluster"
)

func TestHerdPassesAndChecksItsLists(t *testing.T) {
	t.Parallel()
	address := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0].ClientAddress
	herd := &overload.HerdConfig{WorkerConfig: newSmallBulk().WorkerConfig, KeyCount: 2000}
	for endpoint, expectsViolation := range map[string]bool{address: false, corruptRanges().startProxy(t, address): true} {
		result := runWorkload(t, newStockOptions(endpoint), herd)
		if result.GetCount(report.Errors) > 0 || (result.GetViolationCount() > 0) != expectsViolation {
			t.Errorf("expectsViolation is %t, and no error is expected:\n%s", expectsViolation, result.FormatSummary())
		}
	}
}
