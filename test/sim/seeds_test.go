package sim

import (
	"bytes"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "first seed of TestRandomSeeds")
	seedCount   = flag.Uint64("seeds", 2000, "number of seeds of TestRandomSeeds")
	maxFailures = flag.Int64("max-failures", 5, "number of failed seeds after which TestRandomSeeds stops")
	isTracing   = flag.Bool("trace-run", false, "print every fault, message and result; use with -seeds 1 or one schedule")
)

func TestMain(m *testing.M) {
	// The live heap is tiny, so a proportional target would spend most of the time in collections.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(128+16*runtime.GOMAXPROCS(0)) << 20)
	os.Exit(m.Run())
}

func getTraceWriter() io.Writer {
	if *isTracing {
		return os.Stdout
	}
	return nil
}

// runSeeds returns the sums of the runs' counters.
func runSeeds(t *testing.T, startSeed, runCount uint64) map[string]int {
	var startedCount atomic.Uint64
	var failureCount atomic.Int64
	var workers sync.WaitGroup
	var mutex sync.Mutex
	counters := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < runCount && failureCount.Load() < *maxFailures; offset = startedCount.Add(1) - 1 {
				seed := startSeed + offset
				c, err := runSeed(seed, getTraceWriter())
				if err != nil {
					failureCount.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test ./test/sim -run RandomSeeds -first-seed %d -seeds 1 -trace-run", seed, err, seed)
				}
				mutex.Lock()
				counters["simulated second"] += int(c.now.Seconds())
				for name, count := range c.counters {
					counters[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return counters
}

func TestSeedsWithLargeValues(t *testing.T) {
	const runCount = 24
	if counters := runSeeds(t, firstLargeValueSeed, runCount); !t.Failed() && counters["hard link"] == 0 {
		t.Errorf("%d seeds produced no hard link", runCount)
	}
}

func TestRandomSeeds(t *testing.T) {
	counters := runSeeds(t, *firstSeed, *seedCount)
	if t.Failed() || *seedCount < 500 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		t.Logf("%10d %s", counters[name], name)
	}
	for _, name := range []string{
		"election", "successful operation", "failed operation", "lock acquisition", "lease end", "compacted watch",
		"snapshot transfer", "committed membership change", "recovery from data loss", "failure at sync", "failure at rename",
		"loss of an earlier membership", "restart of an idle majority", "committed version switch", "message of version 2",
		"conditional write", "read during a range delete", "WAL write that waits for a save",
	} {
		if counters[name] == 0 {
			t.Errorf("%d seeds produced no %s", *seedCount, name)
		}
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		_, _ = runSeed(seed, &first)
		_, _ = runSeed(seed, &second)
		untraced, _ := runSeed(seed, nil)
		traced, _ := runSeed(seed, io.Discard)
		if !bytes.Equal(first.Bytes(), second.Bytes()) || untraced.eventCount != traced.eventCount {
			t.Fatalf("seed %d produced different runs", seed)
		}
	}
}
