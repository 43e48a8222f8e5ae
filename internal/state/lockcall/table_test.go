package lockcall

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func newProcessID(number int) (processID ProcessID) {
	binary.LittleEndian.PutUint64(processID[:], uint64(number))
	return processID
}

func TestOnlyIdleProcessesAreEvicted(t *testing.T) {
	table, busy, idle := NewTable(), newProcessID(1), newProcessID(2)
	table.AdmitCall(busy, 0, 0, 1)
	table.AddCreator(busy, 2, Key{"a/1", 5})
	idleRegistration, _ := table.AdmitCall(idle, 0, 0, 1)
	for number := range maxIdleProcessCount {
		table.AdmitCall(newProcessID(3+number), 0, 0, 1)
	}
	if !table.HasProcess(busy) || table.HasProcess(idle) || table.processes.GetLength() != maxIdleProcessCount+1 {
		t.Fatalf("%d processes remain, expected the busy one and the %d newest", table.processes.GetLength(), maxIdleProcessCount)
	}
	for range 2 {
		if _, isAdmitted := table.AdmitCall(idle, 0, idleRegistration, 2); isAdmitted {
			t.Fatal("a call with the registration of an evicted process was admitted")
		}
	}
}

func FuzzDecodeTable(f *testing.F) {
	table := NewTable()
	for number := range 3 {
		table.AdmitCall(newProcessID(number), 1, 0, 1)
		table.AddCreator(newProcessID(number), 2, Key{"a/1", int64(number + 2)})
	}
	table.LeaveCalls(newProcessID(0), []uint64{2})
	table.StopProcess(newProcessID(1), 9)
	f.Add(encodeTable(table))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeTable(data)
		if err != nil {
			return
		}
		if _, err := DecodeTable(encodeTable(decoded)); err != nil {
			t.Fatalf("decode the image of a decoded table: %v", err)
		}
		if bytes.Equal(data, encodeTable(table)) && decoded.GetHash() != table.GetHash() {
			t.Fatalf("hash is %x, expected %x", decoded.GetHash(), table.GetHash())
		}
	})
}

func encodeTable(table *Table) (data []byte) {
	table.TakeSnapshot().Encode(func(part []byte) { data = append(data, part...) })
	return data
}
