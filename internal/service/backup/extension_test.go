package backup

import (
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/lease/leasepb"

	"quorate/internal/state/lease"
	"quorate/internal/testutil"
)

func TestRestoreDelayCoversExtensionAfterBackup(t *testing.T) {
	t.Parallel()
	expected := time.Duration(lease.GetExtendedTTLSeconds(10)) * time.Second
	if delay := GetSafeRestoreDelay(newMachineWithLeases(t, 1)); delay < expected {
		t.Errorf("the delay is %v, expected at least %v", delay, expected)
	}
}

func TestExportWithLocksCoversExtensionAfterBackup(t *testing.T) {
	t.Parallel()
	file := exportToFile(t, newMachineWithLeases(t, 1))
	defer file.Close()
	database := testutil.RequireResult(bbolt.Open(file.Name(), 0, &bbolt.Options{ReadOnly: true}))(t)
	defer database.Close()
	exported := &leasepb.Lease{}
	testutil.RequireNoError(t, database.View(func(transaction *bbolt.Tx) error {
		return visitMessages(transaction, "lease", exported, func([]byte, *leasepb.Lease) error { return nil })
	}))
	if exported.TTL != 10 || exported.RemainingTTL != 30 {
		t.Errorf("the exported lease is %v, expected the TTL 10 and the remaining TTL 30", exported)
	}
}
