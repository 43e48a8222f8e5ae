package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/client"
)

// Names of the counters of successful rounds, and of the calls in them that failed.
const (
	libraryRoundCounter   = "lock rounds with package client"
	proxiedRoundCounter   = "lock rounds through a proxy"
	failedLockCallCounter = "failed lock calls"
)

// roundFunc takes the lock name with a key whose value is name, and gives it up. It returns the token, or 0 if the
// lock was not acquired. isSettled is false if the client knows that it may have left a key.
type roundFunc func(ctx context.Context, name string) (token int64, isSettled bool)

// startRoundWorkers starts the workers that keep their leases after a failed call, and so can orphan a lock.
// A stock client is safe from that only through a proxy, which orders its writes.
func (r *Recorder) startRoundWorkers(ctx context.Context) {
	for index, library := range r.libraries {
		r.workers.Go(func() {
			r.runRounds(ctx, formatLibraryWorker(index), libraryRoundCounter, func(ctx context.Context, name string) (int64, bool) {
				return r.runLibraryRound(ctx, library, name), true
			})
		})
	}
	for _, proxy := range r.endpoints[len(r.config.Replicas):] {
		r.workers.Go(func() {
			for sleepFor(ctx, retryInterval) {
				r.runRoundsWithNewLease(ctx, proxy)
			}
		})
	}
}

func formatLibraryWorker(index int) string { return fmt.Sprint("library", index) }

// runRounds uses each name once, so that no later round adopts or deletes an orphan.
func (r *Recorder) runRounds(ctx context.Context, worker, counter string, runRound roundFunc) {
	for index := 0; sleepFor(ctx, retryInterval); index++ {
		name := fmt.Sprintf("%sround/%s-%d", r.prefix, worker, index)
		token, isSettled := runRound(ctx, name)
		if isSettled {
			round := LockRound{Worker: worker, Value: name, Token: token, End: r.ReadClock()}
			r.updateHistory(func(history *History) { history.LockRounds = append(history.LockRounds, round) })
		}
		if token != 0 {
			r.incrementCount(counter)
		}
	}
}

// sendLockCall gives half of all calls a timeout that can fall before, during or after their write.
func (r *Recorder) sendLockCall(ctx context.Context, send func(context.Context) error) (isAcknowledged bool) {
	timeout := RequestTimeout
	if rand.IntN(2) == 0 {
		timeout = 50 * time.Microsecond << rand.IntN(12)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if send(ctx) != nil {
		r.incrementCount(failedLockCallCounter)
		return false
	}
	return true
}

func (r *Recorder) runLibraryRound(ctx context.Context, library *client.Client, name string) (token int64) {
	r.sendLockCall(ctx, func(ctx context.Context) error {
		lock, err := library.Campaign(ctx, name, name)
		if err != nil {
			return err
		}
		token = lock.Token
		return lock.Unlock()
	})
	return token
}

func (r *Recorder) runRoundsWithNewLease(ctx context.Context, proxy endpoint) {
	owner := r.grantLease(proxy, liveTTL)
	if owner == nil {
		return
	}
	leaseID := owner.record.ID
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		defer cancel()
		owner.renewUntilStopped(ctx, proxy)
	})
	r.runRounds(ctx, fmt.Sprintf("%x", leaseID), proxiedRoundCounter, func(ctx context.Context, name string) (int64, bool) {
		return r.runStockRound(ctx, proxy, leaseID, name)
	})
	renewer.Wait()
	owner.recordLease()
}

// runStockRound repeats a try-lock or a Campaign with the same lease until it is acknowledged, and then the release.
func (r *Recorder) runStockRound(ctx context.Context, target endpoint, leaseID int64, name string) (token int64, isSettled bool) {
	key := name
	acquire := func(ctx context.Context) error {
		put := clientv3.OpPut(key, name, clientv3.WithLease(clientv3.LeaseID(leaseID)))
		response, err := target.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).Then(put, clientv3.OpGet(key)).Else(clientv3.OpGet(key)).Commit()
		if err == nil {
			token = response.Responses[len(response.Responses)-1].GetResponseRange().Kvs[0].CreateRevision
		}
		return err
	}
	if rand.IntN(2) == 0 {
		acquire = func(ctx context.Context) error {
			request := &v3electionpb.CampaignRequest{Name: []byte(name), Lease: leaseID, Value: []byte(name)}
			response, err := v3electionpb.NewElectionClient(target.ActiveConnection()).Campaign(ctx, request)
			key, token = string(response.GetLeader().GetKey()), response.GetLeader().GetRev()
			return err
		}
	}
	release := func(ctx context.Context) error {
		_, err := target.Delete(ctx, key)
		return err
	}
	for _, send := range []func(context.Context) error{acquire, release} {
		for !r.sendLockCall(ctx, send) {
			if !r.pauseClient(ctx) {
				return 0, false
			}
		}
	}
	return token, true
}
