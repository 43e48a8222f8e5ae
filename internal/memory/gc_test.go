package memory

import "testing"

func TestComputeGrowthPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 200, 256 << 20: 100, 1 << 30: 25, 2 << 30: 20, 4 << 30: 14, 20 << 30: 8} {
		if actual := computeGrowthPercent(liveBytes); actual != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestComputePrefaultBytes(t *testing.T) {
	for _, test := range []struct{ heapMiB, expectedMiB, prefaultMiB int }{{3000, 4200, 4296}, {100, 1400, 246}, {3000, 2800, 3096}} {
		if actual := computePrefaultBytes(test.heapMiB<<20, test.expectedMiB<<20) >> 20; actual != test.prefaultMiB {
			t.Errorf("%+v: the result is %d MiB", test, actual)
		}
	}
}
