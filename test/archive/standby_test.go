package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/service/archive"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startStandby starts a second site whose first replica is the standby. The others wait for it.
func startStandby(t *testing.T, location string, replicaCount int) *cluster.Cluster {
	site := cluster.New(t, cluster.Options{ReplicaCount: replicaCount})
	for _, replica := range site.Replicas {
		replica.Arguments = append(replica.Arguments,
			"--standby-of", location, "--standby-member", "n1", "--listen-health", replica.Host+":12381")
		replica.Start()
	}
	return site
}

func runStandbyCommand(standby *cluster.Replica, arguments ...string) (string, error) {
	return cluster.RunQuorate(slices.Concat([]string{"standby"}, arguments, []string{"--data-dir", standby.DataDirectory})...)
}

func waitForStandbyStatus(t *testing.T, standby *cluster.Replica, isExpected func(archive.StandbyStatus) bool) {
	t.Helper()
	cluster.WaitUntil(t, "the standby has the expected status", func() error {
		output, err := runStandbyCommand(standby, "status", "--json")
		var status archive.StandbyStatus
		if err == nil && (json.Unmarshal([]byte(output), &status) != nil || !isExpected(status)) {
			err = errors.New(output)
		}
		return err
	})
}

func waitForStandby(t *testing.T, standby *cluster.Replica, revision int64) {
	t.Helper()
	waitForStandbyStatus(t, standby, func(status archive.StandbyStatus) bool {
		return status.Revision >= revision && status.Problem == ""
	})
}

func TestPromotedStandbyObeysTheRulesOfRestore(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	location := t.TempDir()
	site := startStandby(t, location, 3)
	standby := site.Replicas[0]
	waitForStandbyStatus(t, standby, func(status archive.StandbyStatus) bool { return strings.Contains(status.Problem, "no archive") })
	_, err := runStandbyCommand(standby, "promote", "--force")
	requireErrorText(t, err, "no state")
	startArchiver(t, c, location)
	proxied := c.StartProxy("--standby-endpoints", standby.ClientAddress).NewClient()
	stopLoad := startLoad(t, proxied)
	ctx := testutil.NewContext(t)
	locks := coordinationpb.NewCoordinationClient(proxied.ActiveConnection())
	acquireLock := func() (*coordinationpb.AcquireResponse, error) {
		lease, err := proxied.Grant(ctx, 20)
		if err != nil {
			return nil, err
		}
		return locks.Acquire(ctx, &coordinationpb.AcquireRequest{Name: []byte("held"), Lease: int64(lease.ID)})
	}
	testutil.RequireResult(acquireLock())(t)
	waitForRevisions(t, c, 200)
	stopLoad()
	lastRevision := putAndArchive(t, c, location, "last")
	waitForStandby(t, standby, lastRevision)
	waitForMetric(t, standby.Host+":12381", "quorate_standby_lag_seconds", func(lag float64) bool { return lag < 3 })
	watch := proxied.Watch(ctx, "last", clientv3.WithRev(lastRevision))
	testutil.RequireNoError(t, new(<-watch).Err())

	_, err = runStandbyCommand(standby, "promote")
	requireErrorText(t, err, "the former cluster still answers", c.Replicas[2].ClientAddress)
	standby.Kill()
	standby.Start()
	waitForStandby(t, standby, lastRevision)
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	c.Replicas[2].Pause()
	_, err = runStandbyCommand(standby, "promote")
	requireErrorText(t, err, "the former cluster still answers", c.Replicas[2].ClientAddress)
	c.Replicas[2].Kill()
	_, err = runStandbyCommand(standby, "promote", "--revision", "1")
	requireErrorText(t, err, "--revision is 1")
	output := testutil.RequireResult(runStandbyCommand(standby, "promote"))(t)
	for _, text := range []string{"complete up to", "loses the writes", "refused for the first 30s"} {
		if !strings.Contains(output, text) {
			t.Errorf("output is %q, expected %q", output, text)
		}
	}

	site.WaitUntilReady()
	cluster.WaitUntil(t, "the proxy follows the promoted cluster", func() error {
		requestCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		response, err := proxied.Txn(requestCtx).Then(clientv3.OpGet("last"), clientv3.OpGet("held/", clientv3.WithPrefix()),
			clientv3.OpPut("after", "")).Commit()
		if err == nil && (response.Responses[0].GetResponseRange().Count != 1 || response.Responses[1].GetResponseRange().Count != 0 ||
			response.Header.Revision < time.Now().Add(-time.Hour).UnixMicro()) {
			t.Fatalf("response is %v, expected the last write, no holder and a revision from the clock", response)
		}
		return err
	})
	if response := <-watch; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("the watch got %+v, expected a compaction", response)
	}
	if _, err := acquireLock(); coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_RESTORE_DELAY {
		t.Errorf("a new holder got %v, expected the restore delay", err)
	}
	_, err = runStandbyCommand(standby, "promote")
	requireErrorText(t, err, "no standby runs")
	// The same command line restarts the member.
	standby.Stop()
	site.StartAll()
	cluster.WaitForKeyCount(t, standby.NewClient(), "after", 1)
}

// The standby cannot reach the replicas at the addresses that they advertise, as in a partition between the sites.
func TestPromotionIsRefusedWhileArchiveGrows(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	replica.Arguments = append(replica.Arguments, "--advertise-client", replica.Host+":12391", "--listen-peer", replica.Host+":12392")
	c.StartAll()
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	site := startStandby(t, location, 1)
	standby := site.Replicas[0]
	waitForStandby(t, standby, putAndArchive(t, c, location, "key"))
	// A machine that stalls for seconds would show a quiet archive, so the test writes the head itself.
	archiver.Stop()
	source := testutil.RequireResult(openArchive(t.Context(), location))(t)
	head := testutil.RequireResult(source.ReadHead(t.Context()))(t)
	writeHead := func() {
		// The standby must also notice the growth while it cannot follow.
		head.LastIndex++
		head.CurrentTime = time.Now()
		content := testutil.RequireResult(json.Marshal(head))(t)
		testutil.RequireNoError(t, os.WriteFile(location+"/next", content, 0o600))
		testutil.RequireNoError(t, os.Rename(location+"/next", location+"/head.json"))
	}
	writeHead()
	result := make(chan error, 1)
	go func() {
		_, err := runStandbyCommand(standby, "promote", "--accept-data-loss")
		result <- err
	}()
	for ticks := time.Tick(100 * time.Millisecond); len(result) == 0; <-ticks {
		writeHead()
	}
	requireErrorText(t, <-result, "the archive still grows")
	testutil.RequireResult(runStandbyCommand(standby, "promote", "--force", "--accept-data-loss"))(t)
	site.WaitUntilReady()
	cluster.WaitForKeyCount(t, standby.NewClient(), "key", 1)
}

// The first site reaches neither the archive nor the standby, and still has its clients.
func TestKnownIssueCutOffSiteGrantsLocksBesidePromotedStandby(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	replica.Arguments = append(replica.Arguments, "--advertise-client", replica.Host+":12391", "--listen-peer", replica.Host+":12392")
	c.StartAll()
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	site := startStandby(t, location, 1)
	waitForStandby(t, site.Replicas[0], putAndArchive(t, c, location, "key"))
	archiver.Stop()
	testutil.RequireResult(runStandbyCommand(site.Replicas[0], "promote", "--restore-delay", "0s"))(t)
	site.WaitUntilReady()
	acquireLock := func(client *clientv3.Client) error {
		ctx := testutil.NewContext(t)
		lease, err := client.Grant(ctx, 600)
		if err == nil {
			request := &coordinationpb.AcquireRequest{Name: []byte("job"), Lease: int64(lease.ID), OnlyIfFree: true}
			_, err = coordinationpb.NewCoordinationClient(client.ActiveConnection()).Acquire(ctx, request)
		}
		return err
	}
	cluster.WaitUntil(t, "the promoted cluster grants the lock", func() error { return acquireLock(site.NewClient()) })
	if acquireLock(c.NewClient()) == nil {
		t.Error("the former cluster has granted the lock too")
	}
}

func TestPromotionNamesDamagedSegment(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	putAndArchive(t, c, location, "intact")
	intactCount := len(listObjects(t, location, "log"))
	putAndArchive(t, c, location, "damaged")
	putAndArchive(t, c, location, "later")
	archiver.Stop()
	c.Replicas[0].Kill()
	damagedPath := listObjects(t, location, "log")[intactCount]
	testutil.RequireNoError(t, os.Truncate(damagedPath, 20))
	site := startStandby(t, location, 1)
	standby, expectedText := site.Replicas[0], fmt.Sprintf("%s is damaged", filepath.Base(damagedPath))
	waitForStandbyStatus(t, standby, func(status archive.StandbyStatus) bool { return strings.Contains(status.Problem, expectedText) })
	_, err := runStandbyCommand(standby, "promote", "--force")
	requireErrorText(t, err, expectedText, "--accept-data-loss")
	testutil.RequireResult(runStandbyCommand(standby, "promote", "--accept-data-loss"))(t)
	site.WaitUntilReady()
	response := testutil.RequireResult(standby.NewClient().Get(testutil.NewContext(t), "", clientv3.WithPrefix()))(t)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Key) != "intact" {
		t.Errorf("keys are %v, expected only the one before the damage", response.Kvs)
	}
}

func TestPromotionIsRefusedWithoutArchive(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := filepath.Join(t.TempDir(), "archive")
	archiver := startArchiver(t, c, location)
	revision := putAndArchive(t, c, location, "key")
	archiver.Stop()
	c.Replicas[0].Kill()
	standby := startStandby(t, location, 1).Replicas[0]
	waitForStandby(t, standby, revision)
	waitForStandbyStatus(t, standby, func(status archive.StandbyStatus) bool { return status.Problem == "" })
	testutil.RequireNoError(t, os.Rename(location, location+".unmounted"))
	_, err := runStandbyCommand(standby, "promote")
	requireErrorText(t, err, "head.json is missing", "--accept-data-loss")
	testutil.RequireNoError(t, os.Rename(location+".unmounted", location))
	testutil.RequireResult(runStandbyCommand(standby, "promote"))(t)
}

func TestStandbyChecksItsFlagsAtStart(t *testing.T) {
	t.Parallel()
	_, err := cluster.RunQuorate("serve", "--standby-of", t.TempDir(), "--data-dir", t.TempDir(), "--cert-file", "absent", "--key-file", "absent")
	requireErrorText(t, err, "absent")
	_, err = cluster.RunQuorate("serve", "--standby-of", t.TempDir(), "--data-dir", t.TempDir(), "--standby-member", "misspelled")
	requireErrorText(t, err, "no entry for --standby-member")
}

func TestStandbyRefusesDirectoryWithOtherFile(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	startArchiver(t, c, location)
	site := startStandby(t, location, 1)
	standby := site.Replicas[0]
	waitForStandby(t, standby, putAndArchive(t, c, location, "key"))
	otherPath := filepath.Join(standby.DataDirectory, ".keep")
	testutil.RequireNoError(t, os.WriteFile(otherPath, nil, 0o600))
	_, err := runStandbyCommand(standby, "promote", "--force")
	requireErrorText(t, err, `holds ".keep"`)
	waitForStandby(t, standby, 1)
	standby.Kill()
	standby.Start()
	if exitCode := standby.WaitForExit(); exitCode != 1 || !strings.Contains(standby.ReadLog(), `--standby-of: data directory`) {
		t.Fatalf("exit code is %d, expected a refusal of the data directory", exitCode)
	}
}
