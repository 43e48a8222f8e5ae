package lease

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
)

func encodeTable(table *Table) (data []byte) {
	for target := range table.TakeSnapshot().VisitLeases {
		data = AppendRecord(data, target.Record)
	}
	return data
}

// The lazily updated queue must expire in (deadline, ID) order, also after it was rebuilt from records.
func TestExpiryOrderMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, deadlines := NewTable(nil), map[int64]time.Duration{}
	var logTime time.Duration
	for step := range 50000 {
		logTime += time.Duration(random.IntN(2)) * 50 * time.Millisecond
		id := 1 + random.Int64N(50)
		switch target := table.Find(id); {
		case target == nil:
			table.Grant(id, 1+id%3, logTime)
			deadlines[id] = logTime + time.Duration(1+id%3)*time.Second
		case random.IntN(10) == 0:
			table.Remove(target)
			delete(deadlines, id)
		default:
			table.Renew(target, logTime)
			deadlines[id] = logTime + time.Duration(1+id%3)*time.Second
		}
		for len(deadlines) > 0 {
			firstID := slices.MinFunc(slices.Collect(maps.Keys(deadlines)), func(left, right int64) int {
				return cmp.Or(cmp.Compare(deadlines[left], deadlines[right]), cmp.Compare(left, right))
			})
			if bound, _ := table.GetEarliestDeadline(); bound > deadlines[firstID] {
				t.Fatalf("step %d: earliest deadline is %v, expected at most %v", step, bound, deadlines[firstID])
			}
			expired := table.FindExpired(logTime, false)
			if isDue := deadlines[firstID] <= logTime; isDue != (expired != nil) || (isDue && expired.ID != firstID) {
				t.Fatalf("step %d at %v: expired lease is %+v; the first is %d with deadline %v", step, logTime, expired, firstID, deadlines[firstID])
			}
			if expired == nil {
				break
			}
			table.Remove(expired)
			delete(deadlines, firstID)
		}
		if step%1000 == 0 {
			decoded, err := DecodeTable(encodeTable(table), nil)
			if err != nil || decoded.GetHash() != table.GetHash() {
				t.Fatalf("step %d: the decoded table has another hash, or error %v", step, err)
			}
			table = decoded
		}
	}
}

func TestDeadlineSaturates(t *testing.T) {
	table := NewTable(nil)
	table.Grant(1, MaxTTLSeconds, 10*365*24*time.Hour)
	if deadline := table.Find(1).Deadline; deadline != math.MaxInt64 {
		t.Fatalf("deadline is %v, expected the maximum", deadline)
	}
}

func TestDecodeTableRejectsInvalidRecords(t *testing.T) {
	record := AppendRecord(nil, Record{ID: 1})
	for _, data := range [][]byte{record[1:], slices.Concat(record, record), AppendRecord(nil, Record{})} {
		if _, err := DecodeTable(data, nil); err == nil {
			t.Errorf("DecodeTable accepted %x", data)
		}
	}
}

func TestSnapshotIgnoresLaterChanges(t *testing.T) {
	table := NewTable(nil)
	table.Grant(1, 5, 0)
	table.Grant(2, 5, 0)
	snapshot := table.TakeSnapshot().VisitLeases
	table.Renew(table.Find(1), time.Second)
	table.Remove(table.Find(2))
	table.Grant(3, 5, 0)
	var actual []Record
	for target := range snapshot {
		actual = append(actual, target.Record)
	}
	if expected := []Record{{1, 5, 5 * time.Second}, {2, 5, 5 * time.Second}}; !slices.Equal(actual, expected) {
		t.Fatalf("records are %v, expected %v", actual, expected)
	}
}

func TestKeySetMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	getKey := func(id mvcc.KeyID) []byte { return fmt.Appendf(nil, "%05d", id) }
	for _, keyCount := range []int{3, 2 * inlineKeyCapacity, 4 * maxBlockLength} {
		table, expected := NewTable(getKey), map[mvcc.KeyID]bool{}
		table.Grant(1, 1, 0)
		target := table.Find(1)
		for range 6000 {
			id := mvcc.KeyID(random.IntN(keyCount))
			if table.DetachKey(target, id, getKey(id)); expected[id] {
				delete(expected, id)
			} else {
				table.AttachKey(target, id, getKey(id))
				expected[id] = true
			}
			if actual := table.GetSortedKeys(nil, target); !slices.Equal(actual, slices.Sorted(maps.Keys(expected))) || target.GetKeyBytes() != int64(5*len(actual)) {
				t.Fatalf("keys are %v with %d bytes, expected %v", actual, target.GetKeyBytes(), expected)
			}
			deniedID, checkCount := mvcc.KeyID(random.IntN(keyCount)), 0
			isCovered := table.AreKeysCovered(target, func(key, end []byte) bool {
				checkCount++
				return !kv.IsKeyInRange(getKey(deniedID), key, end)
			})
			if isCovered == expected[deniedID] || checkCount > 60 {
				t.Fatalf("AreKeysCovered is %v after %d checks, expected %v after at most 60", isCovered, checkCount, !expected[deniedID])
			}
		}
	}
}

// BenchmarkRenew renews 600,000 leases every 3 s of log time, and pays for the deferred queue updates.
func BenchmarkRenew(b *testing.B) {
	const leaseCount = 600_000
	table, ids := NewTable(nil), rand.New(rand.NewPCG(1, 2)).Perm(leaseCount)
	for id := range int64(leaseCount) {
		table.Grant(id+1, 10, 0)
	}
	for index := 0; b.Loop(); index++ {
		logTime := time.Duration(index) * 3 * (time.Second / leaseCount)
		if table.Renew(table.Find(int64(ids[index%leaseCount]+1)), logTime); table.FindExpired(logTime, false) != nil {
			b.Fatal("a renewed lease expired")
		}
	}
}

// BenchmarkRenewalsWithExpiry renews each of a million leases every 3 s of log time, and looks for due ones every millisecond.
func BenchmarkRenewalsWithExpiry(b *testing.B) {
	const leaseCount, renewalsPerStep = 1_000_000, 333
	table := NewTable(nil)
	ids := rand.Perm(leaseCount)
	for id := range leaseCount {
		table.Grant(int64(id+1), 10, 0)
	}
	renewalCount := 0
	var logTime time.Duration
	runStep := func() {
		logTime += time.Millisecond
		for range renewalsPerStep {
			table.Renew(table.Find(int64(ids[renewalCount%leaseCount]+1)), logTime)
			renewalCount++
		}
	}
	var expiryDuration time.Duration
	for b.Loop() {
		runStep()
		startTime := time.Now()
		if expired := table.FindExpired(logTime, false); expired != nil {
			b.Fatalf("lease %x expired at %v", expired.ID, logTime)
		}
		expiryDuration += time.Since(startTime)
	}
	b.ReportMetric(100*expiryDuration.Seconds()/logTime.Seconds(), "%core")
}
