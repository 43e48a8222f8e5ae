package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/internal/wire/replicationpb"
	"quorate/test/cluster"
)

// findLastObject returns the full name of the last object in directory.
func findLastObject(t *testing.T, store objectstore.Store, directory string) string {
	t.Helper()
	return directory + "/" + slices.Max(testutil.RequireResult(store.ListObjects(t.Context(), directory, ""))(t))
}

func readObject(t *testing.T, store objectstore.Store, name string) []byte {
	t.Helper()
	object := testutil.RequireResult(store.OpenObject(t.Context(), name))(t)
	defer object.Close()
	return testutil.RequireResult(io.ReadAll(object))(t)
}

// damageObject keeps the size.
func damageObject(t *testing.T, store objectstore.Store, name string) {
	t.Helper()
	content := readObject(t, store, name)
	content[len(content)/2] ^= 1
	testutil.RequireNoError(t, store.WriteObject(t.Context(), name, bytes.NewReader(content), int64(len(content))))
}

func TestRunningArchiverReplacesDamagedObjects(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"base", "segment", "last segment"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
			archiver := newLocalArchiver(t, location, c.GetEndpoints()...)
			archiver.startArchiver()
			waitUntilArchived(t, c, location)
			putAndArchive(t, c, location, "first")
			name := findLastObject(t, archiver.store, "log")
			putAndArchive(t, c, location, "second")
			switch target {
			case "base":
				name = findLastObject(t, archiver.store, "base")
			case "last segment":
				name = findLastObject(t, archiver.store, "log")
			}
			damageObject(t, archiver.store, name)
			waitUntilArchived(t, c, location)
			if keys := testutil.RequireResult(restoreKeys(t, location))(t); len(keys) != 2 {
				t.Errorf("keys are %v, expected 2", keys)
			}
		})
	}
}

func TestVersionOfObjectChangesWithContent(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, location string) {
		store := openFaultStore(t, location)
		var versions []objectstore.ObjectVersion
		for _, content := range []string{"content", ""} {
			testutil.RequireNoError(t, store.WriteObject(t.Context(), "log/object", bytes.NewReader([]byte(content)), int64(len(content))))
			for range 2 {
				for version, err := range store.VisitVersions(t.Context(), "log", "") {
					testutil.RequireNoError(t, err)
					versions = append(versions, version)
				}
			}
		}
		if len(versions) != 4 || len(slices.Compact(slices.Clone(versions))) != 2 || versions[0].Name != "object" {
			t.Errorf("the listings have %v, expected one version of object per content", versions)
		}
	})
}

// forkedStore acts as archivers whose chains overlap: while isForked is set, it stores each segment as three that do.
type forkedStore struct {
	objectstore.Store
	isForked  atomic.Bool
	forkCount atomic.Int64
}

func encodeEntryRange(whole *replicationpb.Segment, startOffset, endOffset int) []byte {
	message, err := proto.Marshal(&replicationpb.Segment{
		ClusterId: whole.ClusterId, MinBaseIndex: whole.MinBaseIndex,
		After:   replicationpb.GetLastPosition(whole.After, whole.Entries[:startOffset]),
		Last:    replicationpb.GetLastPosition(whole.After, whole.Entries[:endOffset]),
		Entries: whole.Entries[startOffset:endOffset],
	})
	if err != nil {
		panic(err)
	}
	content := append([]byte(segmentMagic), s2.Encode(nil, message)...)
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...)
}

func (s *forkedStore) CreateObject(ctx context.Context, name string, content []byte) error {
	next, err := decodeSegment(content)
	if err != nil || len(next.Entries) < 5 || !s.isForked.Load() {
		return s.Store.CreateObject(ctx, name, content)
	}
	// The second segment extends the first, and contains the third.
	for offset, endOffset := range []int{len(next.Entries) - 1, len(next.Entries), 3} {
		name := fmt.Sprintf("log/%020d.segment", next.After.Index+1+uint64(offset))
		if err := s.Store.CreateObject(ctx, name, encodeEntryRange(next, offset, endOffset)); err != nil {
			return err
		}
	}
	s.forkCount.Add(1)
	return nil
}

func TestOverlappingSegmentsRestore(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := newLocalArchiver(t, location, c.GetEndpoints()...)
	store := &forkedStore{Store: archiver.store}
	archiver.options.Store = store
	archiver.startArchiver()
	waitUntilArchived(t, c, location)
	store.isForked.Store(true)
	client := c.NewClient()
	for index := 0; store.forkCount.Load() < 2; index++ {
		testutil.RequireResult(client.Put(testutil.NewContext(t), "counter", fmt.Sprint(index)))(t)
	}
	store.isForked.Store(false)
	revision := putAndArchive(t, c, location, "last")
	archiver.stopArchiver()
	source := testutil.RequireResult(openArchive(t.Context(), location))(t)
	if follower := testutil.RequireResult(source.LoadState(t.Context(), archive.RestorePoint{}))(t); follower.GetRevision() != revision {
		t.Errorf("the restore has revision %d, expected %d", follower.GetRevision(), revision)
	}
	if report := verifyArchive(t, location); len(report.Intervals) != 1 || report.BaseCount != 1 {
		t.Errorf("report is %+v, expected one interval and one base", report)
	}
}
