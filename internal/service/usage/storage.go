package usage

import (
	"bytes"
	"maps"
	"math"
	"strings"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
)

const (
	// maxStorageRowCount is the size at which a StorageTable drops its smallest rows.
	maxStorageRowCount = 20 * MaxRowCount
	// StorageTableBytes estimates the memory of a full StorageTable.
	StorageTableBytes = maxStorageRowCount * (2*MaxKeyBytes + 128)
)

// StorageRow describes the keys of one prefix. Bytes are counted as the quota counts them.
type StorageRow struct {
	Prefix      []byte `json:"prefix"`
	KeyCount    int64  `json:"keyCount"`
	Bytes       int64  `json:"bytes"`
	GrowthBytes int64  `json:"growthBytes"`
	// IsEstimated means that samples stand for some of the keys.
	IsEstimated bool `json:"isEstimated"`
}

// StorageReport holds the largest and the fastest growing prefixes. Total also covers the omitted ones.
type StorageReport struct {
	Rows  []StorageRow `json:"rows"`
	Total StorageRow   `json:"total"`
}

// StorageTable builds a StorageReport from a period's events, followed by the keys in ascending order.
type StorageTable struct {
	grouping     Grouping
	rowsByPrefix map[string]*StorageRow
	lastRow      *StorageRow
	total        StorageRow
}

// NewStorageTable returns an empty table.
func NewStorageTable(grouping Grouping) *StorageTable {
	return &StorageTable{grouping: grouping, rowsByPrefix: map[string]*StorageRow{}, total: StorageRow{Prefix: grouping.Prefix}}
}

// AddEvent adds the change in size that event caused.
func (t *StorageTable) AddEvent(event *kv.Event) {
	var growthBytes int64
	if !event.IsDelete {
		growthBytes = mvcc.GetLiveBytes(&event.KeyValue)
	}
	if event.Previous.Version != 0 {
		growthBytes -= mvcc.GetLiveBytes(&event.Previous)
	}
	if growthBytes != 0 && bytes.HasPrefix(event.Key, t.grouping.Prefix) {
		t.findRow(event.Key).GrowthBytes += growthBytes
		t.total.GrowthBytes += growthBytes
	}
}

// AddKey adds a key that is above all earlier ones.
func (t *StorageTable) AddKey(keyValue *kv.KeyValue) {
	for _, row := range [...]*StorageRow{t.findRow(keyValue.Key), &t.total} {
		row.KeyCount++
		row.Bytes += mvcc.GetLiveBytes(keyValue)
	}
}

// AddSamples is an mvcc.Summarizer. It accepts a run whose samples all have one prefix.
func (t *StorageTable) AddSamples(samples []kv.KeyValue, keyCount int64) bool {
	prefix, sampledBytes := t.grouping.findPrefix(samples[0].Key), int64(0)
	for index := range samples {
		if !bytes.Equal(t.grouping.findPrefix(samples[index].Key), prefix) {
			return false
		}
		sampledBytes += mvcc.GetLiveBytes(&samples[index])
	}
	for _, row := range [...]*StorageRow{t.findRow(samples[0].Key), &t.total} {
		row.KeyCount += keyCount
		row.Bytes += sampledBytes * keyCount / int64(len(samples))
		row.IsEstimated = true
	}
	return true
}

func (t *StorageTable) findRow(key []byte) *StorageRow {
	prefix := t.grouping.findPrefix(key)
	if t.lastRow != nil && bytes.Equal(prefix, t.lastRow.Prefix) {
		return t.lastRow
	}
	if t.lastRow = t.rowsByPrefix[string(prefix)]; t.lastRow == nil {
		if len(t.rowsByPrefix) >= maxStorageRowCount {
			t.dropSmallRows(string(prefix))
		}
		t.lastRow = &StorageRow{Prefix: bytes.Clone(prefix)}
		t.rowsByPrefix[string(prefix)] = t.lastRow
	}
	return t.lastRow
}

// dropSmallRows keeps the ancestors of currentPrefix. Only they can receive further keys, so no reported row lacks any.
func (t *StorageTable) dropSmallRows(currentPrefix string) {
	isSelected := selectLargest(t.rowsByPrefix,
		func(row *StorageRow) float64 { return float64(row.Bytes) }, func(row *StorageRow) float64 { return math.Abs(float64(row.GrowthBytes)) })
	maps.DeleteFunc(t.rowsByPrefix, func(prefix string, _ *StorageRow) bool {
		return !isSelected[prefix] && !strings.HasPrefix(currentPrefix, prefix)
	})
}

// BuildReport returns the rows in no particular order.
func (t *StorageTable) BuildReport() StorageReport {
	t.dropSmallRows("")
	report := StorageReport{Total: t.total}
	for _, row := range t.rowsByPrefix {
		report.Rows = append(report.Rows, *row)
	}
	return report
}
