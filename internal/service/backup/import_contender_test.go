package backup

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"

	"quorate/internal/testutil"
)

// requireImportedContender imports the key lock/a, which has had leaseIDs in turn.
func requireImportedContender(t *testing.T, leaseIDs ...int64) {
	t.Helper()
	key, path := []byte("lock/a"), filepath.Join(t.TempDir(), "etcd.db")
	database := testutil.RequireResult(bbolt.Open(path, 0o600, nil))(t)
	testutil.RequireNoError(t, database.Update(func(transaction *bbolt.Tx) error {
		writer := &bucketWriter{transaction: transaction}
		for _, name := range []string{"authUsers", "authRoles"} {
			testutil.RequireResult(transaction.CreateBucket([]byte(name)))(t)
		}
		for index, leaseID := range leaseIDs {
			revision := int64(index + 2)
			writer.putMessage("lease", binary.BigEndian.AppendUint64(nil, uint64(leaseID)), &leasepb.Lease{ID: leaseID, TTL: 60})
			writer.putMessage("key", encodeRevisionKey(revision, 0), &mvccpb.KeyValue{Key: key, CreateRevision: 2, ModRevision: revision, Version: revision - 1, Lease: leaseID})
		}
		return writer.err
	}))
	testutil.RequireNoError(t, database.Close())
	machine := testutil.RequireResult(readEtcdSnapshot(testutil.RequireResult(os.Open(path))(t)))(t)
	machine.PrepareNewCluster(100, make([]byte, 32))
	transaction := machine.GetStore().Begin()
	defer transaction.Commit()
	if imported, isFound := transaction.Get(key); !isFound || !imported.IsContender([]byte("lock/")) {
		t.Errorf("%s had the leases %x in etcd, and was imported as %+v, expected a contender", key, leaseIDs, imported)
	}
}

func TestImportKeepsContender(t *testing.T) {
	t.Parallel()
	requireImportedContender(t, 0xa, 0xa)
}

// Proclaim after concurrency.ResumeElection moves the leader's key to another lease.
func TestKnownIssueImportKeepsContenderWhoseLeaseChanged(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	requireImportedContender(t, 0xa, 0xb)
}
