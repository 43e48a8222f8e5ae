package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/lock/layout"
)

const (
	// keyWatchDelay saves a lock that is held briefly the watches of its keys.
	keyWatchDelay = 100 * time.Millisecond
	// repeatDelay is the interval between the attempts of a transaction that a server keeps failing.
	repeatDelay = 100 * time.Millisecond
	// maxWithdrawalWait is how long a call's error waits for the deletion of its key, which continues afterwards.
	maxWithdrawalWait = time.Second
)

var (
	errEmptyName = errors.New("the lock name is empty")
	// errTokenOvertaken means that a try-lock may have been granted a higher fencing token than a waiter's, or that a guard or wait marker predates its key.
	errTokenOvertaken = errors.New("a try-lock overtook the waiter")
)

// acquireLock queues again with a new lease or token if an attempt outlasts either, or the cluster.
func (c *Client) acquireLock(ctx context.Context, name, value string, shouldWait bool) (*Lock, error) {
	if name == "" {
		return nil, errEmptyName
	}
	for {
		session, err := c.takeSession(ctx)
		if err != nil {
			return nil, err
		}
		l := &Lock{Name: name, Key: string(layout.Name(name).FormatKey(session.leaseID)), session: session}
		l.ctx, l.cancel = context.WithCancelCause(session.ctx)
		err = l.runAttempt(ctx, value, shouldWait)
		if err == nil {
			return l, nil
		}
		// A paused process may learn that its key is gone before its timer reports why.
		isUnconfirmed := session.Context().Err() != nil && errors.Is(context.Cause(session.ctx), ErrLeaseUnconfirmed)
		// The caller has started no work, so the lock is released at once.
		l.cancel(err)
		released := make(chan struct{})
		go func() {
			defer close(released)
			l.Unlock()
		}()
		select {
		case <-released:
		case <-time.After(maxWithdrawalWait):
		}
		// The lease of an idle session may have been revoked.
		if !isUnconfirmed && !errors.Is(err, errTokenOvertaken) && !errors.Is(err, ErrClusterChanged) && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil, err
		}
	}
}

func (l *Lock) runAttempt(ctx context.Context, value string, shouldWait bool) error {
	ctx, cancel := joinContexts(l.session.cluster.bindContext(ctx), l.ctx)
	defer cancel(nil)
	guard, revision, err := l.enqueueKey(ctx, value)
	if err != nil {
		return err
	}
	l.session.lock.Store(l)
	go l.watchOwnKey()
	if guard.GetLease() != l.session.leaseID {
		if guard, revision, err = l.waitInQueue(ctx, cancel, shouldWait); err != nil {
			return cmp.Or(context.Cause(ctx), rpctypes.Error(err))
		}
	}
	l.guardRevision.Store(guard.GetCreateRevision())
	go l.maintainGuard(revision)
	// After an outage the lease may be near its end, so success counts only with a recent renewal.
	for l.session.getTimeUntil(grantFraction) <= 0 && sleepUnlessDone(ctx, minRetryDelay) {
	}
	return context.Cause(ctx)
}

// enqueueKey creates the key, and the guard if the lock has no other key. Otherwise it creates the wait marker.
// Its results are those of writeKeys.
func (l *Lock) enqueueKey(ctx context.Context, value string) (*mvccpb.KeyValue, int64, error) {
	isFree := []clientv3.Cmp{compareCreateRevision(l.Name, 0), compareCreateRevision(l.Name+"/", 0).WithPrefix()}
	put := clientv3.OpPut(l.Key, value, clientv3.WithLease(l.session.GetLease()))
	putMarker := clientv3.OpTxn(isFree, nil, []clientv3.Op{clientv3.OpPut(l.Key+layout.WaitMarkerSuffix, l.Key, clientv3.WithLease(l.session.GetLease()))})
	guard, revision, err := l.writeKeys(ctx, isFree, clientv3.OpTxn([]clientv3.Cmp{compareCreateRevision(l.Key, 0)}, []clientv3.Op{put, putMarker}, nil))
	if errors.Is(err, rpctypes.ErrPermissionDenied) {
		err = fmt.Errorf("%w: a lock needs read and write permission for the key %q and the prefix %q", err, l.Name, l.Name+"/")
	}
	if guard.GetLease() == l.session.leaseID && guard.GetCreateRevision() != l.Token {
		// An unanswered attempt created the guard, and its key was deleted. Another contender may precede the new key.
		return nil, 0, errTokenOvertaken
	}
	return guard, revision, err
}

// writeKeys applies operations, creates the guard if guardConditions hold, and sets Token at its first call.
// It returns the key Name, which may be another client's or nil, and the revision of the transaction.
func (l *Lock) writeKeys(ctx context.Context, guardConditions []clientv3.Cmp, operations ...clientv3.Op) (*mvccpb.KeyValue, int64, error) {
	putGuard := clientv3.OpPut(l.Name, l.Key, clientv3.WithLease(l.session.GetLease()))
	operations = append(operations, clientv3.OpTxn(guardConditions, []clientv3.Op{putGuard}, nil),
		clientv3.OpGet(l.Key+layout.WaitMarkerSuffix), clientv3.OpGet(l.Key), clientv3.OpGet(l.Name))
	response, isAmbiguous, err := l.session.client.repeatTransaction(ctx, operations...)
	if isAmbiguous || err != nil {
		l.forbidLeaseReuse()
	}
	if err != nil {
		return nil, 0, err
	}
	key, guard := getKeyValue(response.Responses[len(operations)-2]), getKeyValue(response.Responses[len(operations)-1])
	if l.Token == 0 {
		l.Token = key.GetCreateRevision()
		if marker := getKeyValue(response.Responses[len(operations)-3]); marker != nil && marker.CreateRevision < l.Token {
			// An unanswered attempt created the marker, and its key was deleted. A marker counts only with its key's create revision.
			return nil, 0, errTokenOvertaken
		}
	}
	if key.GetCreateRevision() != l.Token || key.GetLease() != l.session.leaseID {
		return nil, 0, l.markLost(ErrLockLost)
	}
	return guard, response.Header.Revision, nil
}

// waitInQueue returns when the key is first in the queue and no try-lock is held. Its results are those of writeKeys.
func (l *Lock) waitInQueue(ctx context.Context, cancel context.CancelCauseFunc, shouldWait bool) (*mvccpb.KeyValue, int64, error) {
	c := l.session.client
	checkedRevision, checkedRevisions := l.Token, make(chan int64, 1)
	go func() { cancel(l.watchTryLocks(ctx, checkedRevisions)) }()
	for {
		blocker, header, err := layout.Name(l.Name).FindPredecessor(ctx, c.rawKV, l.Token)
		revision := header.GetRevision()
		isFirst := err == nil && blocker == nil
		if isFirst {
			blocker, revision, err = l.writeKeys(ctx, l.compareKeys(0))
		}
		switch {
		case err != nil:
			return nil, 0, err
		case isFirst && (blocker.GetLease() == l.session.leaseID || blocker.GetLease() == 0):
			// Name is the guard, or holds data, which excludes try-locks as a guard would.
			for checkedRevision < blocker.GetCreateRevision() && ctx.Err() == nil {
				select {
				case checkedRevision = <-checkedRevisions:
				case <-ctx.Done():
				}
			}
			if ctx.Err() != nil {
				return nil, 0, context.Cause(ctx)
			}
			// Others report a contender without a wait marker as the holder, so its deletion follows the check, and requires the checked key Name.
			deleteMarker := l.newDeletion(l.Key+layout.WaitMarkerSuffix, compareCreateRevision(l.Name, blocker.GetCreateRevision()))
			guard, _, err := l.writeKeys(ctx, l.compareKeys(0), deleteMarker)
			if err == nil && guard.GetCreateRevision() != blocker.GetCreateRevision() {
				continue
			}
			return blocker, revision, cmp.Or(context.Cause(ctx), err)
		case !shouldWait:
			return nil, 0, ErrLocked
		}
		// A contender keeps its position under another lease, which an earlier cluster version and etcd would not report.
		if _, err := c.waitForRelease(ctx, blocker, revision, !isFirst); err != nil {
			return nil, 0, err
		}
	}
}

// watchTryLocks keeps in checkedRevisions, whose capacity is 1, the latest revision up to which no try-lock was granted since the token was.
func (l *Lock) watchTryLocks(ctx context.Context, checkedRevisions chan int64) error {
	w := &watcher{key: []byte(l.Name), revision: l.Token}
	w.handleEvents = func(events []*mvccpb.Event) bool {
		if slices.ContainsFunc(events, l.isTryLockGrant) {
			return true
		}
		select {
		case <-checkedRevisions:
		default:
		}
		checkedRevisions <- w.revision
		return false
	}
	for {
		if err := l.session.client.connection.runWatcher(ctx, w); !errors.Is(err, rpctypes.ErrCompacted) {
			return cmp.Or(err, errTokenOvertaken)
		}
		response, err := l.session.client.Get(ctx, l.Name)
		if err != nil {
			return err
		}
		// Only a key Name that has existed throughout the compacted revisions rules out a try-lock in them.
		if len(response.Kvs) == 0 || response.Kvs[0].CreateRevision > w.revision {
			return errTokenOvertaken
		}
		w.revision = response.Header.Revision
	}
}

// watchOwnKey detects a key that was deleted, or has left its lease, while that lease lives.
func (l *Lock) watchOwnKey() {
	key := &mvccpb.KeyValue{Key: []byte(l.Key), CreateRevision: l.Token, Lease: l.session.leaseID}
	for sleepUnlessDone(l.ctx, keyWatchDelay) {
		switch isDeleted, err := l.session.client.waitForRelease(l.ctx, key, l.Token, false); {
		case err != nil:
		case isDeleted:
			_ = l.markLost(ErrLockLost)
		default:
			l.stopWork(lossError("the lock key was written with another lease or none"))
		}
	}
}

// repeatTransaction sends idempotent operations until it has a response. isAmbiguous reports whether an earlier attempt may still take effect.
func (c *Client) repeatTransaction(ctx context.Context, operations ...clientv3.Op) (response *clientv3.TxnResponse, isAmbiguous bool, err error) {
	for {
		response, err = c.Txn(ctx).Then(operations...).Commit()
		if !errors.Is(err, ErrOutcomeUnknown) {
			return response, isAmbiguous, err
		}
		if ctx.Err() == nil && !isTransient(err) {
			return nil, true, err
		}
		if isAmbiguous = true; !sleepUnlessDone(ctx, repeatDelay) {
			return nil, true, context.Cause(ctx)
		}
	}
}

// getKeyValue returns the first key of a range operation's response, or nil.
func getKeyValue(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if keyValues := response.GetResponseRange().GetKvs(); len(keyValues) > 0 {
		return keyValues[0]
	}
	return nil
}
