package backup

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"

	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
)

// importKeyHistory imports the key lock/a, which has had leaseIDs in turn since its creation at createRevision.
// The history starts at revision 10.
func importKeyHistory(
	t *testing.T, choice fsm.AmbiguousChoice, createRevision int64, leaseIDs ...int64,
) (isContender bool, err error) {
	t.Helper()
	key, path := []byte("lock/a"), filepath.Join(t.TempDir(), "etcd.db")
	database := testutil.RequireResult(bbolt.Open(path, 0o600, nil))(t)
	testutil.RequireNoError(t, database.Update(func(transaction *bbolt.Tx) error {
		writer := &bucketWriter{transaction: transaction}
		for _, name := range []string{"authUsers", "authRoles"} {
			testutil.RequireResult(transaction.CreateBucket([]byte(name)))(t)
		}
		for index, leaseID := range leaseIDs {
			revision := int64(index + 10)
			writer.putMessage("lease", binary.BigEndian.AppendUint64(nil, uint64(max(leaseID, 1))), &leasepb.Lease{ID: max(leaseID, 1), TTL: 60})
			keyValue := &mvccpb.KeyValue{Key: key, Value: []byte{byte(index)}, CreateRevision: createRevision, ModRevision: revision, Lease: leaseID}
			if revision < createRevision {
				// This version belongs to an earlier key of the same name.
				keyValue.CreateRevision = 10
			}
			keyValue.Version = revision - keyValue.CreateRevision + 1
			writer.putMessage("key", encodeRevisionKey(revision, 0), keyValue)
		}
		return writer.err
	}))
	testutil.RequireNoError(t, database.Close())
	machine, err := readEtcdSnapshot(testutil.RequireResult(os.Open(path))(t), choice)
	if err != nil {
		return false, err
	}
	machine.PrepareNewCluster(100, make([]byte, 32))
	transaction := machine.GetStore().Begin()
	defer transaction.Commit()
	imported, _ := transaction.Get(key)
	if lastIndex := len(leaseIDs) - 1; imported.Lease != leaseIDs[lastIndex] || imported.ModRevision != int64(lastIndex+10) || imported.Value[0] != byte(lastIndex) {
		t.Errorf("%s had the leases %x in etcd, and was imported as %+v, expected its last version", key, leaseIDs, imported)
	}
	return imported.IsContender([]byte("lock/")), nil
}

func TestImportKeepsContender(t *testing.T) {
	t.Parallel()
	if !testutil.RequireResult(importKeyHistory(t, "", 10, 0xa, 0xa))(t) {
		t.Error("a key with the lease of its name is no contender")
	}
}

// Proclaim after concurrency.ResumeElection moves the leader's key to another lease.
func TestImportKeepsContenderWhoseLeaseChanged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		createRevision int64
		leaseIDs       []int64
		isContender    bool
	}{
		{10, []int64{0xa, 0xb}, true},
		{10, []int64{0xa, 0xa, 0}, true},
		{5, []int64{0xa, 0xb, 0xc}, true},
		{10, []int64{0xb, 0xb}, false},
		{5, []int64{0xb, 0}, false},
		{11, []int64{0xa, 0xb, 0xb}, false},
	} {
		isContender := testutil.RequireResult(importKeyHistory(t, "", test.createRevision, test.leaseIDs...))(t)
		if isContender != test.isContender {
			t.Errorf("%+v: the imported key has the opposite status", test)
		}
	}
}

func TestImportNeedsChoiceForKeyWhoseCreationIsCompacted(t *testing.T) {
	t.Parallel()
	_, err := importKeyHistory(t, "", 5, 0xb, 0xc)
	if err == nil || !strings.Contains(err.Error(), `"lock/a" with lease c`) {
		t.Errorf("the import without a choice returned %v, expected a list with lock/a", err)
	}
	for choice, expected := range map[fsm.AmbiguousChoice]bool{fsm.AmbiguousAsLocks: true, fsm.AmbiguousAsData: false} {
		if actual := testutil.RequireResult(importKeyHistory(t, choice, 5, 0xb, 0xc))(t); actual != expected {
			t.Errorf("with the choice %q, isContender is %t, expected %t", choice, actual, expected)
		}
	}
}

func TestImportNeedsChoiceForKeyWithoutLeaseWhileLeaseOfItsNameExists(t *testing.T) {
	t.Parallel()
	for choice, expected := range map[fsm.AmbiguousChoice]bool{"": false, fsm.AmbiguousAsLocks: true} {
		machine := newMachineWithLeases(t, 1)
		for range 2 {
			requireApplied(t, machine, command.KindPut, &pb.PutRequest{Key: []byte("job/1")})
		}
		imported, err := readEtcdSnapshot(exportToFile(t, machine), choice)
		stored, _, _ := imported.GetStore().GetLatest([]byte("job/1"))
		if (err == nil) != expected || stored.IsContender([]byte("job/")) != expected {
			t.Errorf("the choice %q gave %+v and the error %v, expected a contender or else an error", choice, stored, err)
		}
	}
}
