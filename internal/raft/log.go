package raft

import (
	"fmt"
	"slices"
	"sort"
)

const (
	// entryOverheadBytes approximates the memory of an entry besides its data.
	entryOverheadBytes = 160
	// logBlockLength is the number of entries in a block. Blocks keep the cost
	// of an append constant, where one slice would be copied as it grows.
	logBlockLength = 256
	maxSpareBlocks = 16
)

type logSlot struct {
	entry Entry
	// endOffset is the total size of all entries up to and including this one.
	endOffset int64
}

type membershipRecord struct {
	index      uint64
	membership Membership
	// change is the entry since which membership has been the same, or the snapshot that holds that entry.
	change CommitBound
}

// memoryLog holds the entries after base, and the memberships that they define.
type memoryLog struct {
	// The slot of base.Index is valid, without its data; entries follow up to lastIndex.
	baseIndex, lastIndex uint64
	// blocks[0] holds baseIndex.
	blocks []*[logBlockLength]logSlot
	// spareBlocks are discarded ones.
	spareBlocks []*[logBlockLength]logSlot
	arena       dataArena
	// memberships is ordered by index; the first is at or below baseIndex.
	memberships []membershipRecord
}

func (l *memoryLog) resetLog(base Position, membership Membership) {
	*l = memoryLog{
		baseIndex: base.Index, lastIndex: base.Index,
		arena:       dataArena{chunkBytes: l.arena.chunkBytes},
		blocks:      []*[logBlockLength]logSlot{{}},
		memberships: []membershipRecord{{base.Index, membership, CommitBound{Index: base.Index, Term: base.Term}}},
	}
	l.getSlot(base.Index).entry = Entry{Index: base.Index, Term: base.Term, LogTime: base.LogTime}
}

func (l *memoryLog) getSlot(index uint64) *logSlot {
	if index < l.baseIndex || index > l.lastIndex {
		panic(fmt.Sprintf("log index %d is outside [%d, %d]", index, l.baseIndex, l.lastIndex))
	}
	return &l.blocks[index/logBlockLength-l.baseIndex/logBlockLength][index%logBlockLength]
}

func (l *memoryLog) getTerm(index uint64) uint64 { return l.getSlot(index).entry.Term }

func (l *memoryLog) getLastEntry() *Entry { return &l.getSlot(l.lastIndex).entry }

func (l *memoryLog) hasEntry(index, term uint64) bool {
	return index >= l.baseIndex && index <= l.lastIndex && l.getTerm(index) == term
}

// countBytes returns the size of the retained entries in (afterIndex, lastIndex].
func (l *memoryLog) countBytes(afterIndex, lastIndex uint64) int64 {
	afterIndex = max(afterIndex, l.baseIndex)
	if lastIndex <= afterIndex {
		return 0
	}
	return l.getSlot(lastIndex).endOffset - l.getSlot(afterIndex).endOffset
}

func countEntryBytes(entry *Entry) int64 { return int64(len(entry.Data)) + entryOverheadBytes }

func (l *memoryLog) appendEntry(entry Entry) {
	if entry.Index != l.lastIndex+1 {
		panic(fmt.Sprintf("append entry: index is %d, expected %d", entry.Index, l.lastIndex+1))
	}
	endOffset := l.getSlot(l.lastIndex).endOffset + countEntryBytes(&entry)
	l.lastIndex++
	if l.lastIndex/logBlockLength-l.baseIndex/logBlockLength == uint64(len(l.blocks)) {
		l.blocks = append(l.blocks, l.allocateBlock())
	}
	if length := len(entry.Data); length > 0 && length < MinSharedDataBytes {
		entry.Data = append(l.arena.allocateData(entry.Index, length), entry.Data...)
	}
	*l.getSlot(l.lastIndex) = logSlot{entry, endOffset}
	if entry.Type == EntryTermStart || entry.Type == EntryMembership {
		if membership := DecodeChangeOutcome(&entry).Membership; membership != nil {
			change := l.memberships[len(l.memberships)-1].change
			if entry.Type == EntryMembership && !slices.Equal(membership, l.getMembership()) {
				change = CommitBound{Index: entry.Index, Term: entry.Term}
			}
			l.memberships = append(l.memberships, membershipRecord{entry.Index, membership, change})
		}
	}
}

func (l *memoryLog) allocateBlock() *[logBlockLength]logSlot {
	if len(l.spareBlocks) == 0 {
		return new([logBlockLength]logSlot)
	}
	block := l.spareBlocks[0]
	l.spareBlocks = slices.Delete(l.spareBlocks, 0, 1)
	return block
}

// copyEntries appends the entries in (afterIndex, lastIndex] to entries.
func (l *memoryLog) copyEntries(entries []Entry, afterIndex, lastIndex uint64) []Entry {
	for index := afterIndex + 1; index <= lastIndex; index++ {
		entries = append(entries, l.getSlot(index).entry)
	}
	return entries
}

// findIndexWithinBytes returns the highest index such that the entries after
// afterIndex up to it take at most maxBytes.
func (l *memoryLog) findIndexWithinBytes(afterIndex uint64, maxBytes int64) uint64 {
	if l.countBytes(afterIndex, l.lastIndex) <= maxBytes {
		return l.lastIndex
	}
	return afterIndex + uint64(sort.Search(int(l.lastIndex-afterIndex), func(offset int) bool {
		return l.countBytes(afterIndex, afterIndex+uint64(offset)+1) > maxBytes
	}))
}

// findPossibleMatch returns the highest index at or below index whose term is at most
// term. The result is below baseIndex if no retained entry qualifies.
func (l *memoryLog) findPossibleMatch(index, term uint64) uint64 {
	index = min(index, l.lastIndex)
	if index < l.baseIndex {
		return index
	}
	count := sort.Search(int(index-l.baseIndex+1), func(offset int) bool {
		return l.getTerm(l.baseIndex+uint64(offset)) > term
	})
	return l.baseIndex + uint64(count) - 1
}

func (l *memoryLog) truncateAfter(index uint64) {
	l.lastIndex = index
	for l.getMembershipIndex() > index {
		l.memberships = l.memberships[:len(l.memberships)-1]
	}
}

func (l *memoryLog) discardThrough(index uint64) {
	for discarded := l.baseIndex + 1; discarded <= index; discarded++ {
		l.getSlot(discarded).entry.Data = nil
	}
	blockCount := int(index/logBlockLength - l.baseIndex/logBlockLength)
	l.spareBlocks = append(l.spareBlocks, l.blocks[:min(blockCount, maxSpareBlocks-len(l.spareBlocks))]...)
	l.blocks = slices.Delete(l.blocks, 0, blockCount)
	l.baseIndex = index
	for len(l.memberships) > 1 && l.memberships[1].index <= index {
		l.memberships = l.memberships[1:]
	}
}

// getMembership returns the latest membership, which takes effect before it commits.
func (l *memoryLog) getMembership() Membership {
	return l.memberships[len(l.memberships)-1].membership
}

func (l *memoryLog) getMembershipIndex() uint64 { return l.memberships[len(l.memberships)-1].index }

func (l *memoryLog) getMembershipAt(index uint64) Membership {
	position := len(l.memberships) - 1
	for position > 0 && l.memberships[position].index > index {
		position--
	}
	return l.memberships[position].membership
}

// findCommittedChange returns the newest change that is known to be committed. Changes
// commit one at a time, so that is the last one or its predecessor, whatever commitIndex is.
func (l *memoryLog) findCommittedChange(commitIndex uint64) CommitBound {
	position := len(l.memberships) - 1
	last := l.memberships[position].change
	for last.Index > commitIndex && l.memberships[position].change == last {
		position--
	}
	return l.memberships[position].change
}

// findProvisionalVoter returns the member whose promotion is after commitIndex and made the voter count odd, or zero.
//
// Such a voter counts toward no majority yet. Otherwise a majority could include only half of the former voters.
// Those may all lose their disks, and the former voters would then elect unanimously without the new one.
func (l *memoryLog) findProvisionalVoter(commitIndex uint64) MemberID {
	for position := len(l.memberships) - 1; position > 0 && l.memberships[position].index > commitIndex; position-- {
		previous, current := l.memberships[position-1].membership, l.memberships[position].membership
		if l.memberships[position].change == l.memberships[position-1].change {
			continue
		}
		for _, member := range current {
			if !member.IsLearner && !previous.IsVoter(member.ID) && current.CountVoters()%2 == 1 {
				return member.ID
			}
		}
		// Every earlier change is committed, because changes commit one at a time.
		break
	}
	return 0
}

// hasProposals reports whether the log may hold anything that a client asked for.
// A restored backup, which is a snapshot at index 1, does not count.
func (l *memoryLog) hasProposals() bool {
	if l.baseIndex > 1 {
		return true
	}
	for index := l.baseIndex + 1; index <= l.lastIndex; index++ {
		if entryType := l.getSlot(index).entry.Type; entryType == EntryCommands || entryType == EntryMembership {
			return true
		}
	}
	return false
}
