package mvcc

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

var benchmarkKeyCount = flag.Int("keys", 8_000_000, "number of keys in the benchmarks' store")

const (
	benchmarkLockCount    = 8000
	benchmarkHistoryBytes = 1 << 30
	dataPrefix            = "/fleet/data/"
	lockPrefix            = "/fleet/lock/"
)

// dataValue and a key make 256 bytes.
var dataValue, lockValue = make([]byte, 234), make([]byte, 16)

// workload generates keys without allocating.
type workload struct {
	store  *Store
	random *rand.Rand
	buffer [32]byte
}

func newWorkload(store *Store) *workload {
	return &workload{store: store, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// formatKey returns a key that is valid until the next call.
func (w *workload) formatKey(prefix string, index int) []byte {
	return strconv.AppendInt(append(w.buffer[:0], prefix...), int64(1e9+index), 10)
}

func (w *workload) drawDataKey() []byte {
	return w.formatKey(dataPrefix, w.random.IntN(*benchmarkKeyCount))
}

func (w *workload) toggleLock(lockCount int) {
	transaction, key := w.store.Begin(), w.formatKey(lockPrefix, w.random.IntN(lockCount))
	if transaction.DeleteRange(key, nil, nil) == 0 {
		transaction.Put(key, lockValue, math.MaxInt64)
	}
	transaction.Commit()
}

// writeMixed makes one change: 90% create or delete a lock, and 10% overwrite a uniformly drawn key.
func (w *workload) writeMixed() {
	if w.random.IntN(10) == 0 {
		putKey(w.store, w.drawDataKey(), dataValue)
	} else {
		w.toggleLock(benchmarkLockCount)
	}
}

var getLoadedCapture = sync.OnceValue(func() *Capture { return buildWorkload().store.Capture() })

// buildWorkload inserts the keys in random order, and adds a history of as many mixed changes.
func buildWorkload() *workload {
	w := newWorkload(New())
	for _, index := range w.random.Perm(*benchmarkKeyCount) {
		putKey(w.store, w.formatKey(dataPrefix, index), dataValue)
	}
	w.store.AdvanceRevision(w.store.GetRevision() + 1)
	maintainFully(w.store)
	for range *benchmarkKeyCount {
		w.writeMixed()
	}
	return w
}

func loadWorkload(b *testing.B) *workload {
	store := New()
	checkError(b, "Restore", store.Restore(getLoadedCapture().BuildImage(), nil), nil)
	runtime.GC()
	return newWorkload(store)
}

func BenchmarkNewStoreWithTenKeys(b *testing.B) {
	b.ReportAllocs()
	w := newWorkload(nil)
	for b.Loop() {
		store := New()
		for i := range 10 {
			putKey(store, w.formatKey(lockPrefix, i), lockValue)
		}
	}
}

func BenchmarkLoad(b *testing.B) {
	for _, order := range []string{"Ascending", "Random"} {
		b.Run(order, func(b *testing.B) {
			indexes := rand.Perm(*benchmarkKeyCount)
			if order == "Ascending" {
				slices.Sort(indexes)
			}
			for b.Loop() {
				w := newWorkload(New())
				for _, index := range indexes {
					putKey(w.store, w.formatKey(dataPrefix, index), dataValue)
				}
				b.ReportMetric(float64(w.store.GetSizes().AllocatedBytes)/float64(len(indexes)), "B/key")
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(indexes)), "ns/key")
		})
	}
}

func BenchmarkRead(b *testing.B) {
	w := loadWorkload(b)
	store, dataEnd := w.store, []byte("/fleet/data0")
	current, oldest := store.GetRevision(), store.GetCompactRevision()
	readView := func(revision int64, read func(*View)) {
		view, err := store.OpenView(revision)
		checkError(b, "OpenView", err, nil)
		read(view)
		view.Close()
	}
	scanKeys := func(revision int64, start []byte, remaining int) {
		readView(revision, func(view *View) {
			view.Scan(start, noUpperBound, func(KeyValue) bool { remaining--; return remaining > 0 })
		})
	}
	countData := func(view *View) { view.Count(w.drawDataKey(), dataEnd) }
	readEvents := func(first, count int64) {
		checkError(b, "ReadHistory", store.ReadHistory(first, first+count-1, nil, func(*Event) bool { return true }), nil)
	}
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"GetUniform", func() { store.GetLatest(w.drawDataKey()) }},
		{"GetLock", func() { store.GetLatest(w.formatKey(lockPrefix, w.random.IntN(benchmarkLockCount))) }},
		{"Scan10", func() { scanKeys(0, w.drawDataKey(), 10) }},
		{"Scan1000", func() { scanKeys(0, w.drawDataKey(), 1000) }},
		{"ScanLocksAtOldRevision", func() { scanKeys(oldest+w.random.Int64N(current-oldest), []byte(lockPrefix), math.MaxInt) }},
		{"CountCurrent", func() { readView(0, countData) }},
		{"Count20000RevisionsOld", func() { readView(current-20_000, countData) }},
		{"CountAtOldestRevision", func() { readView(oldest, countData) }},
		{"HistoryNewest10", func() { readEvents(current-9, 10) }},
		{"History1000", func() { readEvents(oldest+w.random.Int64N(current-oldest), 1000) }},
		{"FindCompactionRevision", func() { store.FindCompactionRevision(w.random.Int64N(store.GetSizes().HistoryBytes)) }},
		{"Capture", func() { store.Capture() }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				operation.run()
			}
		})
	}
}

func BenchmarkWrite(b *testing.B) {
	w := loadWorkload(b)
	b.Run("ToggleLock", func(b *testing.B) {
		for b.Loop() {
			w.toggleLock(benchmarkLockCount)
		}
	})
	b.Run("OverwriteUniform", func(b *testing.B) {
		for b.Loop() {
			putKey(w.store, w.drawDataKey(), dataValue)
		}
	})
}

func BenchmarkDeleteAllKeys(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		store := loadWorkload(b).store
		b.StartTimer()
		deleteKeys(store, nil, noUpperBound)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchmarkKeyCount), "ns/key")
}

func BenchmarkRestore(b *testing.B) {
	image := getLoadedCapture().BuildImage()
	b.ReportAllocs()
	for b.Loop() {
		checkError(b, "Restore", New().Restore(image, nil), nil)
	}
}

// BenchmarkSteadyState times a group of 10 mixed changes and a call of ReclaimMemory under the
// history budget. -benchtime 7200000x is an hour of 20,000 changes per second.
func BenchmarkSteadyState(b *testing.B) {
	w := buildWorkload()
	var maxBytes int64
	durations := make([]time.Duration, 0, 1<<20)
	for b.Loop() {
		start := time.Now()
		for range 10 {
			w.writeMixed()
		}
		if w.store.GetSizes().HistoryBytes > benchmarkHistoryBytes {
			enforceHistoryBudget(b, w.store, benchmarkHistoryBytes*15/16)
		}
		w.store.ReclaimMemory()
		durations = append(durations, time.Since(start))
		maxBytes = max(maxBytes, w.store.GetSizes().AllocatedBytes)
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(durations[len(durations)*9999/10000].Microseconds()), "p99.99-µs")
	b.ReportMetric(float64(durations[len(durations)-1].Microseconds()), "max-µs")
	b.ReportMetric(float64(maxBytes)/(1<<30), "peak-GiB")
	b.ReportMetric(float64(len(w.store.Capture().BuildImage().Metadata))/1e6, "metadata-MB")
}
