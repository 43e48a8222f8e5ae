package coord

import (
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

// Snapshot is the state of a Table at one time. Its encoding is a sequence of varints and byte strings:
//
//	RangeLossRevision | length of the backlog | its names | for each contender that apply grants: key, token, Origin
type Snapshot struct {
	contenders        []*Contender
	backlog           []string
	rangeLossRevision int64
}

// TakeSnapshot copies one pointer per contender. The store must have no pending deletion.
func (t *Table) TakeSnapshot() *Snapshot {
	return &Snapshot{slices.Clone(t.granted), t.Backlog.names, t.RangeLossRevision}
}

// GetHash returns a hash of the backlog and RangeLossRevision, which is 0 without them. It omits the contenders,
// which differ between replicas during a range delete: the caller hashes each Origin when it is set.
func (t *Table) GetHash() uint64 { return t.Backlog.hash + uint64(t.RangeLossRevision) }

// Encode may be called on any goroutine.
func (s *Snapshot) Encode() []byte {
	data := binary.AppendUvarint(nil, uint64(s.rangeLossRevision))
	data = binary.AppendUvarint(data, uint64(len(s.backlog)))
	for _, name := range s.backlog {
		data = protowire.AppendString(data, name)
	}
	for _, contender := range s.contenders {
		data = protowire.AppendBytes(data, contender.Key)
		data = contender.AppendOrigin(binary.AppendUvarint(data, uint64(contender.Token)))
	}
	return data
}

// AppendOrigin appends the encoding of o.
func (o *Origin) AppendOrigin(data []byte) []byte {
	data = protowire.AppendString(data, o.User)
	for _, number := range [...]uint64{
		uint64(o.CreateTime), uint64(o.BreakDeadline), uint64(o.Form),
		protowire.EncodeBool(o.ChecksLoss), protowire.EncodeBool(o.IsShared),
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
	if len(data) > 0 {
		t.RangeLossRevision = int64(scanner.ReadVarint())
		for count := scanner.ReadVarint(); count > 0 && !scanner.IsMalformed; count-- {
			t.Backlog.Push(scanner.ReadBytes())
		}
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
		contenders[index] = NewContender(record, origin)
	}
	// In this order, each list is only appended to.
	slices.SortFunc(contenders, CompareContenders)
	for _, contender := range contenders {
		t.Insert(contender)
	}
	return nil
}
