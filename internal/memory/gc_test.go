package memory

import "testing"

func TestComputeGrowthPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 200, 256 << 20: 100, 1 << 30: 25, 2 << 30: 20, 4 << 30: 14, 20 << 30: 8} {
		if actual := computeGrowthPercent(liveBytes); actual != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, actual, expected)
		}
	}
}
