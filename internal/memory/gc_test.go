package memory

import "testing"

func TestComputeGrowthPercent(t *testing.T) {
	for _, test := range []struct {
		liveBytes, pooledBytes uint64
		expected               int
	}{
		{0, 0, 200}, {256 << 20, 0, 100}, {1 << 30, 0, 25}, {2 << 30, 0, 15}, {4 << 30, 0, 11}, {20 << 30, 0, 8},
		{4 << 30, 128 << 20, 8}, {512 << 20, 192 << 20, 25},
	} {
		if actual := computeGrowthPercent(test.liveBytes, test.pooledBytes); actual != test.expected {
			t.Errorf("percent for %d live and %d pooled bytes is %d, expected %d", test.liveBytes, test.pooledBytes, actual, test.expected)
		}
	}
}
