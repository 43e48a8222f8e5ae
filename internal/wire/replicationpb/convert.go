package replicationpb

import (
	"time"

	"quorate/internal/raft"
)

// EncodePosition is the inverse of LogPosition.Decode.
func EncodePosition(position raft.Position) *LogPosition {
	return &LogPosition{Index: position.Index, Term: position.Term, LogTimeNanoseconds: int64(position.LogTime)}
}

// Decode returns the zero value if p is nil.
func (p *LogPosition) Decode() raft.Position {
	return raft.Position{Index: p.GetIndex(), Term: p.GetTerm(), LogTime: time.Duration(p.GetLogTimeNanoseconds())}
}

// GetLastPosition returns the position of the last of the entries that follow after, or after if there is none.
func GetLastPosition(after *LogPosition, entries []*LogEntry) *LogPosition {
	if len(entries) == 0 {
		return after
	}
	last := entries[len(entries)-1]
	return &LogPosition{
		Index:              after.GetIndex() + uint64(len(entries)),
		Term:               last.Term,
		LogTimeNanoseconds: last.LogTimeNanoseconds,
	}
}

// EncodeEntries is the inverse of DecodeEntries.
func EncodeEntries(entries []raft.Entry) []*LogEntry {
	messages := make([]LogEntry, len(entries))
	encoded := make([]*LogEntry, len(entries))
	for index, entry := range entries {
		messages[index] = LogEntry{
			Term:               entry.Term,
			LogTimeNanoseconds: int64(entry.LogTime),
			Type:               uint32(entry.Type),
			Data:               entry.Data,
		}
		encoded[index] = &messages[index]
	}
	return encoded
}

// DecodeEntries returns the entries that follow afterIndex.
func DecodeEntries(afterIndex uint64, encoded []*LogEntry) []raft.Entry {
	entries := make([]raft.Entry, len(encoded))
	for offset, entry := range encoded {
		entries[offset] = raft.Entry{
			Index:   afterIndex + 1 + uint64(offset),
			Term:    entry.Term,
			LogTime: time.Duration(entry.LogTimeNanoseconds),
			Type:    raft.EntryType(entry.Type),
			Data:    entry.Data,
		}
	}
	return entries
}
