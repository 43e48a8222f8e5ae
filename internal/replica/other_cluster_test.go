package replica

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// writeDisk runs config's replica until it has committed puts, and saved a snapshot if hasSnapshot.
func writeDisk(t *testing.T, config Config, hasSnapshot bool) {
	if hasSnapshot {
		config.SnapshotLogBytes = 1 << 10
	}
	r := startReplica(t, config)
	for range 10 {
		r.proposePuts(1, PriorityNormal, 1, 500)
		r.advanceClock(100 * time.Millisecond)
		r.stepUntilIdle()
	}
	testutil.RequireNoError(t, r.Close())
}

// replaceDirectory gives target the files that source, which may be nil, has in the subdirectory.
func replaceDirectory(t *testing.T, target, source vfs.FS, subdirectory string) {
	directory := filepath.Join("/data", subdirectory)
	for _, name := range testutil.RequireResult(target.ListDirectory(directory))(t) {
		testutil.RequireNoError(t, target.Remove(filepath.Join(directory, name)))
	}
	if source == nil {
		return
	}
	for _, name := range testutil.RequireResult(source.ListDirectory(directory))(t) {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, vfs.ReplaceFile(target, path, testutil.RequireResult(vfs.ReadFile(source, path, nil))(t)))
	}
}

func requireNoService(t *testing.T, config Config) steppedReplica {
	t.Helper()
	config.Witness = &memfs.Witness{}
	config.Transport = silentPeers{}
	r := steppedReplica{testutil.RequireResult(Open(config))(t), t}
	for range 30 {
		r.advanceClock(100 * time.Millisecond)
		r.stepUntilIdle()
	}
	if r.IsAvailable() {
		t.Fatalf("the replica serves at revision %d, expected it to wait", r.GetMachine().GetStore().GetRevision())
	}
	return r
}

func TestFilesOfOtherClusterAreQuarantined(t *testing.T) {
	for name, test := range map[string]struct {
		subdirectory string
		// Files without a cluster ID are those of release 0.5.
		formerClusterID uint64
		formerMemberID  raft.MemberID
	}{
		"WAL":                         {WALDirectoryName, 2, 1},
		"snapshot":                    {SnapshotDirectoryName, 2, 1},
		"WAL without cluster ID":      {WALDirectoryName, 0, 2},
		"snapshot without cluster ID": {SnapshotDirectoryName, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			current, former := newTestConfig(), newTestConfig()
			former.ClusterID = test.formerClusterID
			former.MemberID = test.formerMemberID
			former.InitialMembership[0].ID = test.formerMemberID
			writeDisk(t, current, false)
			writeDisk(t, former, test.subdirectory == SnapshotDirectoryName)
			replaceDirectory(t, current.FS, former.FS, test.subdirectory)
			if _, err := ReadDataDirectory(current.FS, "/data", nil, true); former.ClusterID != 0 && err == nil {
				t.Error("ReadDataDirectory accepted the files of two clusters")
			}
			if log := requireNoService(t, current).SummarizeLog(); log.LastIndex != 0 {
				t.Errorf("the log ends at index %d, expected an empty one", log.LastIndex)
			}
		})
	}
}

func TestClusterThatHasCommittedElectsNoLeaderWithoutWAL(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		config := newTestConfig()
		writeDisk(t, config, hasSnapshot)
		store := testutil.RequireResult(snapshot.Open(config.FS, "/data/"+SnapshotDirectoryName, snapshot.Options{}))(t)
		if saved := testutil.RequireResult(store.Load())(t); (saved != nil) != hasSnapshot {
			t.Fatalf("the saved snapshot is %v, expected one: %t", saved, hasSnapshot)
		}
		replaceDirectory(t, config.FS, nil, WALDirectoryName)
		if reason := requireNoService(t, config).GetStatus().WaitReason; !strings.Contains(reason, raft.LostEntriesAdvice) {
			t.Errorf("the wait reason is %q, expected the advice to restore", reason)
		}
	}
}
