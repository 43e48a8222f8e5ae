package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/kv"
)

// readWholeRange continues ReadRange through toRevision, and stops each call after maxEventsPerCall events.
func readWholeRange(t testing.TB, store *Store, key, end string, fromRevision, toRevision int64, maxEventsPerCall int) (events []Event, cost int) {
	t.Helper()
	view, err := store.OpenView(0)
	checkError(t, "OpenView", err, nil)
	defer view.Close()
	var reader HistoryReader
	for position := (kv.Position{Revision: fromRevision}); position.Revision <= toRevision; cost += reader.Cost {
		maxEventCount := len(events) + maxEventsPerCall
		next, err := reader.ReadRange(view, []byte(key), []byte(end), position, toRevision, func(event *Event) bool {
			if len(events) == maxEventCount {
				return false
			}
			events = append(events, *event)
			return true
		})
		if errors.Is(err, ErrDeletionPending) {
			store.ReclaimMemory()
			continue
		}
		if err != nil || next == position {
			t.Fatalf("ReadRange from %v returned %v and error %v, expected a later position", position, next, err)
		}
		position = next
	}
	return events, cost
}

func TestReadRangeEqualsFilteredHistory(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), New()
	keyCounts := map[string]int{"hot/": 1, "many/": 5000, "few/": 20, "noise/": 3000}
	prefixes := []string{"hot/", "many/", "few/", "noise/", "noise/", "noise/", "noise/", "noise/", "noise/", "noise/", "noise/", "noise/"}
	ranges := [][2]string{{"hot/0", ""}, {"few/", "few0"}, {"few/7", ""}, {"many/", "many0"}, {"many/1", "many/4"}, {"absent", ""}, {"many/", "\x00"}}
	for round := range 24 {
		for range 1500 {
			transaction := store.Begin()
			written := map[string]bool{}
			for range 1 + random.IntN(5) {
				prefix := prefixes[random.IntN(len(prefixes))]
				if key := fmt.Sprint(prefix, random.IntN(keyCounts[prefix])); !written[key] {
					written[key] = true
					transaction.Put([]byte(key), []byte(key), 0)
				}
			}
			transaction.Commit()
		}
		if round%3 == 2 {
			transaction := store.Begin()
			transaction.Put([]byte("few/1"), nil, 0)
			transaction.DeleteRangeLazily([]byte("noise/"), []byte("noise0"), nil)
			transaction.Put([]byte("few/2"), nil, 0)
			transaction.Commit()
		}
		if round == 9 {
			checkError(t, "Compact", store.Compact(3000), nil)
		}
		for _, bounds := range ranges {
			fromRevision := max(store.GetCompactRevision(), 1) + random.Int64N(1000)
			toRevision := store.GetRevision() - random.Int64N(2)*random.Int64N(400)
			var expected []Event
			checkError(t, "ReadHistory", store.ReadHistory(fromRevision, toRevision, nil, func(event *Event) bool {
				if kv.IsKeyInRange(event.Key, []byte(bounds[0]), []byte(bounds[1])) {
					expected = append(expected, *event)
				}
				return true
			}), nil)
			events, _ := readWholeRange(t, store, bounds[0], bounds[1], fromRevision, toRevision, 100+random.IntN(6000))
			checkElements(t, fmt.Sprintf("round %d, range %q", round, bounds), events, expected, isSameEvent)
		}
	}
}

func TestReadRangeCostFollowsMatchingEvents(t *testing.T) {
	const unrelatedEventCount = 200_000
	store := New()
	putKey := func(key string) int64 {
		transaction := store.Begin()
		transaction.Put([]byte(key), nil, 0)
		return transaction.Commit()
	}
	for index := range 2 * maxChainKeyCount {
		putKey(fmt.Sprint("idle/", index))
	}
	fromRevision := store.GetRevision() + 1
	for index := range unrelatedEventCount {
		if putKey(fmt.Sprint("busy/", index%1000)); index == unrelatedEventCount/2 {
			putKey("idle/77")
		}
	}
	for _, test := range []struct {
		key, end           string
		readCount, maxCost int
	}{
		{"idle/77", "", 1, 100},
		{"idle/77", "idle/78", 1, 100},
		{"idle/", "idle0", sparseScansPerSort + 1, unrelatedEventCount / 20},
	} {
		var events []Event
		var cost int
		for range test.readCount {
			events, cost = readWholeRange(t, store, test.key, test.end, fromRevision, store.GetRevision(), 10)
		}
		if len(events) != 1 || cost > test.maxCost {
			t.Errorf("range %q to %q: read %d events at cost %d, expected 1 at no more than %d", test.key, test.end, len(events), cost, test.maxCost)
		}
	}
}

// BenchmarkReadRange reads one range from a million revisions behind. "scan" is the whole history.
func BenchmarkReadRange(b *testing.B) {
	const lockCount, recordCount = 8000, 100_000
	random, store := rand.New(rand.NewPCG(1, 2)), New()
	putKey := func(prefix string, index int) {
		transaction := store.Begin()
		transaction.Put(fmt.Appendf(nil, "%s%06d", prefix, index), make([]byte, 16), 0)
		transaction.Commit()
	}
	for index := range recordCount {
		putKey("record/", index)
	}
	fromRevision := store.GetRevision() + 1
	for index := range 1_000_000 {
		if putKey("lock/", random.IntN(lockCount)); index%10_000 == 0 {
			putKey("record/", random.IntN(recordCount))
		}
	}
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			checkError(b, "ReadHistory", store.ReadHistory(fromRevision, store.GetRevision(), nil, func(*Event) bool { return true }), nil)
		}
	})
	for _, test := range []struct{ name, key, end string }{
		{"idle-key", "record/000001", ""},
		{"125-events-of-one-key", "lock/000001", ""},
		{"100-events-of-100000-keys", "record/", "record0"},
	} {
		b.Run(test.name, func(b *testing.B) {
			for range sparseScansPerSort {
				readWholeRange(b, store, test.key, test.end, fromRevision, store.GetRevision(), 1000)
			}
			for b.Loop() {
				readWholeRange(b, store, test.key, test.end, fromRevision, store.GetRevision(), 1000)
			}
		})
	}
	b.Run("sort-one-block", func(b *testing.B) {
		for b.Loop() {
			store.state.Load().sortBlock(uint64(100+random.IntN(100)) * blockLength)
		}
	})
}
