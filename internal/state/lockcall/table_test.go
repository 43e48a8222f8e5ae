package lockcall

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func newSecret(number int) (secret Secret) {
	binary.LittleEndian.PutUint64(secret[:], uint64(number))
	return secret
}

func TestOnlyIdleProcessesAreEvicted(t *testing.T) {
	table, busy, idle := NewTable(), newSecret(1), newSecret(2)
	table.AdmitCall(busy, 0, 0, 1)
	table.AddCreator(busy, 2, Key{"a/1", 5})
	idleRegistration, _ := table.AdmitCall(idle, 0, 0, 1)
	for number := range maxIdleProcessCount {
		table.AdmitCall(newSecret(3+number), 0, 0, 1)
	}
	if !table.HasProcess(busy) || table.HasProcess(idle) || len(table.processes) != maxIdleProcessCount+1 {
		t.Fatalf("%d processes remain, expected the busy one and the %d newest", len(table.processes), maxIdleProcessCount)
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
		table.AdmitCall(newSecret(number), 1, 0, 1)
		table.AddCreator(newSecret(number), 2, Key{"a/1", int64(number + 2)})
	}
	table.LeaveCalls(newSecret(0), []uint64{2})
	table.StopProcess(newSecret(1), 9)
	f.Add(table.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeTable(data)
		if err != nil {
			return
		}
		if _, err := DecodeTable(decoded.Encode()); err != nil {
			t.Fatalf("decode the image of a decoded table: %v", err)
		}
		if bytes.Equal(data, table.Encode()) && decoded.GetHash() != table.GetHash() {
			t.Fatalf("hash is %x, expected %x", decoded.GetHash(), table.GetHash())
		}
	})
}
