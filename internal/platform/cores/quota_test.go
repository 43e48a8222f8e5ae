package cores

import "testing"

func TestDisabledSlotsFollowQuota(t *testing.T) {
	defer SetQuota(0)
	for quota, expectedCount := range map[float64]int{0: 0, 0.1: 15, 8: 12, 64: 0} {
		SetQuota(quota)
		if count := CountDisabledSlots(16, 0.5, 1); count != expectedCount {
			t.Errorf("a quota of %v disables %d of 16 slots, expected %d", quota, count, expectedCount)
		}
	}
}
