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

// Encode passes the encoding to write in small parts, each of which is valid during that call.
// It may be called repeatedly, on any goroutine.
func (s *Snapshot) Encode(write func(part []byte)) {
	var buffer []byte
	writeNumber := func(number int64) {
		buffer = binary.AppendUvarint(buffer[:0], uint64(number))
		write(buffer)
	}
	writeBytes := func(content []byte) {
		writeNumber(int64(len(content)))
		write(content)
	}
	writeNumber(s.rangeLossRevision)
	writeNumber(int64(len(s.backlog)))
	for _, name := range s.backlog {
		writeBytes([]byte(name))
	}
	writeNumber(int64(len(s.sets)))
	for _, set := range s.sets {
		writeNumber(int64(len(set.Names)))
		for _, name := range set.Names {
			writeBytes(name)
		}
	}
	writeNumber(int64(len(s.groups.unswept)))
	for _, unswept := range s.groups.unswept {
		writeBytes(unswept.key)
		writeBytes(unswept.end)
	}
	var groupCount int64
	for range s.groups.visitGroups {
		groupCount++
	}
	writeNumber(groupCount)
	for group := range s.groups.visitGroups {
		writeNumber(int64(len(group.Members)))
		for _, position := range group.Members {
			buffer = appendPosition(buffer[:0], position)
			write(buffer)
		}
	}
	for _, contender := range s.contenders {
		buffer = contender.AppendOrigin(appendPosition(buffer[:0], contender.GetPosition()))
		write(buffer)
	}
}

// visitGroups is an iterator in the order of the keys of the groups' first members.
func (g *Groups) visitGroups(visit func(*Group) bool) {
	g.members.Ascend(func(member Member) bool {
		return member.Compare(member.Group.Members[0]) != 0 || visit(member.Group)
	})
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

// Restore replaces the content of t by the result of Snapshot.Encode, and by contenders, which are all those of the same
// state, without an Origin. It sorts contenders.
func (t *Table) Restore(data []byte, contenders []*Contender) error {
	t.clearState()
	// In this order, each list is only appended to.
	slices.SortFunc(contenders, CompareContenders)
	scanner := wire.Scanner{Remaining: data}
	var sets map[string]*NameSet
	if len(data) > 0 {
		sets = t.readSharedState(&scanner)
	}
	readOrigins(&scanner, contenders)
	if scanner.IsMalformed {
		return errors.New("decode contenders: the section is truncated")
	}
	for _, contender := range contenders {
		if contender.State == 0 {
			contender.Origin = Origin{Form: FormClientKey}
		}
		if contender.Form == 0 {
			return fmt.Errorf("decode contenders: key %q has a contender state, but no origin", contender.Key)
		}
		if contender.Form == FormAnyWaiter {
			if contender.Set = sets[string(contender.GetName())]; contender.Set == nil {
				return fmt.Errorf("decode contenders: key %q is a waiter of AcquireAny, but has no name set", contender.Key)
			}
		}
		if member, isMember := t.Groups.members.Get(Member{Position: contender.GetPosition()}); isMember {
			contender.Group = member.Group
			contender.Key = member.Key
		}
		t.Insert(contender)
	}
	return nil
}

// readOrigins reads the rest of scanner into contenders, which are sorted and in no table.
func readOrigins(scanner *wire.Scanner, contenders []*Contender) {
	comparePosition := func(contender *Contender, position Position) int { return contender.GetPosition().Compare(position) }
	for len(scanner.Remaining) > 0 && !scanner.IsMalformed {
		position := Position{Key: scanner.ReadBytes(), Token: int64(scanner.ReadVarint())}
		origin := readOrigin(scanner)
		if index, isFound := slices.BinarySearchFunc(contenders, position, comparePosition); isFound {
			contenders[index].Origin = origin
		}
	}
}
