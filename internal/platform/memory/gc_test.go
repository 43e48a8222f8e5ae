package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"

	"quorate/internal/testutil"
)

func TestComputeGrowthPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 6400, 256 << 20: 100, 1 << 30: 25, 2 << 30: 20, 4 << 30: 14, 20 << 30: 8} {
		if actual := computeGrowthPercent(liveBytes, minGrowthBytes); actual != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestStoreGrowthCountsOnlyMemoryThatIsNewAndReferenced(t *testing.T) {
	var growth storeGrowth
	for _, step := range []struct {
		name     string
		sample   heapSample
		expected uint64
	}{
		{"growth", heapSample{0, 100, 60}, 60},
		{"partial release", heapSample{0, 110, 40}, 40},
		{"cycle", heapSample{1, 150, 70}, 0},
		{"release", heapSample{1, 150, 20}, 0},
		{"growth to the size at the cycle", heapSample{1, 200, 70}, 0},
		{"restore", heapSample{1, 205, 9000}, 5},
	} {
		if actual := growth.recordSample(step.sample); actual != step.expected {
			t.Errorf("after the %s, the growth is %d, expected %d", step.name, actual, step.expected)
		}
	}
}

func TestComputePrefaultEnd(t *testing.T) {
	for _, test := range []struct{ offsetMiB, heapMiB, growthMiB, expectedMiB, endMiB int }{
		{3000, 3000, 20, 4200, 3040}, {4190, 3000, 20, 4200, 4200}, {140, 100, 20, 1400, 150}, {100, 100, 4, 1400, 100},
		{3000, 3000, 2, 4200, 3004}, {3062, 3000, 2, 4200, 3064}, {3000, 3000, 0, 4200, 3000},
	} {
		if actual := computePrefaultEnd(test.offsetMiB<<20, test.heapMiB<<20, test.growthMiB<<20, test.expectedMiB<<20) >> 20; actual != test.endMiB {
			t.Errorf("%+v: the result is %d MiB", test, actual)
		}
	}
}

func TestSuspendedCollectorAllowsTheRequestedGrowth(t *testing.T) {
	const growthBytes = 4 * minGrowthBytes
	previousLimit := debug.SetMemoryLimit(-1)
	limitBytes := SuspendCollector(growthBytes)
	if actual := debug.SetMemoryLimit(-1); limitBytes < growthBytes || actual != limitBytes {
		t.Errorf("the limit is %d and the result %d, expected both to be at least %d", actual, limitBytes, growthBytes)
	}
	testutil.WaitUntil(t, "a cycle restores the settings", func() bool {
		runtime.GC()
		return debug.SetMemoryLimit(-1) == previousLimit && !isSuspended.Load()
	})
}

func TestSuspendedCollectorResumesAfterItsNextCycle(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(77))
	getPercent := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	previousLimit := debug.SetMemoryLimit(-1)
	if SuspendCollector(0); getPercent() == 77 {
		t.Fatal("the percentage is still 77, expected the collector to be off")
	}
	testutil.WaitUntil(t, "allocation restores the settings", func() bool {
		runtime.KeepAlive(make([]byte, minGrowthBytes/4))
		return getPercent() == 77 && debug.SetMemoryLimit(-1) == previousLimit
	})
}

func TestHeapLimitExceedsItsTargetOnlyForReachableMemory(t *testing.T) {
	const targetBytes, maxBytes = 128 << 20, 1 << 30
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(maxBytes))
	ctx, cancel := context.WithCancel(t.Context())
	var limiter sync.WaitGroup
	defer limiter.Wait()
	defer cancel()
	limiter.Go(func() { LimitGarbage(ctx, targetBytes, maxBytes) })
	reachable := make([]byte, 2*targetBytes)
	testutil.WaitUntil(t, "the limit is slightly above the reachable memory", func() bool {
		runtime.GC()
		limitBytes := debug.SetMemoryLimit(-1)
		return limitBytes > 2*targetBytes && limitBytes < 3*targetBytes
	})
	runtime.KeepAlive(reachable)
	testutil.WaitUntil(t, "the limit is the target", func() bool {
		runtime.GC()
		return debug.SetMemoryLimit(-1) == targetBytes
	})
}

func TestEachCycleIsNotified(t *testing.T) {
	cycleEnds := notifyCycleEnds(t.Context())
	for range 3 {
		testutil.WaitUntil(t, "the end of a cycle is notified", func() bool {
			runtime.GC()
			return len(cycleEnds) > 0
		})
		<-cycleEnds
	}
}
