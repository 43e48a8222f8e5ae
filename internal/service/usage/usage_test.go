package usage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

func TestFindPrefix(t *testing.T) {
	for key, expected := range map[string]string{"a/b/c/d": "a/b/", "/a/b/c": "/a/b/", "a/b": "a/", "a": "", "": "", "a//b/c": "a//b/"} {
		if actual := (Grouping{Depth: 2, Separator: '/'}).findPrefix([]byte(key)); string(actual) != expected {
			t.Errorf("prefix of %q is %q, expected %q", key, actual, expected)
		}
	}
}

func newActiveSampler() (*Sampler, *profile) {
	sampler := &Sampler{IdentifyCaller: func(info rpc.CallInfo) Caller { return Caller{Host: info.GetRemoteHost()} }}
	p := &profile{grouping: Grouping{Depth: 1, Separator: '/'}}
	sampler.profiles[0].Store(p)
	return sampler, p
}

func TestBoundedSampleFindsFrequentAndRareLargeRequests(t *testing.T) {
	sampler, p := newActiveSampler()
	const requestCount = 400_000
	for index := range requestCount {
		caller := &batchrpc.Caller{Host: fmt.Sprint(index % 3000)}
		if index%4 == 0 {
			caller.Host = "frequent"
		}
		sampler.RecordMessage(caller, Message{RequestCount: 1, ByteCount: 20})
	}
	sampler.RecordMessage(&batchrpc.Caller{Host: "large"}, Message{ByteCount: 1 << 20})
	rows, table := p.buildReport(time.Second)[DimensionHost], TrafficTable{}
	for _, row := range rows {
		table.AddRow(row)
	}
	if len(p.samples) > maxSampleCount || len(rows) > 2*MaxRowCount {
		t.Errorf("%d samples and %d rows exceed their limits", len(p.samples), len(rows))
	}
	// The standard error is about 2.5%.
	if ratio := table["frequent"].RequestsPerSecond / (requestCount / 4); math.Abs(ratio-1) > 0.2 || table["large"].BytesPerSecond != 1<<20 {
		t.Errorf("rows are %+v and %+v", table["frequent"], table["large"])
	}
}

func TestStorageTableStaysExactWithManyPrefixes(t *testing.T) {
	table := NewStorageTable(Grouping{Depth: 2, Separator: '/'})
	growing := kv.KeyValue{Key: []byte("a/1/k"), Version: 1}
	table.AddEvent(&kv.Event{KeyValue: growing})
	table.AddKey(&kv.KeyValue{Key: []byte("a/0")})
	table.AddKey(&growing)
	const prefixCount = 3 * maxStorageRowCount
	for index := range prefixCount {
		table.AddKey(&kv.KeyValue{Key: fmt.Appendf(nil, "a/m%06d/k", index), Value: make([]byte, 100)})
		if len(table.rowsByPrefix) > maxStorageRowCount {
			t.Fatalf("the table has %d rows", len(table.rowsByPrefix))
		}
	}
	table.AddKey(&kv.KeyValue{Key: []byte("a/z"), Value: make([]byte, 1000)})
	report := table.BuildReport()
	for _, expected := range []StorageRow{{[]byte("a/"), 2, 1134, 0, false}, {[]byte("a/1/"), 1, 69, 69, false}} {
		if !slices.ContainsFunc(report.Rows, func(row StorageRow) bool { return fmt.Sprint(row) == fmt.Sprint(expected) }) {
			t.Errorf("the report lacks the row %+v", expected)
		}
	}
	if report.Total.KeyCount != prefixCount+3 {
		t.Errorf("total is %+v, expected %d keys", report.Total, prefixCount+3)
	}
}

func TestSamplesGiveExactKeyCountsAndCloseSizes(t *testing.T) {
	store, random := mvcc.New(), rand.New(rand.NewPCG(1, 2))
	transaction := store.Begin()
	for prefixIndex, keyCount := range []int{30_000, 3, 20_000} {
		for index := range keyCount {
			transaction.Put(fmt.Appendf(nil, "%d/%d", prefixIndex, index), make([]byte, random.IntN(200)), 0)
		}
	}
	transaction.Commit()
	view := testutil.RequireResult(store.OpenView(0))(t)
	defer view.Close()
	// The view must not count this key.
	transaction = store.Begin()
	transaction.Put([]byte("0/15000-later"), nil, 0)
	transaction.Commit()

	grouping := Grouping{Depth: 1, Separator: '/'}
	exact, sampled := NewStorageTable(grouping), NewStorageTable(grouping)
	fillTable := func(table *StorageTable) (visitCount int) {
		view.Scan([]byte("0/12"), []byte("2/8"), func(keyValue kv.KeyValue) bool {
			table.AddKey(&keyValue)
			visitCount++
			return true
		})
		return visitCount
	}
	keyCount := fillTable(exact)
	view.SetSummarizer(sampled.AddSamples)
	if visitCount := fillTable(sampled); visitCount > keyCount/20 {
		t.Errorf("the scan visited %d of %d keys", visitCount, keyCount)
	}
	for prefix, expected := range exact.rowsByPrefix {
		actual := sampled.rowsByPrefix[prefix]
		if actual.KeyCount != expected.KeyCount || math.Abs(float64(actual.Bytes)/float64(expected.Bytes)-1) > 0.05 || actual.IsEstimated != (prefix != "1/") {
			t.Errorf("row is %+v, expected about %+v", actual, expected)
		}
	}
}

// BenchmarkRecordMessage reports the cost that a running `quorate top` adds to a message.
func BenchmarkRecordMessage(b *testing.B) {
	sampler, _ := newActiveSampler()
	caller, message := &batchrpc.Caller{}, Message{Key: []byte("locks/job-1"), RequestCount: 1, ByteCount: 20}
	for b.Loop() {
		sampler.RecordMessage(caller, message)
	}
}
