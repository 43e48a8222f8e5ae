package lockcall

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/wire"
)

var errMalformedImage = errors.New("the records of lock calls are malformed")

// Encode returns the table's image, whose numbers are varints:
//
//	last registration
//	key count | for each: token, length, key
//	abandoned token count | each token
//	for each process: length, ID | member ID | registration | highest left number | stop revision |
//	                  call count | for each: number, token
//
// The idle processes come first and the stopped ones last, both in their order.
func (t *Table) Encode() []byte {
	data := appendNumbers(nil, t.lastRegistration, uint64(len(t.records)))
	for element := t.sweepOrder.Front(); element != nil; element = element.Next() {
		record := element.Value.(*keyRecord)
		data = protowire.AppendString(appendNumbers(data, uint64(record.Token)), record.Name)
	}
	data = appendNumbers(data, uint64(len(t.abandonedTokens)))
	for _, token := range t.abandonedTokens {
		data = appendNumbers(data, uint64(token))
	}
	for element := t.idleProcesses.Front(); element != nil; element = element.Next() {
		data = element.Value.(*process).appendImage(data)
	}
	running := slices.SortedFunc(maps.Values(t.processes), func(left, right *process) int {
		return cmp.Compare(left.registration, right.registration)
	})
	for _, p := range append(running, t.stoppedProcesses...) {
		if p.idleElement == nil {
			data = p.appendImage(data)
		}
	}
	return data
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func (p *process) appendImage(data []byte) []byte {
	data = protowire.AppendBytes(data, p.processID[:])
	data = appendNumbers(data, p.memberID, p.registration, p.maxLeftNumber, uint64(p.stopRevision), uint64(p.calls.Len()))
	for element := p.calls.Front(); element != nil; element = element.Next() {
		encoded := element.Value.(*call)
		data = appendNumbers(data, encoded.number, uint64(encoded.record.Token))
	}
	return data
}

// DecodeTable is the inverse of Encode. No bytes are an empty table.
func DecodeTable(data []byte) (*Table, error) {
	t := NewTable()
	if len(data) == 0 {
		return t, nil
	}
	scanner := wire.Scanner{Remaining: data}
	t.lastRegistration = scanner.ReadVarint()
	for count := scanner.ReadVarint(); count > 0 && !scanner.IsMalformed; count-- {
		token := int64(scanner.ReadVarint())
		if t.records[token] != nil {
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
		record := t.records[int64(scanner.ReadVarint())]
		if record == nil || scanner.IsMalformed || p.callsByNumber[number] != nil {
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
