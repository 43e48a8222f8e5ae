package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestStockClientsOnEveryReplica(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]cluster.Options{
		"default":             {ReplicaCount: 5},
		"TLS and lease reads": {UseTLS: true, Flags: []string{"--read-mode", "lease"}},
		"grpc-go":             {Flags: []string{"--transport", "grpc-go"}},
		"one replica":         {ReplicaCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.Start(t, options)
			t.Run("Mutex", func(t *testing.T) { checkMutex(t, c) })
			t.Run("Election", func(t *testing.T) { checkElection(t, c) })
			t.Run("etcdctl", func(t *testing.T) {
				for _, replica := range c.Replicas {
					checkEtcdctl(t, replica)
				}
			})
		})
	}
}

func openSession(t *testing.T, replica *cluster.Replica) *concurrency.Session {
	t.Helper()
	session, err := concurrency.NewSession(replica.NewClient())
	testutil.RequireNoError(t, err)
	return session
}

// checkMutex increments a counter with a plain read and write, so only the mutex prevents lost updates.
func checkMutex(t *testing.T, c *cluster.Cluster) {
	const incrementCount = 10
	ctx := newTestContext(t)
	putValue(t, c.NewClient(), "counter", "0")
	var workers errgroup.Group
	for _, replica := range c.Replicas {
		session := openSession(t, replica)
		workers.Go(func() error {
			mutex := concurrency.NewMutex(session, "mutex")
			for range incrementCount {
				if err := mutex.Lock(ctx); err != nil {
					return err
				}
				response, err := session.Client().Get(ctx, "counter")
				if err != nil {
					return err
				}
				value, parseErr := strconv.Atoi(string(response.Kvs[0].Value))
				_, putErr := session.Client().Put(ctx, "counter", strconv.Itoa(value+1))
				if err := errors.Join(parseErr, putErr, mutex.Unlock(ctx)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(t, workers.Wait())
	requireValue(t, c.NewClient(), "counter", strconv.Itoa(incrementCount*len(c.Replicas)))
}

// checkElection has a candidate on each replica succeed the previous one, whose lease is revoked.
func checkElection(t *testing.T, c *cluster.Cluster) {
	ctx := newTestContext(t)
	previous := openSession(t, c.Replicas[0])
	testutil.RequireNoError(t, concurrency.NewElection(previous, "election").Campaign(ctx, "first"))
	observed := concurrency.NewElection(openSession(t, c.Replicas[0]), "election").Observe(ctx)
	requireLeader := func(expected string) {
		if response, isOpen := <-observed; !isOpen || string(response.Kvs[0].Value) != expected {
			t.Fatalf("observed %v, expected the leader %q", response, expected)
		}
	}
	requireLeader("first")
	for _, replica := range c.Replicas {
		session := openSession(t, replica)
		elected := make(chan error, 1)
		go func() { elected <- concurrency.NewElection(session, "election").Campaign(ctx, replica.Name) }()
		cluster.WaitUntil(t, "the candidate is queued", func() error {
			response, err := session.Client().Get(ctx, "election/", clientv3.WithPrefix(), clientv3.WithCountOnly())
			if err == nil && response.Count != 2 {
				err = fmt.Errorf("%d candidates, expected 2", response.Count)
			}
			return err
		})
		if len(elected) > 0 {
			t.Fatalf("%s was elected beside the leader: %v", replica.Name, <-elected)
		}
		testutil.RequireNoError(t, previous.Close())
		testutil.RequireNoError(t, <-elected)
		requireLeader(replica.Name)
		previous = session
	}
}

func checkEtcdctl(t *testing.T, replica *cluster.Replica) {
	run, key := replica.RunEtcdctl, "etcdctl/"+replica.Name
	leaseID := strings.Fields(requireOutput(t, "granted with TTL(600s)", run, "lease", "grant", "600"))[1]
	requireOutput(t, "OK", run, "put", key, "value", "--lease", leaseID)
	requireOutput(t, key+"\nvalue\n", run, "get", "--prefix", "etcdctl/")
	requireOutput(t, "attached keys(["+key+"])", run, "lease", "timetolive", "--keys", leaseID)
	requireOutput(t, "revoked", run, "lease", "revoke", leaseID)
	requireOutput(t, "0\n", run, "del", key)
	requireOutput(t, "locked", run, "lock", "etcdctl-lock", "echo", "locked")
	requireOutput(t, "started, "+replica.Name+", ", run, "member", "list")
	requireOutput(t, replica.GetURL(""), run, "endpoint", "status", "--cluster")
	requireOutput(t, "is healthy", run, "endpoint", "health")
	requireOutput(t, replica.ClientAddress, run, "endpoint", "hashkv")
	requireOutput(t, "Finished defragmenting", run, "defrag")
	path := filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "Snapshot saved", run, "snapshot", "save", path)
	requireOutput(t, "checksum  ok", cluster.RunQuorate, "snapshot", "inspect", path)
}
