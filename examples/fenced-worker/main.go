// Fenced-worker increments a counter under a lock. Any number of copies may run at once:
// no increment is lost, even if a copy is paused for longer than its lease.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

const (
	lockName   = "locks/counter"
	counterKey = "counter"
	ttlSeconds = 10
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	jobCount := flag.Int("jobs", 10, "number of increments")
	flag.Parse()
	if err := runJobs(context.Background(), strings.Split(*endpoints, ","), *jobCount); err != nil {
		log.Fatal(err)
	}
}

func runJobs(ctx context.Context, endpoints []string, jobCount int) error {
	client, err := clientv3.NewFromURLs(endpoints)
	if err != nil {
		return err
	}
	defer client.Close()
	// A session is a lease that the library renews. Closing it releases any lock.
	session, err := concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds))
	if err != nil {
		return err
	}
	defer session.Close()
	for range jobCount {
		if err := incrementCounter(ctx, client, session.Lease()); err != nil {
			return err
		}
	}
	return nil
}

func incrementCounter(ctx context.Context, client *clientv3.Client, leaseID clientv3.LeaseID) error {
	lock, err := v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte(lockName), Lease: int64(leaseID)})
	if err != nil {
		return fmt.Errorf("acquire %s: %w", lockName, err)
	}
	lockKey, fencingToken := string(lock.Key), lock.Header.Revision

	current, err := client.Get(ctx, counterKey)
	if err != nil {
		return err
	}
	counter := 0
	if current.Count > 0 {
		if counter, err = strconv.Atoi(string(current.Kvs[0].Value)); err != nil {
			return err
		}
	}

	// The lease may have expired by now. The comparison makes the write depend on
	// the lock, and the same transaction releases it.
	result, err := client.Txn(ctx).
		If(clientv3.Compare(clientv3.CreateRevision(lockKey), "=", fencingToken)).
		Then(clientv3.OpPut(counterKey, strconv.Itoa(counter+1)), clientv3.OpDelete(lockKey)).
		Commit()
	if err != nil {
		return err
	}
	if !result.Succeeded {
		return fmt.Errorf("lock with fencing token %d was lost, nothing written", fencingToken)
	}
	fmt.Printf("counter=%d token=%d\n", counter+1, fencingToken)
	return nil
}
