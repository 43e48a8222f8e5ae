package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/kv/outcome"
	"quorate/internal/service/lock/layout"
)

// A holder excludes try-locks only while the key Name exists, as its guard or as data. After a deletion of that key, a try-lock
// can be granted and released before the holder reacts. So Commit compares the key's create revision, and accepts
// another one only once the history has shown that no try-lock was granted in between.

// newGuardError returns an ErrLockLost that follows a deletion of the key Name.
func newGuardError(consequence string) error {
	return lossError("the key with the lock's name was deleted, and " + consequence)
}

// compareKeys returns the conditions that Key exists and that the create revision of Name is guardRevision.
func (l *Lock) compareKeys(guardRevision int64) []clientv3.Cmp {
	return []clientv3.Cmp{compareCreateRevision(l.Key, l.Token), compareCreateRevision(l.Name, guardRevision)}
}

// isTryLockGrant takes an event of the key Name.
func (l *Lock) isTryLockGrant(event *mvccpb.Event) bool {
	return event.Kv.Version == 1 && event.Kv.Lease != 0 && event.Kv.Lease != l.session.leaseID && !layout.IsGuard(event.Kv)
}

// maintainGuard follows the key Name after grantRevision, creates the guard whenever it is deleted, and ends the lock if a try-lock was first.
func (l *Lock) maintainGuard(grantRevision int64) {
	var createRevision int64
	var isOvertaken bool
	w := &watcher{key: []byte(l.Name), revision: grantRevision, handleEvents: func(events []*mvccpb.Event) bool {
		if len(events) == 0 {
			return false
		}
		isOvertaken, createRevision = slices.ContainsFunc(events, l.isTryLockGrant), events[len(events)-1].Kv.CreateRevision
		return isOvertaken || createRevision != l.guardRevision.Load()
	}}
	for delay := keyWatchDelay; sleepUnlessDone(l.ctx, delay); {
		err := l.session.client.connection.runWatcher(l.ctx, w)
		switch delay = 0; {
		case outcome.IsWatchLimit(err):
			delay = pollInterval
			w.revision, err = l.confirmGuard(err)
		case errors.Is(err, rpctypes.ErrCompacted):
			w.revision, err = l.confirmGuard(err)
		case err != nil:
			delay, err = keyWatchDelay, nil
		case isOvertaken:
			_ = l.markLost(newGuardError("a try-lock was granted"))
		case createRevision == 0:
			_, _, err = l.writeKeys(l.ctx, l.compareKeys(0))
		default:
			err = l.acceptGuard(createRevision)
		}
		if err != nil && l.ctx.Err() == nil {
			l.stopWork(newGuardError("try-locks cannot be excluded: " + rpctypes.ErrorDesc(err)))
		}
	}
}

// confirmGuard returns a current revision at which the key Name still has guardRevision, or else watchErr.
func (l *Lock) confirmGuard(watchErr error) (int64, error) {
	response, err := l.session.client.Txn(l.ctx).If(compareCreateRevision(l.Name, l.guardRevision.Load())).Commit()
	if err != nil {
		return 0, err
	}
	if !response.Succeeded {
		return 0, watchErr
	}
	return response.Header.Revision, nil
}

// acceptGuard also writes the check marker, whose mod revision tells the fenced writes of other processes up to which revision Name was checked.
func (l *Lock) acceptGuard(createRevision int64) error {
	l.forbidLeaseReuse()
	l.guardRevision.Store(createRevision)
	put := clientv3.OpPut(l.Key+layout.CheckMarkerSuffix, l.Key, clientv3.WithLease(l.session.GetLease()))
	_, _, err := l.session.client.repeatTransaction(l.ctx, clientv3.OpTxn(l.compareKeys(createRevision), []clientv3.Op{put}, nil))
	return err
}

// waitForNextGuard returns nil once maintainGuard has replaced previousRevision.
func (l *Lock) waitForNextGuard(ctx context.Context, previousRevision int64) error {
	for l.guardRevision.Load() == previousRevision {
		if l.ctx.Err() != nil {
			return fmt.Errorf("%q: %w", l.Key, newGuardError("the lock has ended"))
		}
		if !sleepUnlessDone(ctx, minRetryDelay) {
			return context.Cause(ctx)
		}
	}
	return nil
}
