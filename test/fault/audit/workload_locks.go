package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

// LockStyle names a way to acquire a lock.
type LockStyle string

// The lock styles. All but TryLock share one key layout, and exclude each other.
const (
	TryLock         LockStyle = "try-lock"
	ClientMutex     LockStyle = "concurrency.Mutex"
	LockService     LockStyle = "Lock service"
	ElectionService LockStyle = "Election service"
	Library         LockStyle = "package client"
)

var lockStyles = []LockStyle{TryLock, ClientMutex, LockService, ElectionService, Library}

const (
	acquisitionsPerLease = 10
	acquisitionTimeout   = 4 * shortTTL
)

// guardedResource stands for an external system that only checks fencing tokens.
type guardedResource struct {
	mutex        sync.Mutex
	highestToken int64
}

func (g *guardedResource) writeWithToken(token int64) (isAccepted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.highestToken = max(g.highestToken, token)
	return token == g.highestToken
}

func (g *guardedResource) getHighestToken() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.highestToken
}

// lockWorker contends for one lock in one style.
type lockWorker struct {
	recorder *Recorder
	style    LockStyle
	// lock ends with a slash.
	lock     string
	resource *guardedResource
	// shouldPause makes each lease's last holder stop renewing, and write again once it has a successor.
	shouldPause bool

	target endpoint
	owner  *leaseOwner
}

func (r *Recorder) startLockWorkers(ctx context.Context) {
	for _, shouldPause := range []bool{false, true} {
		for index, styles := range [][]LockStyle{{TryLock, TryLock}, {ClientMutex, LockService, ElectionService}} {
			lock, resource := fmt.Sprintf("%s%s%d-%t/", r.prefix, sparsePrefix, index, shouldPause), &guardedResource{}
			if styles[0] != TryLock && !shouldPause {
				worker := &lockWorker{recorder: r, style: Library, lock: lock, resource: resource}
				r.workers.Go(func() {
					for r.pauseClient(ctx) {
						worker.holdLibraryLock(ctx)
					}
				})
			}
			for _, style := range styles {
				worker := &lockWorker{recorder: r, style: style, lock: lock, resource: resource, shouldPause: shouldPause}
				r.workers.Go(func() {
					for sleepFor(ctx, retryInterval) {
						worker.contendWithNewLease(ctx)
					}
				})
			}
		}
	}
}

// contendWithNewLease gives the lease up at the first error, because a request of unknown outcome may still change its key.
func (w *lockWorker) contendWithNewLease(ctx context.Context) {
	r := w.recorder
	w.target = r.chooseEndpoint()
	if w.owner = r.grantLease(w.target, shortTTL); w.owner == nil {
		return
	}
	renewalContext, cancelRenewals := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() { w.owner.renewUntilStopped(renewalContext, w.target) })
	stopRenewals := func() { cancelRenewals(); renewer.Wait() }
	defer w.owner.recordLease()
	defer stopRenewals()

	for remaining := 1 + rand.IntN(acquisitionsPerLease); remaining > 0 && r.pauseClient(ctx); remaining-- {
		acquisition, release, err := w.acquireLock(ctx)
		if err != nil {
			w.recordFailure(ctx, err)
			break
		}
		r.incrementCount(string(w.style))
		acquisition.HoldStart = r.ReadClock()
		w.resource.writeWithToken(acquisition.Token)
		_, err = w.writeGuardedKey(&acquisition)
		isPausing := w.shouldPause && remaining == 1
		if isPausing {
			stopRenewals()
			acquisition.StaleWrite = w.writeAfterSuccessor(ctx, &acquisition)
		} else {
			r.pauseClient(ctx)
		}
		acquisition.HoldEnd = min(r.ReadClock(), w.owner.getEarliestExpiry())
		r.updateHistory(func(history *History) { history.Acquisitions = append(history.Acquisitions, acquisition) })
		if err != nil || isPausing || w.releaseLock(ctx, release) != nil {
			break
		}
	}
	stopRenewals()
	w.owner.record.RevokeTime = r.ReadClock()
	// If the revocation fails, the lease expires.
	_ = sendWithTimeout(func(ctx context.Context) error {
		_, err := w.target.Revoke(ctx, clientv3.LeaseID(w.owner.record.ID))
		return err
	})
}

func (w *lockWorker) releaseLock(ctx context.Context, release func(context.Context) error) error {
	requestCtx, cancel := context.WithTimeout(context.Background(), cmp.Or(w.recorder.config.OperationTimeout, RequestTimeout))
	defer cancel()
	err := release(requestCtx)
	w.recordFailure(ctx, err)
	return err
}

// recordFailure ignores the workers that wait for another's lease to expire, and the end of the workload or of the lease.
func (w *lockWorker) recordFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && w.style == TryLock && !w.shouldPause && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		failure := Operation{Key: w.lock, Value: err.Error(), End: w.recorder.ReadClock()}
		w.recorder.updateHistory(func(history *History) { history.FailedLockCalls = append(history.FailedLockCalls, failure) })
	}
}

func (w *lockWorker) holdLibraryLock(ctx context.Context) {
	r := w.recorder
	waitCtx, cancel := context.WithTimeout(ctx, acquisitionTimeout)
	defer cancel()
	lock, err := r.libraries[rand.IntN(len(r.libraries))].Lock(waitCtx, w.getLockName())
	if err != nil {
		return
	}
	defer lock.Unlock()
	r.incrementCount(string(w.style))
	acquisition := Acquisition{Lock: w.lock, Key: lock.Key, Style: w.style, Token: lock.Token, HoldStart: r.ReadClock()}
	w.resource.writeWithToken(acquisition.Token)
	// The checkers find the write among the changes, if it took effect.
	_, _ = w.writeGuardedKey(&acquisition)
	r.pauseClient(ctx)
	// The lock's context is all that entitles the worker to act.
	if now := r.ReadClock(); lock.Context().Err() == nil {
		acquisition.HoldEnd = now
	}
	r.updateHistory(func(history *History) { history.Acquisitions = append(history.Acquisitions, acquisition) })
}

func sendWithTimeout(send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), RequestTimeout)
	defer cancel()
	return send(ctx)
}

func (a *Acquisition) buildCondition() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(a.Key), "=", a.Token)
}

func (w *lockWorker) writeGuardedKey(acquisition *Acquisition) (isAccepted bool, err error) {
	err = sendWithTimeout(func(ctx context.Context) error {
		put := clientv3.OpPut(getGuardedKey(w.lock), strconv.FormatInt(acquisition.Token, 10))
		response, err := w.recorder.chooseEndpoint().Txn(ctx).If(acquisition.buildCondition()).Then(put).Commit()
		isAccepted = err == nil && response.Succeeded
		return err
	})
	return isAccepted, err
}

// writeAfterSuccessor returns nil if the workload stops first, or if the store does not answer.
func (w *lockWorker) writeAfterSuccessor(ctx context.Context, acquisition *Acquisition) *StaleWrite {
	for w.resource.getHighestToken() == acquisition.Token {
		if !sleepFor(ctx, retryInterval) {
			return nil
		}
	}
	isAccepted, err := w.writeGuardedKey(acquisition)
	if err != nil {
		return nil
	}
	w.recorder.incrementCount(staleWriteCounter)
	return &StaleWrite{IsAcceptedByStore: isAccepted, IsAcceptedByResource: w.resource.writeWithToken(acquisition.Token)}
}

// acquireLock blocks until the worker holds the lock, and returns the request that releases it.
func (w *lockWorker) acquireLock(ctx context.Context) (acquisition Acquisition, release func(context.Context) error, err error) {
	ctx, cancel := context.WithTimeout(ctx, acquisitionTimeout)
	defer cancel()
	acquisition = Acquisition{Lock: w.lock, Style: w.style}
	switch w.style {
	case TryLock:
		release, err = w.acquireByTransaction(ctx, &acquisition)
	case ClientMutex:
		release, err = lockClientMutex(ctx, w.target, w.owner.record.ID, w.getLockName(), &acquisition)
	case LockService:
		release, err = w.callLockService(ctx, &acquisition)
	case ElectionService:
		release, err = w.callElectionService(ctx, &acquisition)
	}
	return acquisition, release, err
}

func (w *lockWorker) getLockName() string { return strings.TrimSuffix(w.lock, "/") }

func (w *lockWorker) acquireByTransaction(ctx context.Context, acquisition *Acquisition) (func(context.Context) error, error) {
	acquisition.Key = w.lock + "holder"
	put := clientv3.OpPut(acquisition.Key, "", clientv3.WithLease(clientv3.LeaseID(w.owner.record.ID)))
	for acquisition.Token == 0 {
		response, err := w.target.Txn(ctx).If(acquisition.buildCondition()).Then(put).Commit()
		if err != nil {
			return nil, err
		}
		if response.Succeeded {
			acquisition.Token = response.Header.Revision
		} else {
			w.recorder.pauseClient(ctx)
		}
	}
	condition, deletion := acquisition.buildCondition(), clientv3.OpDelete(acquisition.Key)
	return func(ctx context.Context) error {
		_, err := w.target.Txn(ctx).If(condition).Then(deletion).Commit()
		return err
	}, nil
}

func lockClientMutex(
	ctx context.Context, target endpoint, lease int64, name string, acquisition *Acquisition,
) (func(context.Context) error, error) {
	// After a failure the mutex unlocks with its client's context, which must therefore end too.
	client := clientv3.NewCtxClient(ctx)
	client.KV, client.Watcher, client.Lease = target.KV, target.Watcher, externalRenewals{}
	session, err := concurrency.NewSession(client, concurrency.WithLease(clientv3.LeaseID(lease)))
	if err != nil {
		return nil, err
	}
	defer session.Orphan()
	mutex := concurrency.NewMutex(session, name)
	if err := mutex.Lock(ctx); err != nil {
		return nil, err
	}
	ownership := mutex.IsOwner()
	acquisition.Key, acquisition.Token = mutex.Key(), ownership.GetCompare().GetCreateRevision()
	return mutex.Unlock, nil
}

// externalRenewals keeps a session from renewing its lease, so that every renewal is recorded.
type externalRenewals struct{ clientv3.Lease }

func (externalRenewals) KeepAlive(ctx context.Context, _ clientv3.LeaseID) (<-chan *clientv3.LeaseKeepAliveResponse, error) {
	responses := make(chan *clientv3.LeaseKeepAliveResponse)
	context.AfterFunc(ctx, func() { close(responses) })
	return responses, nil
}

func (w *lockWorker) callLockService(ctx context.Context, acquisition *Acquisition) (func(context.Context) error, error) {
	client := v3lockpb.NewLockClient(w.target.ActiveConnection())
	response, err := client.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(w.getLockName()), Lease: w.owner.record.ID})
	acquisition.Key, acquisition.Token = string(response.GetKey()), response.GetHeader().GetRevision()
	return func(ctx context.Context) error {
		_, err := client.Unlock(ctx, &v3lockpb.UnlockRequest{Key: response.Key})
		return err
	}, err
}

func (w *lockWorker) callElectionService(ctx context.Context, acquisition *Acquisition) (func(context.Context) error, error) {
	client := v3electionpb.NewElectionClient(w.target.ActiveConnection())
	response, err := client.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(w.getLockName()), Lease: w.owner.record.ID})
	acquisition.Key, acquisition.Token = string(response.GetLeader().GetKey()), response.GetLeader().GetRev()
	return func(ctx context.Context) error {
		_, err := client.Resign(ctx, &v3electionpb.ResignRequest{Leader: response.Leader})
		return err
	}, err
}
