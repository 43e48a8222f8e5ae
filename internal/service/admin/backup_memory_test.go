package admin

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestSecondBackupNeedsMemoryOrStalledPredecessor(t *testing.T) {
	memory := backupMemory{limitBytes: 100, stallTimeout: time.Hour, backups: map[*activeBackup]struct{}{}}
	first := testutil.RequireResult(memory.admitBackup(t.Context(), 60))(t)
	memory.releaseBackup(testutil.RequireResult(memory.admitBackup(t.Context(), 40))(t))
	if _, err := memory.admitBackup(t.Context(), 60); !errors.Is(err, errBackupMemory) {
		t.Fatalf("a second backup past the limit returned %v, expected errBackupMemory", err)
	}
	memory.stallTimeout = 0
	testutil.RequireResult(memory.admitBackup(t.Context(), 200))(t)
	blockedSend := func() error {
		<-t.Context().Done()
		return nil
	}
	if err := first.sendMessage(blockedSend); !errors.Is(err, errBackupStalled) {
		t.Errorf("the stalled backup returned %v, expected errBackupStalled", err)
	}
}
