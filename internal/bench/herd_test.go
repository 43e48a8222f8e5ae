package bench

import (
	"strings"
	"testing"

	"quorate/internal/bench/driver"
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

func TestHerdBeyondDescriptorLimitNamesProcessCount(t *testing.T) {
	t.Parallel()
	address := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0].ClientAddress
	herd := &overload.HerdConfig{WorkerConfig: newSmallBulk().WorkerConfig, KeyCount: 1}
	herd.WorkersPerHost = 1 << 31
	_, err := driver.RunWorkload(t.Context(), "test", newStockOptions(address), herd)
	if err == nil || !strings.Contains(err.Error(), "--processes") {
		t.Errorf("the error is %v, expected one that names --processes", err)
	}
}
