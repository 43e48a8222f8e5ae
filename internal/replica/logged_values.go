package replica

import (
	"bytes"
	"encoding/binary"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

// minLoggedValueBytes is the size from which a snapshot refers to a value in the WAL instead of writing it again.
const minLoggedValueBytes = wal.MinLocatedBytes

// loggedValue is a value in the store that equals the bytes at dataOffset in an entry's Data.
type loggedValue struct {
	content     []byte
	index, term uint64
	dataOffset  int
}

// collectLoggedValues finds the large values that entry wrote after previousRevision, in time proportional to its size.
func (a *applyStage) collectLoggedValues(entry *raft.Entry, previousRevision int64) {
	store := a.machine.GetStore()
	revision := store.GetRevision()
	if revision == previousRevision || int64(len(entry.Data)) < (revision-previousRevision)*minLoggedValueBytes {
		return
	}
	// A listed value stays in memory after it is overwritten, and the next capture can be late. The snapshot writes unlisted values itself.
	// A capture with listed values also stays in memory until their WAL segment is sealed.
	if a.config.Snapshots.MinimizesMemory || a.loggedValueBytes >= 2*max(a.config.SnapshotLogBytes, a.config.RetainedLogBytes) {
		return
	}
	offset := 0
	// The only error is a compaction in the same entry, after which the snapshot writes these values itself.
	_ = store.ReadHistory(previousRevision+1, revision, func(_, _ []byte) bool { return false }, func(event *kv.Event) bool {
		if len(event.Value) < minLoggedValueBytes {
			return true
		}
		distance := findValue(entry.Data[offset:], event.Value)
		if distance < 0 {
			return false
		}
		a.loggedValues = append(a.loggedValues, loggedValue{event.Value, entry.Index, entry.Term, offset + distance})
		a.loggedValueBytes += int64(len(event.Value))
		offset += distance + len(event.Value)
		return true
	})
}

// findValue returns the offset of value in data, where its length precedes it, or -1.
// It compares few candidates, because bytes.Index takes quadratic time on some inputs.
func findValue(data, value []byte) int {
	const prefixBytes, maxCandidateCount = 24, 4
	pattern := append(binary.AppendUvarint(make([]byte, 0, 32), uint64(len(value))), value[:prefixBytes]...)
	offset := 0
	for range maxCandidateCount {
		distance := bytes.Index(data[offset:], pattern)
		if distance < 0 {
			break
		}
		if offset += distance + len(pattern) - prefixBytes; bytes.HasPrefix(data[offset:], value) {
			return offset
		}
	}
	return -1
}

func countValueBytes(values []loggedValue) (byteCount int64) {
	for _, value := range values {
		byteCount += int64(len(value.content))
	}
	return byteCount
}

// locateValues returns those of values that lie in sealed segments of log.
func locateValues(log *wal.Log, values []loggedValue) []snapshot.DurableValue {
	located := make([]snapshot.DurableValue, 0, len(values))
	for _, value := range values {
		if location, isFound := log.LocateData(value.index, value.term); isFound {
			location.Offset += value.dataOffset
			located = append(located, snapshot.DurableValue{Content: value.content, Location: location})
		}
	}
	return located
}
