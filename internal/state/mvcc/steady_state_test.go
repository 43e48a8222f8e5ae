package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/bench/sample"
)

// fleetModel makes the changes of `quorate-bench fleet`, in simulated time and at a fraction of its size.
type fleetModel struct {
	*workload
	divisor    int
	recordZipf sample.Zipf
	values     []byte
}

const (
	fleetRecordCount, fleetConfigCount = 8_000_000, 31_000
	// A group is the rewrite of one record with its share of the other changes.
	fleetGroupsPerSecond, fleetConfigPutCount, fleetLockChangeCount = 500, 4, 36
)

func newFleetModel(store *Store, divisor int) *fleetModel {
	m := &fleetModel{workload: newWorkload(store), divisor: divisor, recordZipf: sample.NewZipf(fleetRecordCount / divisor), values: make([]byte, 1024)}
	m.random = rand.New(rand.NewPCG(1, 2))
	for index := range fleetRecordCount / divisor {
		m.putRecord(index)
	}
	return m
}

func (m *fleetModel) putRecord(index int) {
	uniform := float64(uint64(index)*0x9e3779b97f4a7c15>>11) / (1 << 53)
	putKey(m.store, m.formatKey(dataPrefix, index), m.values[:int(64*math.Exp2(4*uniform*uniform))])
}

// runMinute returns the highest AllocatedBytes.
func (m *fleetModel) runMinute(t testing.TB, maintain func(*Store) bool) (maxBytes int64) {
	historyBytes, groupCount := int64(benchmarkHistoryBytes/m.divisor), 60*fleetGroupsPerSecond/m.divisor
	for range groupCount {
		m.putRecord(m.recordZipf.DrawScatteredIndex(m.random))
		for range fleetConfigPutCount {
			putKey(m.store, m.formatKey("/fleet/host/", m.random.IntN(fleetConfigCount/m.divisor)), m.values[:100])
		}
		for range fleetLockChangeCount {
			m.toggleLock(benchmarkLockCount / m.divisor)
		}
		if m.store.GetSizes().HistoryBytes > historyBytes {
			enforceHistoryBudget(t, m.store, historyBytes*15/16)
		}
		m.store.AdvanceTime(time.Minute / time.Duration(groupCount))
		maintain(m.store)
		maxBytes = max(maxBytes, m.store.GetSizes().AllocatedBytes)
	}
	return maxBytes
}

// runHour returns the highest AllocatedBytes of each ten minutes.
func (m *fleetModel) runHour(t testing.TB, maintain func(*Store) bool) []int64 {
	peaks := make([]int64, 6)
	for minute := range 60 {
		peaks[minute/10] = max(peaks[minute/10], m.runMinute(t, maintain))
	}
	return peaks
}

func TestMemoryIsFlatAfterTenMinutesOfFleet(t *testing.T) {
	const divisor = 100
	storeLimits := defaultLimits
	storeLimits.maxSlabBytes /= 32
	for name, maintain := range maintenanceMethods {
		peaks := newFleetModel(newStore(storeLimits), divisor).runHour(t, maintain)
		if slices.Max(peaks) > peaks[0]+peaks[0]/100 {
			t.Errorf("%s: peak AllocatedBytes per ten minutes are %v, expected at most 1%% above the first", name, peaks)
		}
	}
}

func BenchmarkFleetHour(b *testing.B) {
	m := newFleetModel(New(), 1)
	for b.Loop() {
		for index, peak := range m.runHour(b, (*Store).ReclaimMemoryIncrementally) {
			b.ReportMetric(float64(peak>>20), fmt.Sprintf("MiB-until-minute-%d", 10*index+10))
		}
	}
}
