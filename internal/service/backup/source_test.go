package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/datadir"
	"quorate/internal/testutil"
)

func TestImportRefusesKeyWhoseLeaseIsMissing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "etcd.db")
	database := testutil.RequireResult(bbolt.Open(path, 0o600, nil))(t)
	testutil.RequireNoError(t, database.Update(func(transaction *bbolt.Tx) error {
		writer := &bucketWriter{transaction: transaction}
		for _, name := range []string{"lease", "authUsers", "authRoles"} {
			testutil.RequireResult(transaction.CreateBucket([]byte(name)))(t)
		}
		writer.putMessage("key", encodeRevisionKey(2, 0), &mvccpb.KeyValue{Key: []byte("orphan"), CreateRevision: 2, ModRevision: 2, Version: 1, Lease: 0xabc})
		return writer.err
	}))
	testutil.RequireNoError(t, database.Close())
	_, err := readEtcdSnapshot(testutil.RequireResult(os.Open(path))(t), fsm.AmbiguousAsData)
	if err == nil || !strings.Contains(err.Error(), `"orphan" has the lease abc`) {
		t.Fatalf("readEtcdSnapshot returned %v, expected an error that names the key and its lease", err)
	}
}

func TestRestoreRefusesDirectoryOfDivergedReplica(t *testing.T) {
	target := Target{Name: "n1", DataDirectory: filepath.Join(t.TempDir(), "data"), Seeds: raft.Membership{{Name: "n1", PeerAddress: "127.0.0.1:2380"}}}
	testutil.RequireResult(RestoreState(t.Context(), fsm.New(), 2, LockPolicy{}, target))(t)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(target.DataDirectory, datadir.DivergenceMarkerName), nil, 0o600))
	if _, _, err := LoadDataDirectory(target.DataDirectory, false); err == nil || !strings.Contains(err.Error(), "differed from the majority") {
		t.Errorf("LoadDataDirectory returned %v, expected a refusal that names the divergence", err)
	}
	_, _, err := LoadDataDirectory(target.DataDirectory, true)
	testutil.RequireNoError(t, err)
}
