package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// valueWriter puts incompressible values, and keeps the acknowledged ones.
type valueWriter struct {
	steppedReplica
	disk     *memfs.FS
	random   *rand.ChaCha8
	expected map[string][]byte
}

func startValueWriter(t *testing.T, version fsm.Version) *valueWriter {
	config := newTestConfig()
	config.InitialMembership[0].InitialVersion = uint32(version)
	config.Random = rand.New(rand.NewPCG(1, 2))
	config.SnapshotLogBytes, config.HistoryBytes, config.WAL.SegmentBytes = 2<<20, 4<<20, 512<<10
	return &valueWriter{startReplica(t, config), config.FS.(*memfs.FS), rand.NewChaCha8([32]byte{}), map[string][]byte{}}
}

func (w *valueWriter) putValue(key string, valueBytes int) {
	value := make([]byte, valueBytes)
	_, _ = w.random.Read(value)
	delete(w.expected, key)
	g := w.proposeGroup(newTestGroup().addCommands(1, PriorityNormal, 1, encodePut(w.t, &pb.PutRequest{Key: []byte(key), Value: value})))
	w.advanceClock(w.config.ElectionTimeout / 50)
	w.stepUntilIdle()
	testutil.RequireNoError(w.t, g.GetResult(0).Err)
	w.expected[key] = value
}

func (w *valueWriter) checkValuesAfterPowerLoss() {
	disk, machine := w.disk.Clone(), fsm.New()
	disk.Crash()
	testutil.RequireNoError(w.t, machine.Restore(testutil.RequireResult(ReadDataDirectory(disk, w.config.DataDirectory, nil, false))(w.t).Image))
	for key, expected := range w.expected {
		if actual, _, _ := machine.GetStore().GetLatest([]byte(key)); !bytes.Equal(actual.Value, expected) {
			w.t.Fatalf("key %s has another value of %d bytes, expected the acknowledged one of %d", key, len(actual.Value), len(expected))
		}
	}
}

func (w *valueWriter) countFileBytes(path string) int {
	return int(testutil.RequireResult(testutil.RequireResult(w.disk.OpenFile(path))(w.t).GetSize())(w.t))
}

func TestSnapshotsWriteLargeValuesOnlyIfTheyCannotReferToWAL(t *testing.T) {
	const valueCount, valueBytes = 60, 300_000
	for _, test := range []struct {
		version        fsm.Version
		linkErr        error
		isCopyExpected bool
	}{{fsm.VersionSessions, nil, false}, {fsm.VersionSessions, syscall.EXDEV, true}} {
		w, snapshotBytes := startValueWriter(t, test.version), 0
		w.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSync && strings.Contains(path, SnapshotDirectoryName) {
				snapshotBytes += w.countFileBytes(path)
			}
			if operation == memfs.OperationLink {
				return test.linkErr
			}
			return nil
		})
		for index := range valueCount {
			w.putValue(fmt.Sprint(index%20), valueBytes)
		}
		if w.checkValuesAfterPowerLoss(); snapshotBytes == 0 || (snapshotBytes > valueCount*valueBytes/20) != test.isCopyExpected {
			t.Errorf("%+v: snapshots wrote %d bytes for %d bytes of values", test, snapshotBytes, valueCount*valueBytes)
		}
	}
}

func TestOverwrittenValuesDoNotAccumulateDuringSave(t *testing.T) {
	const valueBytes = 300_000
	w := startValueWriter(t, fsm.VersionSessions)
	w.apply.config.RetainedLogBytes = w.config.SnapshotLogBytes
	w.periodicSave.isSaving.Store(true)
	for range 40 {
		w.putValue("key", valueBytes)
	}
	if retainedBytes, maxBytes := countValueBytes(w.apply.loggedValues), 2*w.config.SnapshotLogBytes+valueBytes; retainedBytes > maxBytes {
		t.Errorf("apply retains %d bytes of values for the next snapshot, expected at most %d", retainedBytes, maxBytes)
	}
	w.periodicSave.isSaving.Store(false)
	w.putValue("other", valueBytes)
	w.advanceClock(2 * maxSealDelay)
	w.stepUntilIdle()
	w.checkValuesAfterPowerLoss()
}

func TestReferencedValuesSurvivePowerLossAtEveryDirectoryChange(t *testing.T) {
	w, linkCount := startValueWriter(t, fsm.VersionSessions), 0
	w.disk.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationLink {
			linkCount++
		}
		if operation == memfs.OperationLink || operation == memfs.OperationRename || operation == memfs.OperationRemove {
			w.checkValuesAfterPowerLoss()
		}
		return nil
	})
	for index := range 120 {
		w.putValue(fmt.Sprint(w.random.Uint64()%12), []int{10, 3000, 70_000, 300_000}[w.random.Uint64()%4])
		if index%50 == 49 {
			w.disk.Crash()
			w.steppedReplica = startReplica(t, w.config)
		}
	}
	if linkCount < 10 {
		t.Fatalf("snapshots linked %d segments, expected at least 10", linkCount)
	}
}

func TestSegmentsReturnToWALAfterCompaction(t *testing.T) {
	w, creationCount := startValueWriter(t, fsm.VersionSessions), 0
	for index := range 160 {
		if w.putValue(fmt.Sprint(index%5), 250_000); index == 60 {
			w.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.OperationCreate && strings.Contains(path, WALDirectoryName) {
					creationCount++
				}
				return nil
			})
		}
	}
	if w.checkValuesAfterPowerLoss(); creationCount > 12 {
		t.Fatalf("the WAL created %d files for 50 segments, expected at most 12", creationCount)
	}
}

func TestFewLiveValuesDoNotRetainTheirSegments(t *testing.T) {
	w := startValueWriter(t, fsm.VersionSessions)
	w.config.WAL.SegmentBytes = 2 << 20
	testutil.RequireNoError(t, w.Close())
	w.steppedReplica = startReplica(t, w.config)
	for index := range 240 {
		key := "overwritten"
		if index%6 == 0 {
			key = fmt.Sprint(index)
		}
		w.putValue(key, 300_000)
	}
	w.checkValuesAfterPowerLoss()
	directoryBytes, sizes := 0, w.GetMachine().GetStore().GetSizes()
	for _, path := range w.disk.ListAllFiles() {
		if strings.Contains(path, SnapshotDirectoryName) {
			directoryBytes += w.countFileBytes(path)
		}
	}
	if maxBytes := 2 * int(sizes.LiveBytes+sizes.HistoryBytes); directoryBytes > maxBytes {
		t.Fatalf("the snapshot takes %d bytes, expected at most %d", directoryBytes, maxBytes)
	}
}

func TestDamagedSourceIsReportedAsDamagedSnapshot(t *testing.T) {
	w, sourcePath := startValueWriter(t, fsm.VersionSessions), ""
	for index := range 20 {
		w.putValue(fmt.Sprint(index), 300_000)
	}
	for _, path := range w.disk.ListAllFiles() {
		if strings.Contains(path, SnapshotDirectoryName) && bytes.HasPrefix(testutil.RequireResult(vfs.ReadFile(w.disk, path, nil))(t), []byte("QWAL")) {
			sourcePath = path
		}
	}
	for name, damage := range map[string]func(*memfs.FS) error{
		"removal": func(disk *memfs.FS) error { return disk.Remove(sourcePath) },
		"truncation": func(disk *memfs.FS) error {
			return disk.DamageFile(sourcePath, func(content []byte) []byte { return content[:5000] })
		},
		"alteration": func(disk *memfs.FS) error {
			return disk.DamageFile(sourcePath, func(content []byte) []byte { content[200_000]++; return content })
		},
	} {
		disk := w.disk.Clone()
		testutil.RequireNoError(t, damage(disk))
		if _, err := ReadDataDirectory(disk, w.config.DataDirectory, nil, false); !errors.Is(err, snapshot.ErrDamaged) || !strings.Contains(err.Error(), sourcePath) {
			t.Errorf("%s: error is %v, expected ErrDamaged with the path %s", name, err, sourcePath)
		}
	}
}
