package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
)

func requireApplied(t *testing.T, machine *fsm.Machine, kind command.Kind, request proto.Message) {
	t.Helper()
	var result fsm.Result
	machine.Apply(command.Append(nil, kind, auth.Identity{}, testutil.RequireResult(proto.Marshal(request))(t)),
		&result)
	testutil.RequireNoError(t, result.Err)
}

// newMachineWithLeases grants the leases 1 to leaseCount, with a TTL of 10 s.
func newMachineWithLeases(t *testing.T, leaseCount int64) *fsm.Machine {
	machine := fsm.New()
	machine.RaiseVersion(fsm.NewestVersion)
	for index := range leaseCount {
		requireApplied(t, machine, command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: index + 1, TTL: 10})
	}
	return machine
}

// exportToFile keeps the locks.
func exportToFile(t *testing.T, source *fsm.Machine) *os.File {
	// A start of etcd would create the buckets of users and roles.
	source.ReplaceAuthState(auth.BuildState(auth.Settings{}, map[string]*auth.User{"user": {Name: "user"}}, map[string]*auth.Role{"role": {Name: "role"}}))
	path, revision := filepath.Join(t.TempDir(), "etcd.db"), source.GetStore().GetRevision()
	testutil.RequireResult(ExportState(t.Context(), source, revision+1, true, path))(t)
	return testutil.RequireResult(os.Open(path))(t)
}

// exportAndImport returns the state that a replica loads after an export of source and an import of that file.
func exportAndImport(t *testing.T, source *fsm.Machine) *fsm.Machine {
	revision := source.GetStore().GetRevision()
	file := exportToFile(t, source)
	imported, loaded := testutil.RequireResult(readEtcdSnapshot(file, fsm.AmbiguousAsData))(t), fsm.New()
	imported.RaiseVersion(fsm.NewestVersion)
	imported.PrepareNewCluster(revision+2, make([]byte, 32))
	testutil.RequireNoError(t, loaded.Restore(imported.Capture().BuildImage()))
	return loaded
}

func TestExportAndImportKeepMovedContender(t *testing.T) {
	t.Parallel()
	source, prefix := newMachineWithLeases(t, 20), []byte("lock/")
	leaseIDsByKey := map[string][]int64{"lock/a": {10, 1}, "lock/11": {11, 1, 2}, "lock/c": {12, 0}, "lock/d": {13, 1, 13}, "lock/e": {1, 2}}
	for key, leaseIDs := range leaseIDsByKey {
		for _, leaseID := range leaseIDs {
			requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: []byte(key), Value: []byte("value"), Lease: leaseID})
		}
	}
	describeKey := func(machine *fsm.Machine, key string) string {
		stored, _, _ := machine.GetStore().GetLatest([]byte(key))
		return fmt.Sprintf("value %q, lease %d, version %d, revisions %d and %d, IsContender %t",
			stored.Value, stored.Lease, stored.Version, stored.CreateRevision, stored.ModRevision, stored.IsContender(prefix))
	}
	imported := exportAndImport(t, source)
	for key := range leaseIDsByKey {
		if actual, expected := describeKey(imported, key), describeKey(source, key); actual != expected {
			t.Errorf("%s has %s, expected %s", key, actual, expected)
		}
	}
}

func TestExportAndImportKeepContenderThatMovedBeforeVersion4(t *testing.T) {
	t.Parallel()
	source := fsm.New()
	source.RaiseVersion(fsm.VersionQuotas)
	for _, leaseID := range []int64{1, 2} {
		requireApplied(t, source, command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 10})
		requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: []byte("lock/1"), Lease: leaseID})
		requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: []byte("lock/3"), Lease: leaseID})
	}
	imported := exportAndImport(t, source)
	for key, expected := range map[string]bool{"lock/1": true, "lock/3": false} {
		stored, _, _ := imported.GetStore().GetLatest([]byte(key))
		if actual := stored.IsContender([]byte("lock/")); actual != expected || stored.Lease != 2 || stored.Version != 2 {
			t.Errorf("%s has IsContender %t, lease %d and version %d, expected %t, 2 and 2", key, actual, stored.Lease, stored.Version, expected)
		}
	}
}

func TestImportedSmallLeaseExpiresBeforeLargeLeases(t *testing.T) {
	t.Parallel()
	const largeLeaseCount, keyCount = 4, 28_000
	source := newMachineWithLeases(t, largeLeaseCount+1)
	for index := range int64(keyCount) {
		requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: fmt.Append(nil, "data", index), Lease: 1 + index%largeLeaseCount})
	}
	requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: []byte("lock"), Lease: largeLeaseCount + 1})
	imported := exportAndImport(t, source)
	imported.BeginEntry(2, 1, 11*time.Second)
	if _, isFound, _ := imported.GetStore().GetLatest([]byte("lock")); isFound {
		t.Error("a lease with one key exists after the first entry, 1 s after its deadline")
	}
}

func TestExportGuardsHoldersAgainstTryLocks(t *testing.T) {
	t.Parallel()
	source := newMachineWithLeases(t, 2)
	requireApplied(t, source, command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: 3, TTL: 60})
	requireApplied(t, source, command.KindPut, &pb.PutRequest{Key: []byte("data"), Value: []byte("value")})
	for _, leaseID := range []int64{1, 3, 2} {
		for _, request := range []*coordinationpb.AcquireRequest{
			{Name: []byte("mutex")}, {Name: []byte("data")}, {Name: []byte("semaphore"), Share: &coordinationpb.Share{Capacity: 3}},
		} {
			request.Lease = leaseID
			requireApplied(t, source, command.KindAcquire, request)
		}
	}
	store := exportAndImport(t, source).GetStore()
	for name, leaseID := range map[string]int64{"mutex": 1, "semaphore": 3, "data": 0} {
		if stored, isFound, _ := store.GetLatest([]byte(name)); !isFound || stored.Lease != leaseID {
			t.Errorf("the key %s is %+v, expected one with lease %d", name, stored, leaseID)
		}
	}
}
