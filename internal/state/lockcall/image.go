package lockcall

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/wire"
)

var errMalformedImage = errors.New("the records of lock calls are malformed")

// Snapshot is the state of a Table at one time. The numbers of its encoding are varints:
//
//	last registration
//	key count | for each: token, length, key
//	abandoned token count | each token
//	for each process: length, ID | member ID | registration | highest left number | stop revision |
//	                  call count | for each: number, token
//
// The idle processes come first and the stopped ones last, both in their order.
type Snapshot struct {
	lastRegistration uint64
	records          []*keyRecord
	abandonedTokens  []int64
	processes        []processSnapshot
}

type processSnapshot struct {
	// header is the encoding of all that precedes calls.
	header []byte
	calls  []*call
}

// TakeSnapshot copies one pointer per key and call.
func (t *Table) TakeSnapshot() *Snapshot {
	s := &Snapshot{lastRegistration: t.lastRegistration, abandonedTokens: slices.Clone(t.abandonedTokens)}
	s.records = listElements[*keyRecord](&t.sweepOrder)
	for _, p := range listElements[*process](&t.idleProcesses) {
		s.processes = append(s.processes, p.takeSnapshot())
	}
	running := slices.SortedFunc(t.processes.VisitValues, func(left, right *process) int {
		return cmp.Compare(left.registration, right.registration)
	})
	for _, p := range append(running, t.stoppedProcesses...) {
		if p.idleElement == nil {
			s.processes = append(s.processes, p.takeSnapshot())
		}
	}
	return s
}

func listElements[Element any](source *list.List) []Element {
	elements := make([]Element, 0, source.Len())
	for element := source.Front(); element != nil; element = element.Next() {
		elements = append(elements, element.Value.(Element))
	}
	return elements
}

func (p *process) takeSnapshot() processSnapshot {
	header := protowire.AppendBytes(nil, p.processID[:])
	header = appendNumbers(header, p.memberID, p.registration, p.maxLeftNumber, uint64(p.stopRevision), uint64(p.calls.Len()))
	return processSnapshot{header, listElements[*call](&p.calls)}
}

// Encode passes the encoding to write in small parts, each of which is valid during that call.
// It may be called repeatedly, on any goroutine.
func (s *Snapshot) Encode(write func(part []byte)) {
	var buffer []byte
	writeNumbers := func(numbers ...uint64) {
		buffer = appendNumbers(buffer[:0], numbers...)
		write(buffer)
	}
	writeNumbers(s.lastRegistration, uint64(len(s.records)))
	for _, record := range s.records {
		buffer = protowire.AppendString(appendNumbers(buffer[:0], uint64(record.Token)), record.Name)
		write(buffer)
	}
	writeNumbers(uint64(len(s.abandonedTokens)))
	for _, token := range s.abandonedTokens {
		writeNumbers(uint64(token))
	}
	for _, p := range s.processes {
		write(p.header)
		for _, encoded := range p.calls {
			writeNumbers(encoded.number, uint64(encoded.record.Token))
		}
	}
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

// DecodeTable is the inverse of Snapshot.Encode. No bytes are an empty table.
func DecodeTable(data []byte) (*Table, error) {
	t := NewTable()
	if len(data) == 0 {
		return t, nil
	}
	scanner := wire.Scanner{Remaining: data}
	t.lastRegistration = scanner.ReadVarint()
	for count := scanner.ReadVarint(); count > 0 && !scanner.IsMalformed; count-- {
		token := int64(scanner.ReadVarint())
		if t.records.Get(token) != nil {
			return nil, errMalformedImage
		}
		t.addRecord(Key{Name: string(scanner.ReadBytes()), Token: token})
	}
	for count := scanner.ReadVarint(); count > 0 && !scanner.IsMalformed; count-- {
		t.addAbandonedToken(int64(scanner.ReadVarint()))
	}
	for len(scanner.Remaining) > 0 && !scanner.IsMalformed {
		if !t.decodeProcess(&scanner) {
			return nil, errMalformedImage
		}
	}
	if scanner.IsMalformed {
		return nil, errMalformedImage
	}
	return t, nil
}

func (t *Table) decodeProcess(scanner *wire.Scanner) (isValid bool) {
	processID, isValid := ParseProcessID(scanner.ReadBytes())
	p := &process{processID: processID}
	p.memberID = scanner.ReadVarint()
	p.registration = scanner.ReadVarint()
	p.maxLeftNumber = scanner.ReadVarint()
	p.stopRevision = int64(scanner.ReadVarint())
	if !isValid || p.stopRevision == 0 && t.HasProcess(processID) {
		return false
	}
	t.addProcess(p)
	for count := scanner.ReadVarint(); count > 0; count-- {
		number := scanner.ReadVarint()
		record := t.records.Get(int64(scanner.ReadVarint()))
		if record == nil || scanner.IsMalformed || t.calls.Get(callID{p, number}) != nil {
			return false
		}
		t.addCall(p, number, record)
	}
	return true
}

// ParseProcessID returns false if data has another length than a ProcessID.
func ParseProcessID(data []byte) (processID ProcessID, isValid bool) {
	copy(processID[:], data)
	return processID, len(data) == len(processID)
}
