package archive

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

type tenure struct {
	Token           int64     `json:"fencing_token"`
	Owner           string    `json:"owner"`
	FormerOwner     string    `json:"inherited_from"`
	Reason          string    `json:"reason"`
	HasEarlierBegin bool      `json:"began_earlier"`
	BeginTime       time.Time `json:"begin"`
	EndTime         time.Time `json:"end"`
}

func readTenures(t *testing.T, location, name string, flags ...string) (tenures []tenure) {
	t.Helper()
	arguments := append([]string{"locks", "--history", name, "--archive", location, "--json"}, flags...)
	testutil.RequireNoError(t, json.Unmarshal([]byte(testutil.RequireResult(cluster.RunQuorate(arguments...))(t)), &tenures))
	return tenures
}

func TestLockHistoryGivesEachHolderAndReason(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location, client, ctx := t.TempDir(), c.NewClient(), testutil.NewContext(t)
	locks := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	var expected []tenure
	grantLease := func(ttlSeconds int64) clientv3.LeaseID {
		return testutil.RequireResult(client.Grant(ctx, ttlSeconds))(t).ID
	}
	expectNewest := func(owner, reason string) *tenure {
		newest := testutil.RequireResult(client.Get(ctx, "job", clientv3.WithLastCreate()...))(t).Kvs[0]
		expected = append(expected, tenure{Token: newest.CreateRevision, Owner: owner, Reason: reason})
		return &expected[len(expected)-1]
	}
	acquireLock := func(owner, reason string) (lease clientv3.LeaseID) {
		lease = grantLease(600)
		request := &coordinationpb.AcquireRequest{Name: []byte("job"), Lease: int64(lease), Value: []byte(owner)}
		testutil.RequireResult(locks.Acquire(ctx, request))(t)
		expectNewest(owner, reason)
		return lease
	}
	breakNewest := func(isImmediate bool) {
		request := &coordinationpb.BreakRequest{Name: []byte("job"), Token: expected[len(expected)-1].Token, Immediately: isImmediate}
		testutil.RequireResult(locks.Break(ctx, request))(t)
	}
	revokeLease := func(lease clientv3.LeaseID) { testutil.RequireResult(client.Revoke(ctx, lease))(t) }

	first := acquireLock("before the base", "released")
	expected[0].HasEarlierBegin = true
	startTime := time.Now()
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	// A waiter that leaves has held nothing.
	revokeLease(acquireLock("leaves", ""))
	expected = expected[:1]
	acquireLock("waits", "broken")
	revokeLease(first)
	breakNewest(true)
	noticed := acquireLock("gets notice\x1b[2J", "broken")
	breakNewest(false)
	revokeLease(noticed)

	session := testutil.RequireResult(concurrency.NewSession(client))(t)
	mutex := concurrency.NewMutex(session, "job")
	testutil.RequireNoError(t, mutex.Lock(ctx))
	expectNewest("", "released")
	testutil.RequireNoError(t, mutex.Unlock(ctx))
	testutil.RequireNoError(t, session.Close())

	tryLock := testutil.RequireResult(client.Put(ctx, "job", "try-lock", clientv3.WithLease(grantLease(600))))(t)
	testutil.RequireResult(client.Put(ctx, "job", "next", clientv3.WithLease(grantLease(3))))(t)
	expected = append(expected, tenure{Token: tryLock.Header.Revision, Owner: "try-lock", Reason: "transferred"},
		tenure{Token: tryLock.Header.Revision, Owner: "next", Reason: "expired"})
	cluster.WaitForKeyCount(t, client, "job", 0)

	socketAddress := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	proxy := cluster.NewProcess(t, "proxy", "proxy", "--listen", socketAddress, "--endpoints", c.Replicas[0].ClientAddress)
	proxy.Start()
	proxy.WaitForLog("serving clients")
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--release-at-exit", "--pid-namespace=false", "--ttl", "10m",
		"--endpoints", socketAddress, "--", "sh", "-c", "echo started; exec sleep 90")
	holder.Start()
	holder.WaitForLog("started")
	killed := testutil.RequireResult(client.Get(ctx, "job/", clientv3.WithFirstCreate()...))(t).Kvs[0]
	expected = append(expected, tenure{Token: killed.CreateRevision, Owner: string(killed.Value), Reason: "process exited"})
	holder.SendSignal(syscall.SIGKILL)
	cluster.WaitForKeyCount(t, client, "job", 0)
	waitUntilArchived(t, c, location)
	lastStartTime := time.Now()
	acquireLock("last", "held")
	waitUntilArchived(t, c, location)

	tenures := readTenures(t, location, "job")
	for index := range tenures {
		actual := &tenures[index]
		if actual.BeginTime.Before(startTime) || actual.EndTime.IsZero() != (actual.Reason == "held") || actual.EndTime.After(lastStartTime) {
			t.Errorf("tenure is %+v, expected it between %v and %v", actual, startTime, lastStartTime)
		}
		actual.BeginTime = time.Time{}
		actual.EndTime = time.Time{}
	}
	if difference := cmp.Diff(expected, tenures); difference != "" {
		t.Errorf("the history differs (-expected +actual):\n%s", difference)
	}
	if recent := readTenures(t, location, "job", "--since", lastStartTime.Format(time.RFC3339Nano)); len(recent) != 1 {
		t.Errorf("the recent tenures are %+v, expected the last", recent)
	}
	table := testutil.RequireResult(cluster.RunQuorate("locks", "--history", "job", "--archive", location))(t)
	if strings.Count(table, "\n") != len(expected)+1 || !strings.Contains(table, strconv.Quote("gets notice\x1b[2J")) {
		t.Errorf("the table is\n%s\nexpected %d rows with quoted control characters", table, len(expected))
	}
	t.Log("\n" + table)
}

func TestLockHistoryDoesNotAttributeTransferredLockToFormerOwner(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location, stock, ctx := t.TempDir(), c.NewClient(), testutil.NewContext(t)
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	startLock := func(flags ...string) *cluster.Process {
		process := cluster.NewProcess(t, "lock", slices.Concat([]string{"lock", "job", "--ttl", "10m"}, flags,
			[]string{"--endpoints", c.Replicas[0].ClientAddress, "--", "sh", "-c", "echo started; exec sleep 90"})...)
		process.Start()
		return process
	}
	readHolder := func() *mvccpb.KeyValue {
		return testutil.RequireResult(stock.Get(ctx, "job/", clientv3.WithFirstCreate()...))(t).Kvs[0]
	}
	first := startLock("--transfer")
	first.WaitForLog("started")
	firstOwner := string(readHolder().Value)
	second := startLock("--adopt")
	cluster.WaitForKeyCount(t, stock, "job", 2)
	first.SendSignal(syscall.SIGTERM)
	second.WaitForLog("started")
	holder := readHolder()
	if string(holder.Value) == firstOwner {
		t.Errorf("the owner after lock --adopt is still %q", firstOwner)
	}
	// This successor leaves the value unchanged.
	locks := coordinationpb.NewCoordinationClient(stock.ActiveConnection())
	testutil.RequireResult(locks.Transfer(ctx, &coordinationpb.TransferRequest{
		Key: holder.Key, Lease: holder.Lease, Token: holder.CreateRevision, Epoch: 1000,
		NewLease: int64(testutil.RequireResult(stock.Grant(ctx, 600))(t).ID),
	}))(t)
	waitUntilArchived(t, c, location)

	var owners [][2]string
	for _, listed := range readTenures(t, location, "job") {
		owners = append(owners, [2]string{listed.Owner, listed.FormerOwner})
	}
	expected := [][2]string{{firstOwner, ""}, {string(holder.Value), ""}, {"", string(holder.Value)}}
	if difference := cmp.Diff(expected, owners); difference != "" {
		t.Errorf("the owners and former owners differ (-expected +actual):\n%s", difference)
	}
	table := testutil.RequireResult(cluster.RunQuorate("locks", "--history", "job", "--archive", location))(t)
	if strings.Count(table, "inherited from ") != 1 {
		t.Errorf("the table is\n%s\nexpected one inherited owner", table)
	}
}

func TestLockHistoryListsEachHolderOfSemaphore(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	var holders []*cluster.Process
	for index := range 3 {
		holder := cluster.NewProcess(t, fmt.Sprint("lock", index), "lock", "pool", "--capacity", "2", "--ttl", "10m",
			"--endpoints", c.Replicas[0].ClientAddress, "--", "sleep", "90")
		holder.Start()
		holders = append(holders, holder)
		cluster.WaitUntil(t, "the contender is listed", func() error {
			output, err := c.RunQuorate("locks", "pool")
			if err == nil && strings.Count(output, "\n") != index+2 {
				err = fmt.Errorf("the listing is %q", output)
			}
			return err
		})
	}
	holders[1].SendSignal(syscall.SIGTERM)
	holders[1].WaitForExit()
	waitUntilArchived(t, c, location)
	tenures := readTenures(t, location, "pool")
	if len(tenures) != 3 || tenures[0].Reason != "held" || tenures[1].Reason != "released" || tenures[2].Reason != "held" ||
		!tenures[2].BeginTime.Equal(tenures[1].EndTime) {
		t.Errorf("tenures are %+v, expected the third to succeed the second", tenures)
	}
}
