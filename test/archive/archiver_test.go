package archive

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/archive"
	"quorate/internal/service/backup"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func checkRandomRevisions(t *testing.T, location string, history recordedHistory, restoreCount int) {
	t.Helper()
	report := verifyArchive(t, location)
	if len(report.Intervals) != 1 || report.Intervals[0].LastRevision < history.getLastRevision() {
		t.Fatalf("report is %+v, expected one interval up to revision %d", report, history.getLastRevision())
	}
	firstRevision := report.Intervals[0].FirstRevision
	for range restoreCount {
		revision := firstRevision + rand.Int64N(history.getLastRevision()-firstRevision+1)
		keys := testutil.RequireResult(restoreKeys(t, location, "--to-revision", strconv.FormatInt(revision, 10)))(t)
		requireKeys(t, fmt.Sprintf("revision %d", revision), keys, history.listKeysAt(revision))
	}
}

// The writes pass a proxy, so that their replay depends on the sessions in the bases.
func TestRestoresEqualHistoryAfterCrashesAndFailovers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	location := t.TempDir()
	stopLoad := startLoad(t, c.StartProxy().NewClient())
	waitForRevisions(t, c, 50)
	archiver := startArchiver(t, c, location, "--base-interval", "2s")
	waitUntilArchived(t, c, location)
	archiver.Kill()
	waitForRevisions(t, c, 200)
	archiver.Start()
	for _, replica := range c.Replicas {
		replica.Kill()
		waitForRevisions(t, c, 200)
		c.StartAll()
	}
	stopLoad()
	history := readHistory(t, c.NewClient())
	waitUntilArchived(t, c, location)
	archiver.Stop()
	checkRandomRevisions(t, location, history, 20)
}

func TestArchiverLeavesFrozenReplica(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	location := t.TempDir()
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	var source *cluster.Replica
	cluster.WaitUntil(t, "a replica logs the stream", func() error {
		for _, source = range c.Replicas {
			if strings.Contains(source.ReadLog(), "archive.followLog") {
				return nil
			}
		}
		return fmt.Errorf("none of %d has", len(c.Replicas))
	})
	source.Pause()
	c.Replicas = c.ListReplicasExcept(source)
	c.WaitForLeader()
	putAndArchive(t, c, location, "after-pause")
}

func TestRestoreStopsBetweenExpiriesOfOneEntry(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	client := c.NewClient()
	var workers sync.WaitGroup
	for index := range 16 {
		workers.Go(func() {
			if lease, err := client.Grant(t.Context(), 2); err == nil {
				_, _ = client.Put(t.Context(), fmt.Sprintf("worker-%d", index), "", clientv3.WithLease(lease.ID))
			}
		})
	}
	workers.Wait()
	cluster.WaitForKeyCount(t, client, "worker-", 0)
	history := readHistory(t, client)
	waitUntilArchived(t, c, location)
	for revision := history.getLastRevision() - 8; revision <= history.getLastRevision(); revision++ {
		keys := testutil.RequireResult(restoreKeys(t, location, "--to-revision", strconv.FormatInt(revision, 10)))(t)
		requireKeys(t, fmt.Sprintf("revision %d", revision), keys, history.listKeysAt(revision))
	}
}

func TestRestoreToTimeStartsCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	putAndArchive(t, c, location, "before")
	restoreTime := time.Now()
	lastRevision := putAndArchive(t, c, location, "after")
	archiver.Stop()
	_, err := restoreKeys(t, location, "--to-time", time.Now().Add(time.Hour).Format(time.RFC3339))
	requireErrorText(t, err, "the archive ends earlier")
	_, err = restoreKeys(t, location, "--to-time", "1h")
	requireErrorText(t, err, "the archive starts later")
	firstTime := archive.FormatTime(verifyArchive(t, location).Intervals[0].FirstTime)
	testutil.RequireResult(restoreKeys(t, location, "--to-time", firstTime))(t)
	_, err = restoreKeys(t, location, "--to-revision", strconv.FormatInt(lastRevision+1, 10))
	requireErrorText(t, err, fmt.Sprintf("the archive ends earlier, at revision %d", lastRevision))

	replica := c.Replicas[0]
	replica.Kill()
	replica.WipeDisk()
	output := testutil.RequireResult(cluster.RunQuorate("archive", "restore", "--archive", location, "--data-dir", replica.DataDirectory,
		"--cluster", c.FormatSeeds(), "--to-time", restoreTime.Format(time.RFC3339Nano)))(t)
	c.StartAll()
	response := testutil.RequireResult(c.NewClient().Get(testutil.NewContext(t), "", clientv3.WithPrefix()))(t)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Key) != "before" || response.Header.Revision <= lastRevision {
		t.Fatalf("the restored cluster has %v at revision %d, expected one key above revision %d",
			response.Kvs, response.Header.Revision, lastRevision)
	}
	if !strings.Contains(output, "all locks have ended") || !strings.Contains(output, "follow from cluster") {
		t.Errorf("output is %q, expected the rules of a restore", output)
	}
	// The restored cluster is another one.
	objects := listObjects(t, location, "*")
	archiver.Start()
	if exitCode := archiver.WaitForExit(); exitCode != 1 || !strings.Contains(archiver.ReadLog(), "the archive belongs to cluster") {
		t.Fatalf("exit code is %d, expected a refusal of the other cluster", exitCode)
	}
	if later := listObjects(t, location, "*"); !slices.Equal(later, objects) {
		t.Errorf("the objects changed from %q to %q", objects, later)
	}
}

func TestArchiverRefusesRolledBackCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	replica.Stop()
	oldDisk := replica.CopyDisk()
	c.StartAll()
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	putAndArchive(t, c, location, "lost")
	archiver.Stop()
	replica.Stop()
	replica.RestoreDisk(oldDisk)
	c.StartAll()
	client := c.NewClient()
	for range 20 {
		testutil.RequireResult(client.Put(testutil.NewContext(t), "other", ""))(t)
	}
	archiver.Start()
	if exitCode := archiver.WaitForExit(); exitCode != 1 || !strings.Contains(archiver.ReadLog(), "rolled back") {
		t.Fatalf("exit code is %d, expected a refusal of the other log", exitCode)
	}
}

func TestBadObjectsAreNamedAndNeverSkipped(t *testing.T) {
	t.Parallel()
	locations := []string{t.TempDir(), t.TempDir()}
	for index, location := range locations {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		archiver := startArchiver(t, c, location)
		waitUntilArchived(t, c, location)
		for keyIndex := range 3 - 2*index {
			putAndArchive(t, c, location, strconv.Itoa(keyIndex))
		}
		archiver.Stop()
	}
	segments := listObjects(t, locations[0], "log")
	middle, last := segments[len(segments)-2], segments[len(segments)-1]
	base := listObjects(t, locations[0], "base")[0]
	readFile := func(path string) []byte { return testutil.RequireResult(os.ReadFile(path))(t) }
	flipBit := func(path string) []byte {
		content := readFile(path)
		content[len(content)/2] ^= 1
		return content
	}
	for _, test := range []struct {
		path, problem string
		// A nil content removes the object.
		content []byte
	}{
		{middle, "is damaged", flipBit(middle)},
		{middle, "is damaged or truncated", readFile(middle)[:50]},
		{middle, "is damaged or truncated", []byte{}},
		{middle, "is missing", nil},
		{middle, "belongs to cluster", readFile(listObjects(t, locations[1], "log")[1])},
		{middle, "starts at index", readFile(last)},
		{last, "is missing", nil},
		{last, "is damaged", flipBit(last)},
		{base, "is damaged", flipBit(base)},
		{base, "belongs to cluster", readFile(listObjects(t, locations[1], "base")[0])},
		{filepath.Join(locations[0], "head.json"), "is damaged", []byte("{")},
		{filepath.Join(locations[0], "archive.json"), "is damaged", []byte("{")},
	} {
		original := readFile(test.path)
		testutil.RequireNoError(t, os.Remove(test.path))
		if test.content != nil {
			testutil.RequireNoError(t, os.WriteFile(test.path, test.content, 0o600))
		}
		expectedText := filepath.Base(test.path) + " " + test.problem
		_, err := cluster.RunQuorate("archive", "verify", "--archive", locations[0])
		requireErrorText(t, err, expectedText)
		_, err = restoreKeys(t, locations[0])
		requireErrorText(t, err, expectedText)
		if test.path == middle {
			requireErrorText(t, err, "the last state before it is --to-revision ")
			advice := strings.Fields(err.Error())
			revision := advice[len(advice)-1]
			keys := testutil.RequireResult(restoreKeys(t, locations[0], "--to-revision", revision))(t)
			if strconv.Itoa(len(keys)+1) != revision {
				t.Errorf("keys are %v at revision %s, expected one per put", keys, revision)
			}
		}
		testutil.RequireNoError(t, os.WriteFile(test.path, original, 0o600))
	}
	verifyArchive(t, locations[0])
}

func TestLossOfHeadAndLastSegmentIsNamed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	keptRevision := putAndArchive(t, c, location, "kept")
	keptCount := len(listObjects(t, location, "log"))
	putAndArchive(t, c, location, "lost")
	archiver.Stop()
	for _, path := range append(listObjects(t, location, "log")[keptCount:], filepath.Join(location, "head.json")) {
		testutil.RequireNoError(t, os.Remove(path))
	}
	_, err := cluster.RunQuorate("archive", "verify", "--archive", location)
	requireErrorText(t, err, "head.json is missing")
	_, err = restoreKeys(t, location)
	requireErrorText(t, err, "head.json is missing", fmt.Sprintf("--to-revision %d", keptRevision))
	if keys := testutil.RequireResult(restoreKeys(t, location, "--to-revision", fmt.Sprint(keptRevision)))(t); len(keys) != 1 {
		t.Errorf("keys are %v, expected only the one before the loss", keys)
	}
	standby := startStandby(t, location, 1).Replicas[0]
	waitForStandbyStatus(t, standby, func(status archive.StandbyStatus) bool {
		return strings.Contains(status.Problem, "head.json is missing")
	})
	// While the cluster runs, an archiver repairs both.
	archiver.Start()
	waitUntilArchived(t, c, location)
	if keys := testutil.RequireResult(restoreKeys(t, location))(t); len(keys) != 2 {
		t.Errorf("keys are %v, expected both", keys)
	}
}

// An archiver writes its first base before its first segmentInterval has passed.
func TestArchiveIsIntactFromItsFirstBase(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	archiver.WaitForLog("archived a base")
	archiver.Kill()
	verifyArchive(t, location)
}

func TestGapIsStatedAndFollowedByBase(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--snapshot-log-size", "1MiB"}})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	archivedRevision := putAndArchive(t, c, location, "before")
	standby := startStandby(t, location, 1).Replicas[0]
	waitForStandby(t, standby, archivedRevision)
	archiver.Kill()
	client, value := c.NewClient(), make([]byte, 1<<20)
	// The WAL keeps 128 MiB and its open segment.
	for range 256 {
		_, _ = cryptorand.Read(value)
		response := testutil.RequireResult(client.Put(testutil.NewContext(t), "large", string(value)))(t)
		testutil.RequireResult(client.Compact(testutil.NewContext(t), response.Header.Revision))(t)
	}
	// The restart empties the log in memory.
	c.Replicas[0].Stop()
	c.StartAll()
	archiver.Start()
	waitForMetric(t, archiver.metricsAddress, "quorate_archive_gaps_total", func(count float64) bool { return count == 1 })
	waitForStandby(t, standby, putAndArchive(t, c, location, "after"))
	report := verifyArchive(t, location)
	if len(report.Intervals) != 2 || report.Intervals[0].Gap == nil || report.Intervals[0].LastRevision != archivedRevision {
		t.Fatalf("report is %+v, expected a gap after revision %d", report, archivedRevision)
	}
	_, err := restoreKeys(t, location, "--to-revision", strconv.FormatInt(archivedRevision+1, 10))
	requireErrorText(t, err, "the archive has a gap")
	if keys := testutil.RequireResult(restoreKeys(t, location))(t); len(keys) != 3 {
		t.Errorf("the end has %d keys, expected 3", len(keys))
	}
}

func TestRetentionKeepsRecentStatesWithTwoArchivers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	stopLoad := startLoad(t, c.NewClient())
	flags := []string{"--base-interval", "1s", "--retention", "2s"}
	first, second := startArchiver(t, c, location, flags...), startArchiver(t, c, location, flags...)
	waitUntilArchived(t, c, location)
	// The paused archiver resumes with entries whose segments have been removed.
	first.Pause()
	waitUntilArchived(t, c, location)
	oldObjects := append(listObjects(t, location, "log"), listObjects(t, location, "base")...)
	cluster.WaitUntil(t, "the old objects are removed", func() error {
		for _, path := range oldObjects {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s exists", path)
			}
		}
		return nil
	})
	first.Resume()
	waitUntilArchived(t, c, location)
	// The retention removes objects during these calls.
	for range 10 {
		verifyArchive(t, location)
	}
	second.Kill()
	stopLoad()
	history := readHistory(t, c.NewClient())
	waitUntilArchived(t, c, location)
	first.Stop()
	checkRandomRevisions(t, location, history, 3)
}

func TestArchiverNoticesRemovedObjects(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := filepath.Join(t.TempDir(), "archive")
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	testutil.RequireNoError(t, os.Remove(listObjects(t, location, "base")[0]))
	putAndArchive(t, c, location, "key")
	testutil.RequireNoError(t, os.Rename(location, location+".unmounted"))
	if exitCode := archiver.WaitForExit(); exitCode != 1 || !strings.Contains(archiver.ReadLog(), "no longer holds this archive") {
		t.Fatalf("exit code is %d, expected a refusal of the empty location", exitCode)
	}
}

func TestArchiverSkipsEndpointOfOtherCluster(t *testing.T) {
	t.Parallel()
	c, other := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	archiver.Stop()
	endpoints := append(slices.Repeat(other.GetEndpoints(), 9), c.GetEndpoints()...)
	startArchiver(t, c, location, "--endpoints", strings.Join(endpoints, ","))
	putAndArchive(t, c, location, "key")
}

func TestLagRisesWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	waitForMetric(t, archiver.metricsAddress, "quorate_archive_lag_seconds", func(lag float64) bool { return lag > 4 })
	c.StartAll()
	waitForMetric(t, archiver.metricsAddress, "quorate_archive_lag_seconds", func(lag float64) bool { return lag < 3 })
}

func TestArchiverWithPasswordOutlastsAuthChanges(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	runCommands := func(commandLines ...string) {
		for _, commandLine := range commandLines {
			testutil.RequireResult(c.Replicas[0].RunEtcdctl(strings.Fields(commandLine)...))(t)
		}
	}
	runCommands("user add root:secret", "user grant-role root root")
	startArchiver(t, c, location, "--user", "root:secret")
	waitUntilArchived(t, c, location)
	runCommands("auth enable", "--user root:secret role add other", "--user root:secret auth disable")
	putAndArchive(t, c, location, "key")
}

func TestBackupRoleSufficesAndGetsNoSigningKey(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location, replica := t.TempDir(), c.Replicas[0]
	for _, commandLine := range []string{
		"user add root:secret", "user grant-role root root", "user add reader:secret",
		"user add archiver:secret", "role add quorate-backup", "user grant-role archiver quorate-backup",
	} {
		testutil.RequireResult(replica.RunEtcdctl(strings.Fields(commandLine)...))(t)
	}
	archiver := startArchiver(t, c, location, "--user", "archiver:secret")
	waitUntilArchived(t, c, location)
	archiver.Stop()
	testutil.RequireResult(replica.RunEtcdctl("auth", "enable"))(t)
	for credentials, expectedText := range map[string]string{"reader:secret": "permission denied", "archiver:wrong": "authentication failed"} {
		_, err := c.RunQuorate("archive", "run", "--archive", location, "--user", credentials)
		requireErrorText(t, err, expectedText)
	}
	archiver.Start()
	testutil.RequireResult(c.RunQuorate("put", "key", "value", "--user", "root:secret"))(t)
	var follower *archive.Follower
	cluster.WaitUntil(t, "the replay reproduces a hash with auth", func() (err error) {
		follower, err = testutil.RequireResult(openArchive(t.Context(), location))(t).LoadState(t.Context(), archive.RestorePoint{})
		if err == nil && (follower.GetVerifiedHashCount() == 0 || follower.Machine.GetLogTime() < 10*time.Second) {
			err = fmt.Errorf("%d hashes are verified at log time %v", follower.GetVerifiedHashCount(), follower.Machine.GetLogTime())
		}
		return err
	})
	replica.Stop()
	_, machine, err := backup.LoadDataDirectory(replica.DataDirectory, false)
	testutil.RequireNoError(t, err)
	archived := follower.Machine.GetAuthState()
	if !archived.IsEnabled || bytes.Equal(archived.SigningKey, machine.GetAuthState().SigningKey) {
		t.Fatalf("auth in the archive is enabled: %v, expected that with another signing key", archived.IsEnabled)
	}
}

const (
	accessKey = "test-access-key"
	secretKey = "test-secret-key"
)

// TestMain gives SeaweedFS and its clients the same static credentials.
func TestMain(m *testing.M) {
	err := errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", accessKey), os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey),
		os.Unsetenv("AWS_SESSION_TOKEN"))
	if err != nil {
		panic(err)
	}
	m.Run()
}

// startSeaweedFS starts an S3 service with the bucket "backups", and returns its address.
func startSeaweedFS(t *testing.T) (service *cluster.Process, address string) {
	program := filepath.Join(cluster.BuildTool(t, "seaweedfs"), "bin", "weed")
	host, directory := cluster.ReserveSubnet(t)+".1", t.TempDir()
	// SeaweedFS names Unix sockets in /tmp after its gRPC ports, which are 10,000 higher. Concurrent runs need other ones.
	firstPort := 13000 + 4*rand.IntN(1500)
	t.Cleanup(func() {
		for offset, name := range []string{"master", "volume", "filer", "s3"} {
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", name, firstPort+10000+offset))
		}
	})
	service = cluster.StartProgram(t, "seaweedfs", program, "server", "-dir", directory, "-ip", host, "-ip.bind", host,
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
		"-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.port.iceberg=0",
		"-master.port", strconv.Itoa(firstPort), "-volume.port", strconv.Itoa(firstPort+1),
		"-filer.port", strconv.Itoa(firstPort+2), "-s3.port", strconv.Itoa(firstPort+3),
		"-filer.localSocket", filepath.Join(directory, "filer"), "-s3.localSocket", filepath.Join(directory, "s3"))
	address = fmt.Sprintf("%s:%d", host, firstPort+3)
	options := &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1}
	client := testutil.RequireResult(minio.New(address, options))(t)
	cluster.WaitUntil(t, "the bucket is created", func() error {
		return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
	})
	return service, address
}

func TestTwoArchiversShareBucket(t *testing.T) {
	t.Parallel()
	service, address := startSeaweedFS(t)
	location := "s3://backups/site/a?region=us-east-1&endpoint=http://" + address
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	client := c.NewClient()
	// The base needs a multipart upload.
	for index := range 20 {
		testutil.RequireResult(client.Put(testutil.NewContext(t), fmt.Sprintf("large-%d", index), strings.Repeat("x", 1<<20)))(t)
	}
	first, second := startArchiver(t, c, location), startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	stopLoad := startLoad(t, client)
	service.Pause()
	waitForRevisions(t, c, 500)
	service.Resume()
	waitUntilArchived(t, c, location)
	first.Kill()
	stopLoad()
	history := readHistory(t, client)
	waitUntilArchived(t, c, location)
	second.Stop()
	checkRandomRevisions(t, location, history, 2)

	store := testutil.RequireResult(objectstore.Open(location))(t)
	names := testutil.RequireResult(store.ListObjects(t.Context(), "log", ""))(t)
	lastName := "log/" + names[len(names)-1]
	testutil.RequireNoError(t, store.RemoveObjects(t.Context(), []string{lastName}))
	_, err := restoreKeys(t, location)
	requireErrorText(t, err, lastName+" is missing")
	_, err = c.RunQuorate("archive", "run", "--archive", strings.Replace(location, "backups", "absent", 1))
	requireErrorText(t, err, "bucket does not exist")

	// This service answers like one that ignores the condition.
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forwarder.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusPreconditionFailed {
			response.StatusCode = http.StatusOK
		}
		return nil
	}
	unconditional := httptest.NewServer(forwarder)
	defer unconditional.Close()
	_, err = c.RunQuorate("archive", "run", "--archive", "s3://backups/other?region=us-east-1&endpoint="+unconditional.URL)
	requireErrorText(t, err, "ignores If-None-Match")
}

func TestInvalidArchiveFlagsAreRefused(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for commandLine, expectedText := range map[string]string{
		"verify":                                                   "--archive: the location is empty",
		"verify --archive " + t.TempDir():                          "holds no archive",
		"verify --archive gs://bucket":                             "expected a directory or s3://",
		"verify --archive s3://bucket?endpoint=nohost":             "expected https://HOST",
		"verify --archive s3://bucket?endpont=x":                   `the parameter "endpont"`,
		"verify --archive s3://bucket?endpoint=http://127.0.0.1:1": "set AWS_ACCESS_KEY_ID",
		"run --retention 0s":                                       "expected at least 1s",
		"restore --to-revision 0":                                  "expected a positive revision",
		"restore --to-revision 1 --to-time 1m":                     "without --to-time",
		"restore --to-time yesterday":                              "expected a time with a zone",
	} {
		_, err := cluster.RunQuorate(strings.Fields("archive " + commandLine)...)
		requireErrorText(t, err, expectedText)
	}
}
