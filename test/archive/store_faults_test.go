package archive

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/clock"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func waitForRemoval(t *testing.T, paths ...string) {
	t.Helper()
	cluster.WaitUntil(t, "the objects are removed", func() error {
		for _, path := range paths {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s exists", path)
			}
		}
		return nil
	})
}

func TestRetentionFreesFullStore(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := newLocalArchiver(t, location, c.GetEndpoints()...)
	archiver.options.BaseInterval = time.Second
	archiver.startArchiver()
	for len(listObjects(t, location, "base")) < 3 {
		putAndArchive(t, c, location, "key")
	}
	archiver.stopArchiver()
	bases := listObjects(t, location, "base")
	archiver.store.setFault(storeIsFull)
	archiver.options.Retention = time.Second
	archiver.startArchiver()
	waitForRemoval(t, bases[:len(bases)-1]...)
	if lag := archiver.readMetric("quorate_archive_lag_seconds"); !math.IsInf(lag, 1) {
		t.Errorf("the lag of an archiver that has never written is %v, expected +Inf", lag)
	}
	verifyArchive(t, location)
}

func TestWritesThatOutlastRetentionLeaveArchiveIntact(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	stalled := newLocalArchiver(t, location, c.GetEndpoints()...)
	stalled.options.BaseInterval = time.Second
	stalled.startArchiver()
	_, stopPuts := startPutRecorder(t, c.NewClient())
	waitUntilArchived(t, c, location)
	stalled.store.setFault(storeStalls)
	cluster.WaitUntil(t, "a base and a segment are held", func() error {
		for _, directory := range []string{"base", "log"} {
			if _, isStalled := stalled.store.stalledDirectories.Load(directory); !isStalled {
				return fmt.Errorf("no write to %s is", directory)
			}
		}
		return nil
	})
	other := startArchiver(t, c, location, "--base-interval", "1s", "--retention", "1s")
	waitUntilArchived(t, c, location)
	putAndArchive(t, c, location, "first")
	waitForRemoval(t, listObjects(t, location, "log")...)
	other.Stop()
	stalled.store.setFault(storeWorks)
	stopPuts()
	putAndArchive(t, c, location, "last")
	cluster.WaitUntil(t, "the archive is intact", func() error {
		_, err := cluster.RunQuorate("archive", "verify", "--archive", location)
		return err
	})
}

func TestRunningArchiverRepairsLostSegments(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	putAndArchive(t, c, location, "first")
	lostPath := slices.Max(listObjects(t, location, "log"))
	putAndArchive(t, c, location, "second")
	testutil.RequireNoError(t, os.Remove(slices.Max(listObjects(t, location, "log"))))
	putAndArchive(t, c, location, "third")
	// The archiver still had the last segment, so every state is restorable.
	if report := verifyArchive(t, location); len(report.Intervals) != 1 {
		t.Fatalf("report is %+v, expected one interval", report)
	}

	testutil.RequireNoError(t, os.Remove(lostPath))
	archiver.WaitForLog("a segment is missing or damaged")
	waitForMetric(t, archiver.metricsAddress, "quorate_archive_gaps_total", func(count float64) bool { return count >= 1 })
	putAndArchive(t, c, location, "fourth")
	if keys := testutil.RequireResult(restoreKeys(t, location))(t); len(keys) != 4 {
		t.Errorf("keys are %v, expected 4", keys)
	}
}

func TestStandbyFollowsSegmentThatIsArchivedAgain(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	standby := startStandby(t, location, 1).Replicas[0]
	revision := putAndArchive(t, c, location, "first")
	archiver.Stop()
	waitForStandby(t, standby, revision)
	testutil.RequireNoError(t, os.Remove(slices.Max(listObjects(t, location, "log"))))
	testutil.RequireResult(c.NewClient().Put(testutil.NewContext(t), "second", ""))(t)
	archiver.Start()
	waitForStandby(t, standby, putAndArchive(t, c, location, "third"))
}

// A bucket's age rule removes the objects that are not written again.
func TestArchiveSurvivesExpiredDescription(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	putAndArchive(t, c, location, "first")
	archiver.Stop()
	path := filepath.Join(location, "archive.json")
	testutil.RequireNoError(t, os.Remove(path))
	if keys := testutil.RequireResult(restoreKeys(t, location))(t); len(keys) != 1 {
		t.Errorf("keys are %v, expected one", keys)
	}
	archiver.Start()
	putAndArchive(t, c, location, "second")
	testutil.RequireResult(os.Stat(path))(t)
}

// startNarrowLink returns the address of a relay that carries at most bytesPerSecond from address, unless that is 0.
func startNarrowLink(t *testing.T, address string, bytesPerSecond *atomic.Int64) string {
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	relayConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		buffer := make([]byte, 4096)
		for err == nil {
			byteCount, readErr := server.Read(buffer)
			_, err = client.Write(buffer[:byteCount])
			err = errors.Join(err, readErr)
			if limit := bytesPerSecond.Load(); limit != 0 {
				time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(limit))
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestLargePutCrossesNarrowLink(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	var bytesPerSecond atomic.Int64
	startArchiver(t, c, location, "--endpoints", startNarrowLink(t, c.Replicas[0].ClientAddress, &bytesPerSecond))
	waitUntilArchived(t, c, location)
	// The put takes twice the archiver's timeout.
	bytesPerSecond.Store(100_000)
	value := make([]byte, 400_000)
	_, _ = cryptorand.Read(value)
	testutil.RequireResult(c.NewClient().Put(testutil.NewContext(t), "large", string(value)))(t)
	waitUntilArchived(t, c, location)
}

// racedStore acts as an archiver that is far behind. Once in each interval, it wins a segment's name with only its first entry.
type racedStore struct {
	objectstore.Store
	// raceTime belongs to the archiver's one goroutine that creates segments.
	raceTime time.Time
}

func (s *racedStore) CreateObject(ctx context.Context, name string, content []byte) error {
	if next, err := decodeSegment(content); err == nil && len(next.Entries) > 1 && time.Since(s.raceTime) > 900*time.Millisecond {
		if err := s.Store.CreateObject(ctx, name, encodeSingleEntry(next, 0)); err != nil {
			return err
		}
		s.raceTime = time.Now()
	}
	return s.Store.CreateObject(ctx, name, content)
}

func TestArchiverOvertakesSlowOne(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := newLocalArchiver(t, location, c.GetEndpoints()...)
	archiver.options.Store = &racedStore{Store: archiver.store}
	archiver.startArchiver()
	waitUntilArchived(t, c, location)
	_, stopPuts := startPutRecorder(t, c.NewClient())
	waitForRevisions(t, c, 200)
	waitUntilArchived(t, c, location)
	stopPuts()
	verifyArchive(t, location)
}

// segmentStallStore stands for an upload that takes long.
type segmentStallStore struct {
	objectstore.Store
	stall sync.RWMutex
}

func (s *segmentStallStore) CreateObject(ctx context.Context, name string, content []byte) error {
	s.stall.RLock()
	defer s.stall.RUnlock()
	return s.Store.CreateObject(ctx, name, content)
}

// A standby takes any change of the head for a sign that the cluster runs.
func TestHeadChangesWhileSegmentIsUploaded(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := newLocalArchiver(t, location, c.GetEndpoints()...)
	store := &segmentStallStore{Store: archiver.store}
	archiver.options.Store = store
	archiver.startArchiver()
	waitUntilArchived(t, c, location)
	store.stall.Lock()
	defer store.stall.Unlock()
	testutil.RequireResult(c.NewClient().Put(testutil.NewContext(t), "key", ""))(t)
	putTime, source := time.Now(), testutil.RequireResult(openArchive(t.Context(), location))(t)
	cluster.WaitUntil(t, "the head shows a later contact", func() error {
		head := testutil.RequireResult(source.ReadHead(t.Context()))(t)
		if head.CurrentTime.Sub(putTime) > clockError {
			t.Fatalf("the head is %+v, but the archive lacks a put of %v", head, putTime)
		}
		if head.ContactTime.Sub(putTime) < 3*time.Second {
			return fmt.Errorf("the head is %+v", head)
		}
		return nil
	})
}

// slowHeadStore delays each head by a second. Like a bucket, it may still store one whose request was canceled.
type slowHeadStore struct {
	objectstore.Store
	startCount, canceledCount atomic.Int64
}

func (s *slowHeadStore) WriteObject(ctx context.Context, name string, content io.Reader, size int64) error {
	if name == "head.json" {
		s.startCount.Add(1)
		if !clock.SleepUnlessDone(ctx, time.Second) {
			s.canceledCount.Add(1)
			return ctx.Err()
		}
	}
	return s.Store.WriteObject(ctx, name, content, size)
}

// A canceled head could replace the final one, which would then not cover the last segment.
func TestStoppedArchiverCancelsNoHead(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	archiver := newLocalArchiver(t, t.TempDir(), c.GetEndpoints()...)
	store := &slowHeadStore{Store: archiver.store}
	archiver.options.Store = store
	archiver.startArchiver()
	cluster.WaitUntil(t, "a head is being written", func() error {
		if store.startCount.Load() == 0 {
			return errors.New("none is")
		}
		return nil
	})
	archiver.stopArchiver()
	if count := store.canceledCount.Load(); count != 0 {
		t.Errorf("%d heads were canceled, expected 0", count)
	}
}

func TestRestoreToSubmissionLeavesItemUnclaimed(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	client, ctx := c.NewClient(), testutil.NewContext(t)
	queues := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	lease := testutil.RequireResult(client.Grant(ctx, 600))(t)
	testutil.RequireResult(queues.Claim(ctx, &coordinationpb.ClaimRequest{Name: []byte("jobs"), Lease: int64(lease.ID)}))(t)
	testutil.RequireResult(c.RunQuorate("queue", "submit", "jobs", "--id", "payment", "--max-attempts", "1", "payload"))(t)
	revision := testutil.RequireResult(client.Get(ctx, "jobs/items/payment"))(t).Kvs[0].CreateRevision
	waitUntilArchived(t, c, location)
	archiver.Stop()

	replica := c.Replicas[0]
	replica.Kill()
	replica.WipeDisk()
	testutil.RequireResult(cluster.RunQuorate("archive", "restore", "--archive", location, "--data-dir", replica.DataDirectory,
		"--cluster", c.FormatSeeds(), "--to-revision", strconv.FormatInt(revision, 10), "--restore-delay", "0s"))(t)
	c.StartAll()
	output := testutil.RequireResult(cluster.RunQuorate("queue", "work", "jobs", "--endpoints", replica.ClientAddress,
		"--jobs", "1", "--", "printenv", "QUORATE_JOB_ATTEMPT"))(t)
	if strings.TrimSpace(output) != "1" {
		t.Errorf("the job's attempt is %q, expected 1", output)
	}
}

// The archive then equals an earlier copy of itself.
func TestKnownIssueOlderHeadHidesLostSegments(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	putAndArchive(t, c, location, "kept")
	headPath := filepath.Join(location, "head.json")
	olderHead := testutil.RequireResult(os.ReadFile(headPath))(t)
	keptCount := len(listObjects(t, location, "log"))
	putAndArchive(t, c, location, "lost")
	archiver.Stop()
	for _, path := range listObjects(t, location, "log")[keptCount:] {
		testutil.RequireNoError(t, os.Remove(path))
	}
	testutil.RequireNoError(t, os.WriteFile(headPath, olderHead, 0o600))
	if keys, err := restoreKeys(t, location); err == nil && len(keys) != 2 {
		t.Errorf("the restore has succeeded with the keys %v, expected both or a refusal", keys)
	}
}
