package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// workerKind selects the program with which a worker takes its lock.
type workerKind string

const (
	goWorker      workerKind = "go"
	pythonWorker  workerKind = "python"
	commandWorker workerKind = "command"
)

var workerKinds = []workerKind{goWorker, pythonWorker, commandWorker}

func (r release) getWorkerName(kind workerKind) string { return string(kind) + "-" + r.name }

// lockJournal is the file to which each holder of one lock appends "enter WORKER TOKEN" and then "exit WORKER TOKEN".
// The kernel orders the appends, so the check depends on no clock and on no answer of the cluster.
// A worker stays in its critical section while the file PATH.WORKER exists, and creates PATH.WORKER.seen meanwhile.
type lockJournal struct {
	t        *testing.T
	lockName string
	path     string
	// ttlSeconds exceeds every outage of the test, so that no holder may lose its lock.
	ttlSeconds int
	// environment has the credentials of the workers.
	environment []string
	workerNames []string
}

func newLockJournal(t *testing.T, lockName string, ttlSeconds int, environment ...string) *lockJournal {
	path := filepath.Join(t.TempDir(), "sections")
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	return &lockJournal{t: t, lockName: lockName, path: path, ttlSeconds: ttlSeconds, environment: environment}
}

// startWorker starts a process that takes the lock in a loop, with the package or command of source.
func (j *lockJournal) startWorker(source release, kind workerKind, endpoints ...string) *cluster.Process {
	name := source.getWorkerName(kind)
	j.workerNames = append(j.workerNames, name)
	pythonPath := "PYTHONPATH=" + source.getPath(j.t, "python/src")
	program := map[workerKind][]string{
		goWorker:      {source.getPath(j.t, "lockworker")},
		pythonWorker:  {pythonPath, "/usr/bin/python3", "testdata/lock_worker.py"},
		commandWorker: {"sh", "testdata/lock_worker.sh", source.getPath(j.t, "quorate")},
	}[kind]
	arguments := []string{strings.Join(endpoints, ","), j.lockName, strconv.Itoa(j.ttlSeconds), j.path, name}
	return cluster.StartProgram(j.t, name, slices.Concat([]string{"env"}, j.environment, program, arguments)...)
}

// lockFunc waits for the lock name with the lease of session, and returns the holder's key.
type lockFunc func(ctx context.Context, session *concurrency.Session, name string) (key string, err error)

func lockWithStockMutex(ctx context.Context, session *concurrency.Session, name string) (string, error) {
	mutex := concurrency.NewMutex(session, name)
	err := mutex.Lock(ctx)
	return mutex.Key(), err
}

func lockWithService(ctx context.Context, session *concurrency.Session, name string) (string, error) {
	request := &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(session.Lease())}
	response, err := v3lockpb.NewLockClient(session.Client().ActiveConnection()).Lock(ctx, request)
	return string(response.GetKey()), err
}

// tryLockOnce creates the key name, or fails.
func tryLockOnce(ctx context.Context, session *concurrency.Session, name string) (string, error) {
	response, err := session.Client().Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(name), "=", 0)).
		Then(clientv3.OpPut(name, "owner", clientv3.WithLease(session.Lease()))).Commit()
	if err == nil && !response.Succeeded {
		err = errors.New("the lock is held")
	}
	return name, err
}

// startEtcdWorker starts a goroutine that takes the lock in a loop through etcd's API, with a new lease each time.
func (j *lockJournal) startEtcdWorker(name string, client *clientv3.Client, acquire lockFunc) {
	j.workerNames = append(j.workerNames, name)
	sections := testutil.RequireResult(os.OpenFile(j.path, os.O_WRONLY|os.O_APPEND, 0))(j.t)
	ctx := j.t.Context()
	runSection := func(session *concurrency.Session) {
		key, err := acquire(ctx, session, j.lockName)
		if err != nil {
			return
		}
		stored, err := client.Get(ctx, key)
		if err != nil {
			return
		}
		if stored.Count == 0 {
			j.t.Errorf("%s was granted %s, but its key %s is absent", name, j.lockName, key)
			return
		}
		fmt.Fprintln(sections, "enter", name, stored.Kvs[0].CreateRevision)
		time.Sleep(10 * time.Millisecond)
		fmt.Fprintln(sections, "exit", name, stored.Kvs[0].CreateRevision)
	}
	var worker sync.WaitGroup
	worker.Go(func() {
		defer sections.Close()
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			session, err := concurrency.NewSession(client,
				concurrency.WithTTL(j.ttlSeconds), concurrency.WithContext(ctx))
			if err != nil {
				continue
			}
			runSection(session)
			session.Orphan()
			revokeLease(ctx, client, session.Lease())
		}
	})
	j.t.Cleanup(worker.Wait)
}

// revokeLease repeats the request until leaseID has ended or ctx has.
func revokeLease(ctx context.Context, client *clientv3.Client, leaseID clientv3.LeaseID) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		_, _ = client.Revoke(ctx, leaseID)
		if response, err := client.TimeToLive(ctx, leaseID); err == nil && response.TTL < 0 {
			return
		}
	}
}

// readSections checks the journal. It returns the workers in the order of their grants, and the holder.
func (j *lockJournal) readSections() (grantees []string, holder string) {
	j.t.Helper()
	var lastToken int64
	for line := range strings.Lines(string(testutil.RequireResult(os.ReadFile(j.path))(j.t))) {
		if !strings.HasSuffix(line, "\n") {
			break
		}
		var action, worker string
		var token int64
		testutil.RequireResult(fmt.Sscan(line, &action, &worker, &token))(j.t)
		switch {
		case action == "exit" && worker == holder && token == lastToken:
			holder = ""
		case action == "enter" && holder == "" && token > lastToken:
			grantees = append(grantees, worker)
			holder = worker
			lastToken = token
		default:
			j.t.Fatalf("lock %s: %q follows token %d while the holder is %q", j.lockName, line, lastToken, holder)
		}
	}
	return grantees, holder
}

// waitForAllWorkers waits until each worker has been granted the lock again.
func (j *lockJournal) waitForAllWorkers() {
	j.t.Helper()
	earlier, _ := j.readSections()
	cluster.WaitUntil(j.t, "every worker has held "+j.lockName, func() (err error) {
		grantees, _ := j.readSections()
		for _, name := range j.workerNames {
			if !slices.Contains(grantees[len(earlier):], name) {
				err = errors.Join(err, fmt.Errorf("%s was not granted", name))
			}
		}
		return err
	})
}

// holdLock waits until worker holds the lock, which it keeps until the call of releaseLock.
func (j *lockJournal) holdLock(worker string) (releaseLock func()) {
	j.t.Helper()
	holdPath := j.path + "." + worker
	testutil.RequireNoError(j.t, os.WriteFile(holdPath, nil, 0o600))
	cluster.WaitUntil(j.t, worker+" holds "+j.lockName, func() error {
		_, err := os.Stat(holdPath + ".seen")
		return err
	})
	return func() { testutil.RequireNoError(j.t, os.Remove(holdPath)) }
}
