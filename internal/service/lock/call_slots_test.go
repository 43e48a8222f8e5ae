package lock

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

func TestSlotFileListsOnlyUnansweredCallsOfDeadProcess(t *testing.T) {
	t.Parallel()
	const callCount = slotChunkBytes/slotBytes + 10
	p := newProcess()
	p.slots.pathPrefix = filepath.Join(t.TempDir(), slotFileInfix)
	defer p.slots.removeFile()
	var expected []uint64
	for callNumber := uint64(1); callNumber <= 2*callCount; callNumber++ {
		slot := p.allocateSlot()
		slot.Store(callNumber)
		if callNumber%2 == 0 {
			p.slots.freeSlot(slot)
		} else {
			expected = append(expected, callNumber)
		}
	}
	path := p.slots.file.Name()
	if _, err := readSlotFile(path); err == nil {
		t.Error("the file of a living process was read")
	}
	testutil.RequireNoError(t, unix.Flock(int(p.slots.file.Fd()), unix.LOCK_UN))
	if actual := testutil.RequireResult(readSlotFile(path))(t); !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		t.Errorf("the file has %d calls, expected the %d with odd numbers", len(actual), len(expected))
	}
	testutil.RequireNoError(t, os.WriteFile(path+".copy", testutil.RequireResult(os.ReadFile(path))(t), 0o600))
	if _, err := readSlotFile(path + ".copy"); err == nil {
		t.Error("a copy of the file was read")
	}
}
