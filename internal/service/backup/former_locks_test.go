package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
)

func TestDefaultRestoreDelayCoversHolderTTLOrIsRefused(t *testing.T) {
	t.Parallel()
	delaysByTTL := map[int64]time.Duration{10: 30 * time.Second, 90: 90 * time.Second, 300: 5 * time.Minute, 301: 0}
	for ttlSeconds, expected := range delaysByTTL {
		machine := newMachineWithLeases(t, 0)
		requireApplied(t, machine, command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: 1, TTL: ttlSeconds})
		requireApplied(t, machine, command.KindPut, &pb.PutRequest{Key: []byte("job/1"), Lease: 1})
		if delay, err := ChooseRestoreDelay(machine, 0); delay != expected || (err != nil) != (expected == 0) {
			t.Errorf("the delay for TTL %d is %v with the error %v, expected %v", ttlSeconds, delay, err, expected)
		}
		if leases := ListLongLeases(machine, 5*time.Minute); (len(leases) == 1) != (ttlSeconds == 301) {
			t.Errorf("the long leases for TTL %d are %v, expected only one above 5m", ttlSeconds, leases)
		}
	}
}

func TestExportEndsLocksAndReplacesLeaseIDs(t *testing.T) {
	t.Parallel()
	source := newMachineWithLeases(t, 1)
	for _, key := range []string{"job/1", "try-lock"} {
		requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: []byte(key), Lease: 1})
	}
	// A start of etcd would create the buckets of users and roles.
	users, roles := map[string]*auth.User{"user": {Name: "user"}}, map[string]*auth.Role{"role": {Name: "role"}}
	source.ReplaceAuthState(auth.BuildState(auth.Settings{}, users, roles))
	path := filepath.Join(t.TempDir(), "etcd.db")
	revision := testutil.RequireResult(ExportState(t.Context(), source, 100, false, path))(t)
	store := testutil.RequireResult(readEtcdSnapshot(testutil.RequireResult(os.Open(path))(t), ""))(t).GetStore()
	tryLock, _, _ := store.GetLatest([]byte("try-lock"))
	if store.GetSizes().KeyCount != 1 || tryLock.CreateRevision <= 100 ||
		tryLock.ModRevision > revision || tryLock.Lease <= 1 {
		t.Errorf("the export has %d keys and %+v, expected that key with a new lease and a revision of 101 to %d",
			store.GetSizes().KeyCount, tryLock, revision)
	}
}
