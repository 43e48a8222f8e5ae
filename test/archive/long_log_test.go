package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/internal/wire/replicationpb"
	"quorate/test/cluster"
)

var segmentCount = flag.Uint64("segments", 2500, "length of the log in TestLongLogRestoresAndContinues; a week has 604800")

const segmentMagic = "QUORLOG1"

func decodeSegment(content []byte) (*replicationpb.Segment, error) {
	if !bytes.HasPrefix(content, []byte(segmentMagic)) {
		return nil, errors.New("the object is no segment")
	}
	message, err := s2.Decode(nil, content[len(segmentMagic):len(content)-sha256.Size])
	segment := &replicationpb.Segment{}
	return segment, errors.Join(err, proto.Unmarshal(message, segment))
}

// encodeSingleEntry returns the object of a segment that has only the entry of whole at offset.
func encodeSingleEntry(whole *replicationpb.Segment, offset int) []byte {
	entry := whole.Entries[offset]
	message, err := proto.Marshal(&replicationpb.Segment{
		ClusterId: whole.ClusterId, MinBaseIndex: whole.MinBaseIndex, CompleteUnixMicroseconds: entry.MinUnixMicroseconds,
		After:   replicationpb.GetLastPosition(whole.After, whole.Entries[:offset]),
		Last:    replicationpb.GetLastPosition(whole.After, whole.Entries[:offset+1]),
		Entries: []*replicationpb.LogEntry{entry},
	})
	if err != nil {
		panic(err)
	}
	content := append([]byte(segmentMagic), s2.Encode(nil, message)...)
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...)
}

// splitSegments gives each entry a segment, as if the cluster had made one write a second.
func splitSegments(t *testing.T, store objectstore.Store) {
	var writers errgroup.Group
	writers.SetLimit(16)
	for _, name := range testutil.RequireResult(store.ListObjects(t.Context(), "log", ""))(t) {
		object := testutil.RequireResult(store.OpenObject(t.Context(), "log/"+name))(t)
		whole := testutil.RequireResult(decodeSegment(testutil.RequireResult(io.ReadAll(object))(t)))(t)
		object.Close()
		for offset := range whole.Entries {
			writers.Go(func() error {
				content := encodeSingleEntry(whole, offset)
				name := fmt.Sprintf("log/%020d.segment", whole.After.Index+1+uint64(offset))
				return store.WriteObject(t.Context(), name, bytes.NewReader(content), int64(len(content)))
			})
		}
	}
	testutil.RequireNoError(t, writers.Wait())
}

func TestLongLogRestoresAndContinues(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, location string) {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		archiver := newLocalArchiver(t, location, c.GetEndpoints()...)
		archiver.options.Retention = 7 * 24 * time.Hour
		archiver.startArchiver()
		waitUntilArchived(t, c, location)
		client := c.NewClient()
		var lastRevision int64
		for index := range *segmentCount {
			lastRevision = testutil.RequireResult(client.Put(t.Context(), "counter", fmt.Sprint(index)))(t).Header.Revision
		}
		waitUntilArchived(t, c, location)
		archiver.stopArchiver()
		archiver.options.BaseInterval = time.Second
		archiver.startArchiver()
		source := testutil.RequireResult(archive.Open(t.Context(), archiver.store))(t)
		cluster.WaitUntil(t, "a base follows the log", func() error {
			bases, err := source.ListBases(t.Context())
			if err == nil && bases[len(bases)-1].Revision < lastRevision {
				err = fmt.Errorf("the bases are %v", bases)
			}
			return err
		})
		archiver.stopArchiver()
		splitSegments(t, archiver.store)

		archiver.store.listedCount.Store(0)
		archiver.options.BaseInterval = time.Hour
		archiver.startArchiver()
		revision := putAndArchive(t, c, location, "later")
		archiver.stopArchiver()
		follower := testutil.RequireResult(source.LoadState(t.Context(), archive.RestorePoint{}))(t)
		if standbyRevision := loadStandby(t, location).GetStatus().Revision; follower.GetRevision() != revision || standbyRevision != revision {
			t.Errorf("a restore has revision %d and a standby %d, expected %d", follower.GetRevision(), standbyRevision, revision)
		}
		early := testutil.RequireResult(source.LoadState(t.Context(), archive.RestorePoint{Revision: 10}))(t)
		if counter, _, _ := early.Machine.GetStore().GetLatest([]byte("counter")); string(counter.Value) != "8" {
			t.Errorf("the counter is %q at revision 10, expected 8", counter.Value)
		}
		if listedCount := archiver.store.listedCount.Load(); listedCount >= 2000 {
			t.Errorf("the archiver and the restores have listed %d names, expected only those near their indexes", listedCount)
		}
		report := testutil.RequireResult(source.Verify(t.Context()))(t)
		if len(report.Problems) > 0 || uint64(report.SegmentCount) < *segmentCount || report.Intervals[0].LastRevision != revision {
			t.Errorf("report is %+v, expected %d segments up to revision %d", report, *segmentCount, revision)
		}
	})
}
