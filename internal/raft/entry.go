package raft

import "time"

// EntryType selects the interpretation of Entry.Data.
type EntryType uint8

// The values are part of the disk and peer formats.
const (
	// EntryCommands holds one proposal with an opaque payload.
	EntryCommands EntryType = iota
	// EntryTick is empty. It advances log time, or verifies an unverified member.
	EntryTick
	// EntryTermStart is a leader's first entry. It holds the membership.
	EntryTermStart
	// EntryMembership holds a proposed change's outcome and the resulting membership.
	EntryMembership
)

// MinSharedDataBytes is the length from which a Node keeps the Data of an Entry that it receives, which must
// then never change. It copies shorter Data, so the driver may reuse the buffer of a shorter message.
const MinSharedDataBytes = 32 << 10

// Entry is one log entry. A Node reuses the memory of Data below MinSharedDataBytes: each method that returns entries says when.
type Entry struct {
	Index uint64
	Term  uint64
	// LogTime never decreases along a log, and never advances faster than real time.
	LogTime time.Duration
	Type    EntryType
	Data    []byte
}

// Position identifies a log entry.
type Position struct {
	Index   uint64
	Term    uint64
	LogTime time.Duration
}

// HardState is the state besides entries that a replica saves.
type HardState struct {
	Term uint64
	Vote MemberID
	// Commit is a lower bound of the commit index. It is saved only along with other changes.
	Commit uint64
}
