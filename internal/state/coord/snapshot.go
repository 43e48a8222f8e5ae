package coord

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/wire"
)

// Snapshot is the state of a Table at one time. Its encoding is a sequence of varints and byte strings, in which
// each list starts with its length:
//
//	RangeLossRevision | the backlog's names | name sets | unswept ranges | groups |
//	for each contender that apply grants: key, token, Origin
type Snapshot struct {
	contenders        []*Contender
	backlog           []string
	rangeLossRevision int64
	sets              []*NameSet
	groups            Groups
}

// TakeSnapshot copies one pointer per contender. The store must have no pending deletion.
func (t *Table) TakeSnapshot() *Snapshot {
	groups := Groups{members: t.Groups.members.Clone(), unswept: slices.Clone(t.Groups.unswept)}
	return &Snapshot{t.ListGranted(), t.Backlog.names, t.RangeLossRevision, t.NameSets.ListAll(), groups}
}

// ListGranted returns the contenders that apply grants, in no particular order.
func (t *Table) ListGranted() []*Contender { return slices.Clone(t.granted) }

// GetHash returns a hash of the backlog, the groups and RangeLossRevision, which is 0 without them. It omits the
// contenders, which differ between replicas during a range delete: the caller hashes each Origin when it is set.
func (t *Table) GetHash() uint64 { return t.Backlog.hash + t.Groups.hash + uint64(t.RangeLossRevision) }

// Encode may be called on any goroutine.
func (s *Snapshot) Encode() []byte {
	data := binary.AppendUvarint(nil, uint64(s.rangeLossRevision))
	data = appendList(data, s.backlog, protowire.AppendString)
	data = appendList(data, s.sets, func(data []byte, set *NameSet) []byte {
		return appendList(data, set.Names, protowire.AppendBytes)
	})
	data = appendList(data, s.groups.unswept, func(data []byte, unswept keyRange) []byte {
		return protowire.AppendBytes(protowire.AppendBytes(data, unswept.key), unswept.end)
	})
	var groups []*Group
	s.groups.members.Ascend(func(member Member) bool {
		if member.Compare(member.Group.Members[0]) == 0 {
			groups = append(groups, member.Group)
		}
		return true
	})
	data = appendList(data, groups, func(data []byte, group *Group) []byte {
		return appendList(data, group.Members, appendPosition)
	})
	for _, contender := range s.contenders {
		data = contender.AppendOrigin(appendPosition(data, contender.GetPosition()))
	}
	return data
}

func appendList[Element any](data []byte, elements []Element, appendElement func([]byte, Element) []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(elements)))
	for _, element := range elements {
		data = appendElement(data, element)
	}
	return data
}

func readList[Element any](scanner *wire.Scanner, readElement func() Element) (elements []Element) {
	for count := scanner.ReadVarint(); count > 0 && !scanner.IsMalformed; count-- {
		elements = append(elements, readElement())
	}
	return elements
}

func appendPosition(data []byte, position Position) []byte {
	return binary.AppendUvarint(protowire.AppendBytes(data, position.Key), uint64(position.Token))
}

// readSharedState reads all that precedes the contenders, and returns the name sets by their QueueName.
func (t *Table) readSharedState(scanner *wire.Scanner) map[string]*NameSet {
	t.RangeLossRevision = int64(scanner.ReadVarint())
	for _, name := range readList(scanner, scanner.ReadBytes) {
		t.Backlog.Push(name)
	}
	sets := map[string]*NameSet{}
	for _, names := range readList(scanner, func() [][]byte { return readList(scanner, scanner.ReadBytes) }) {
		if len(names) > 0 {
			set := NewNameSet(names)
			sets[string(set.QueueName)] = set
		}
	}
	readRange := func() keyRange { return keyRange{scanner.ReadBytes(), scanner.ReadBytes()} }
	for _, unswept := range readList(scanner, readRange) {
		t.Groups.ScheduleSweep(unswept.key, unswept.end)
	}
	readPosition := func() Position {
		return Position{Key: bytes.Clone(scanner.ReadBytes()), Token: int64(scanner.ReadVarint())}
	}
	for _, members := range readList(scanner, func() []Position { return readList(scanner, readPosition) }) {
		t.Groups.addGroup(members)
	}
	return sets
}

// AppendOrigin appends the encoding of o.
func (o *Origin) AppendOrigin(data []byte) []byte {
	data = protowire.AppendString(data, o.User)
	for _, number := range [...]uint64{
		uint64(o.CreateTime), uint64(o.BreakDeadline), uint64(o.Form),
		protowire.EncodeBool(o.ChecksLoss), protowire.EncodeBool(o.IsShared),
		protowire.EncodeBool(o.IsAdmitted), uint64(o.Share.Capacity), uint64(o.Share.Weight),
	} {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func readOrigin(scanner *wire.Scanner) Origin {
	return Origin{
		User:          string(scanner.ReadBytes()),
		CreateTime:    time.Duration(scanner.ReadVarint()),
		BreakDeadline: time.Duration(scanner.ReadVarint()),
		Form:          coordinationpb.ContenderForm(scanner.ReadVarint()),
		ChecksLoss:    scanner.ReadVarint() != 0,
		IsShared:      scanner.ReadVarint() != 0,
		IsAdmitted:    scanner.ReadVarint() != 0,
		Share:         Share{int64(scanner.ReadVarint()), int64(scanner.ReadVarint())},
	}
}

// Restore replaces the content of t by the result of Snapshot.Encode, and by records, which are the current versions of
// all contenders of the same state.
func (t *Table) Restore(data []byte, records []kv.KeyValue) error {
	t.clearState()
	type identity struct {
		key   string
		token int64
	}
	origins := map[identity]Origin{}
	scanner := wire.Scanner{Remaining: data}
	var sets map[string]*NameSet
	if len(data) > 0 {
		sets = t.readSharedState(&scanner)
	}
	for len(scanner.Remaining) > 0 && !scanner.IsMalformed {
		id := identity{string(scanner.ReadBytes()), int64(scanner.ReadVarint())}
		origins[id] = readOrigin(&scanner)
	}
	if scanner.IsMalformed {
		return errors.New("decode contenders: the section is truncated")
	}
	contenders := make([]*Contender, len(records))
	for index := range records {
		record := &records[index]
		origin := Origin{Form: FormClientKey}
		if record.ContenderState != 0 {
			origin = origins[identity{string(record.Key), record.CreateRevision}]
		}
		if origin.Form == 0 {
			return fmt.Errorf("decode contenders: key %q has a contender state, but no origin", record.Key)
		}
		if origin.Form == FormAnyWaiter {
			if origin.Set = sets[string(ParseName(record.Key))]; origin.Set == nil {
				return fmt.Errorf("decode contenders: key %q is a waiter of AcquireAny, but has no name set", record.Key)
			}
		}
		contenders[index] = NewContender(record, origin)
		member, _ := t.Groups.members.Get(Member{Position: contenders[index].GetPosition()})
		contenders[index].Group = member.Group
	}
	// In this order, each list is only appended to.
	slices.SortFunc(contenders, CompareContenders)
	for _, contender := range contenders {
		t.Insert(contender)
	}
	return nil
}
