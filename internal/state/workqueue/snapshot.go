package workqueue

import (
	"encoding/binary"
	"errors"

	"github.com/google/btree"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/wire"
)

// Snapshot is the state of a Table at one time. Its encoding is a sequence of varints and byte strings:
//
//	the sweep | for each queue and state that has entries: name, their number, each entry
//
// An item's entry is followed by 1 and its Policy, or by 0 if that is the previous item's.
type Snapshot struct {
	sweep sweep
	sets  []snapshotSet
}

type snapshotSet struct {
	name string
	tree *btree.BTreeG[*Entry]
}

// TakeSnapshot takes time in proportion to the queues, and copies no entry.
func (t *Table) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{sweep: t.sweep}
	t.names.Ascend(func(name string) bool {
		sets := &t.queues.Get(name).sets
		for state := range sets {
			if sets[state].count > 0 {
				snapshot.sets = append(snapshot.sets, snapshotSet{name, sets[state].tree.Clone()})
			}
		}
		return true
	})
	return snapshot
}

// Encode passes the encoding to write in small parts, each of which is valid during that call.
// It may be called repeatedly, on any goroutine.
func (s *Snapshot) Encode(write func(part []byte)) {
	data := s.sweep.appendEncoding(nil)
	write(data)
	var previous Policy
	for _, set := range s.sets {
		data = binary.AppendUvarint(protowire.AppendString(data[:0], set.name), uint64(set.tree.Len()))
		write(data)
		set.tree.Ascend(func(entry *Entry) bool {
			data = appendEntry(data[:0], entry)
			switch {
			case entry.Policy == nil:
			case *entry.Policy == previous:
				data = append(data, 0)
			default:
				previous = *entry.Policy
				data = appendPolicy(append(data, 1), entry.Policy)
			}
			write(data)
			return true
		})
	}
}

func appendNumbers(data []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, uint64(number))
	}
	return data
}

func appendPosition(data []byte, p Position) []byte {
	return appendNumbers(data, p.Revision, p.Token, int64(uint32(p.Priority)), int64(p.Index), int64(p.State))
}

func readPosition(scanner *wire.Scanner) Position {
	position := Position{
		Revision: int64(scanner.ReadVarint()),
		Token:    int64(scanner.ReadVarint()),
		Priority: int32(scanner.ReadVarint()),
		Index:    uint8(scanner.ReadVarint()),
		State:    State(scanner.ReadVarint()),
	}
	scanner.IsMalformed = scanner.IsMalformed || position.State >= stateCount
	return position
}

func appendEntry(data []byte, entry *Entry) []byte {
	data = protowire.AppendString(appendPosition(data, entry.Position), entry.ItemKey)
	data = protowire.AppendString(data, entry.WorkerKey)
	return appendNumbers(data, int64(entry.AttemptCount), int64(protowire.EncodeBool(entry.IsOverwritten)))
}

func readEntry(scanner *wire.Scanner) *Entry {
	return &Entry{
		Position:      readPosition(scanner),
		ItemKey:       string(scanner.ReadBytes()),
		WorkerKey:     string(scanner.ReadBytes()),
		AttemptCount:  int32(scanner.ReadVarint()),
		IsOverwritten: scanner.ReadVarint() != 0,
	}
}

func appendPolicy(data []byte, policy *Policy) []byte {
	if policy == nil {
		return data
	}
	data = protowire.AppendString(protowire.AppendString(data, policy.User), policy.DeadLetterPrefix)
	return appendNumbers(data, int64(policy.MaxAttempts))
}

func readPolicy(scanner *wire.Scanner) *Policy {
	return &Policy{string(scanner.ReadBytes()), string(scanner.ReadBytes()), int32(scanner.ReadVarint())}
}

func (s *sweep) appendEncoding(data []byte) []byte {
	for _, name := range [...]string{s.current.first, s.current.last, s.next.first, s.next.last} {
		data = protowire.AppendString(data, name)
	}
	return appendPosition(data, s.cursor)
}

// Restore replaces the content of t by the output of Snapshot.Encode, or by nothing if data is empty.
func (t *Table) Restore(data []byte) error {
	t.clearState()
	if len(data) == 0 {
		return nil
	}
	scanner := wire.Scanner{Remaining: data}
	for _, names := range [...]*nameRange{&t.sweep.current, &t.sweep.next} {
		*names = nameRange{string(scanner.ReadBytes()), string(scanner.ReadBytes())}
	}
	t.sweep.cursor = readPosition(&scanner)
	policy := new(Policy)
	for len(scanner.Remaining) > 0 && !scanner.IsMalformed {
		name := scanner.ReadBytes()
		for count := scanner.ReadVarint(); count > 0 && !scanner.IsMalformed; count-- {
			entry := readEntry(&scanner)
			if entry.ItemKey != "" {
				if scanner.ReadVarint() != 0 {
					policy = readPolicy(&scanner)
				}
				entry.Policy = policy
			}
			if !scanner.IsMalformed {
				t.Insert(name, entry)
			}
		}
	}
	if scanner.IsMalformed {
		return errors.New("decode work queues: the section is malformed")
	}
	return nil
}
