package lease

import (
	"cmp"
	"container/heap"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func encodeTable(table *Table) (data []byte) {
	for _, record := range table.CopyRecords() {
		data = AppendRecord(data, record)
	}
	return data
}

// The lazily updated queue must expire in (deadline, ID) order, also after it was rebuilt from records.
func TestExpiryOrderMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, deadlines := NewTable(), map[int64]time.Duration{}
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
			expired := table.FindExpired(logTime)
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
			decoded, err := DecodeTable(encodeTable(table))
			if err != nil || decoded.GetHash() != table.GetHash() {
				t.Fatalf("step %d: the decoded table has another hash, or error %v", step, err)
			}
			table = decoded
		}
	}
}

func TestDeadlineSaturates(t *testing.T) {
	table := NewTable()
	table.Grant(1, MaxTTLSeconds, 10*365*24*time.Hour)
	if deadline := table.Find(1).Deadline; deadline != math.MaxInt64 {
		t.Fatalf("deadline is %v, expected the maximum", deadline)
	}
}

func TestDecodeTableRejectsInvalidRecords(t *testing.T) {
	record := AppendRecord(nil, Record{ID: 1})
	for _, data := range [][]byte{record[1:], slices.Concat(record, record), AppendRecord(nil, Record{})} {
		if _, err := DecodeTable(data); err == nil {
			t.Errorf("DecodeTable accepted %x", data)
		}
	}
}

func TestKeySetMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, keyCount := range []int{3, maxUnindexedKeys + 2, 200} {
		target, expected := new(Lease), map[string]bool{}
		for range 10000 {
			key := fmt.Sprint(random.IntN(keyCount))
			if expected[key] {
				target.DetachKey([]byte(key))
				delete(expected, key)
			} else {
				target.AttachKey([]byte(key))
				expected[key] = true
			}
			if actual := slices.Sorted(slices.Values(target.GetKeys())); !slices.Equal(actual, slices.Sorted(maps.Keys(expected))) {
				t.Fatalf("keys are %v, expected %v", actual, expected)
			}
		}
	}
}

// BenchmarkRenew renews 60,000 leases every 3 s of log time, and pays for the deferred queue updates.
// The eager variant updates the queue at each renewal instead; see journal/lease-expiry.md.
func BenchmarkRenew(b *testing.B) {
	const leaseCount = 60000
	for _, isEager := range []bool{false, true} {
		b.Run(fmt.Sprint("eager=", isEager), func(b *testing.B) {
			table, ids := NewTable(), rand.New(rand.NewPCG(1, 2)).Perm(leaseCount)
			for id := range int64(leaseCount) {
				table.Grant(id+1, 10, 0)
			}
			for index := 0; b.Loop(); index++ {
				logTime := time.Duration(index) * 3 * (time.Second / leaseCount)
				target := table.Find(int64(ids[index%leaseCount] + 1))
				if table.Renew(target, logTime); isEager {
					table.queue[target.queueIndex].deadline = target.Deadline
					heap.Fix(&table.queue, target.queueIndex)
				}
				if table.FindExpired(logTime) != nil {
					b.Fatal("a renewed lease expired")
				}
			}
		})
	}
}
