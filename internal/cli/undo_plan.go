package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"quorate/client"
	"quorate/internal/platform/clock"
	"quorate/internal/service/backup"
)

// A transaction of this size stays well below the limits on a write, and delays no other client noticeably.
const (
	maxUndoBatchKeyCount = 100
	maxUndoBatchBytes    = 256 << 10
	undoConcurrency      = 4
)

// undoAction is what `undo` does with a key that the undone revisions have changed.
type undoAction string

const (
	actionRestore     undoAction = "restore"
	actionRevert      undoAction = "revert"
	actionDelete      undoAction = "delete"
	actionKeepChanged undoAction = "keep-changed"
	// A key with a lease belongs to a process. Restoring or deleting that of a lock would give the lock a second holder.
	actionKeepLeased undoAction = "keep-leased"
)

var errRevisionReached = errors.New("the watch has reached the current revision")

// undoPlan holds the writes that undo a range of revisions.
type undoPlan struct {
	*connectionOptions
	store  *client.Client
	prefix string
	// changedKeys holds the keys that changed after the undone revisions, up to watchedRevision.
	changedKeys     map[string]bool
	watchedRevision int64
	// file has no name, and holds stepCount steps: the first writes of a large undo can push the remaining values out of the history.
	// A step is a KeyValue with the value to write, or the Version 0 for a deletion, and the ModRevision that the key must still have.
	file      *os.File
	stepCount int64
}

func newUndoPlan(options *connectionOptions, store *client.Client, prefix string, lastRevision int64) (*undoPlan, error) {
	file, err := os.CreateTemp("", "quorate-undo-")
	if err != nil {
		return nil, fmt.Errorf("create a file in TMPDIR for the values to restore: %w", err)
	}
	return &undoPlan{connectionOptions: options, store: store, prefix: prefix, changedKeys: map[string]bool{}, watchedRevision: lastRevision, file: file}, os.Remove(file.Name())
}

// updateChangedKeys reads the history, because the current state does not show a key that was written and deleted again.
func (p *undoPlan) updateChangedKeys(ctx context.Context) error {
	currentRevision, err := p.fetchRevision(ctx, p.store, p.prefix)
	if err != nil || currentRevision <= p.watchedRevision {
		return err
	}
	startKey, endKey := rangeQuery{key: p.prefix, isPrefix: true}.getBounds()
	err = p.store.Watch(ctx, startKey, endKey, p.watchedRevision, func(events []*mvccpb.Event, revision int64) error {
		for _, event := range events {
			p.changedKeys[string(event.Kv.Key)] = true
		}
		if p.watchedRevision = revision; revision >= currentRevision {
			return errRevisionReached
		}
		return nil
	})
	if errors.Is(err, errRevisionReached) {
		return nil
	}
	return err
}

// buildSteps compares the prefix at two revisions, and reports each key that differs.
func (p *undoPlan) buildSteps(ctx context.Context, targetRevision, lastRevision int64, reportKey func(undoAction, []byte)) error {
	if err := p.updateChangedKeys(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	pullKeys := func(revision int64) (next func() (*mvccpb.KeyValue, bool), stop func()) {
		return iter.Pull(func(yield func(*mvccpb.KeyValue) bool) {
			isPulling := true
			query := rangeQuery{key: p.prefix, isPrefix: true, revision: revision}
			if _, err := p.scanRange(ctx, p.store, query, func(keyValue *mvccpb.KeyValue) { isPulling = isPulling && yield(keyValue) }); err != nil {
				cancel(err)
			}
		})
	}
	nextBefore, stopBefore := pullKeys(targetRevision)
	defer stopBefore()
	nextAfter, stopAfter := pullKeys(lastRevision)
	defer stopAfter()
	defer cancel(nil)

	// Flush returns the error of any earlier write.
	steps := bufio.NewWriter(p.file)
	pendingBefore, _ := nextBefore()
	pendingAfter, _ := nextAfter()
	for (pendingBefore != nil || pendingAfter != nil) && ctx.Err() == nil {
		key := cmp.Or(pendingBefore, pendingAfter).Key
		if pendingAfter != nil && bytes.Compare(pendingAfter.Key, key) < 0 {
			key = pendingAfter.Key
		}
		var before, after *mvccpb.KeyValue
		if bytes.Equal(pendingBefore.GetKey(), key) {
			before = pendingBefore
			pendingBefore, _ = nextBefore()
		}
		if bytes.Equal(pendingAfter.GetKey(), key) {
			after = pendingAfter
			pendingAfter, _ = nextAfter()
		}
		if before != nil && after != nil && before.Lease == after.Lease && bytes.Equal(before.Value, after.Value) {
			continue
		}
		action := p.chooseAction(key, before, after)
		if reportKey(action, key); action != actionKeepChanged && action != actionKeepLeased {
			_, _ = protodelim.MarshalTo(steps, &mvccpb.KeyValue{Key: key, Value: before.GetValue(), Version: before.GetVersion(), ModRevision: after.GetModRevision()})
			p.stepCount++
		}
	}
	return cmp.Or(context.Cause(ctx), steps.Flush())
}

// chooseAction takes the key's state before and after the undone revisions, which is nil if it is absent.
func (p *undoPlan) chooseAction(key []byte, before, after *mvccpb.KeyValue) undoAction {
	switch {
	case before.GetLease() != 0 || after.GetLease() != 0:
		return actionKeepLeased
	case p.changedKeys[string(key)]:
		return actionKeepChanged
	case before == nil:
		return actionDelete
	case after == nil:
		return actionRestore
	default:
		return actionRevert
	}
}

// applySteps returns the number of keys that it is known to have written.
func (p *undoPlan) applySteps(ctx context.Context, reportProgress backup.ProgressFunc) (int64, error) {
	_, err := p.file.Seek(0, io.SeekStart)
	if err = cmp.Or(err, p.updateChangedKeys(ctx)); err != nil {
		return 0, err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(undoConcurrency)
	var writtenCount atomic.Int64
	var batch []clientv3.Op
	batchBytes := 0
	sendBatch := func() {
		if operations := batch; len(operations) > 0 {
			writers.Go(func() error { return p.writeBatch(ctx, operations, &writtenCount) })
		}
		batch, batchBytes = nil, 0
	}
	steps := bufio.NewReader(p.file)
	for index := int64(0); index < p.stepCount && err == nil; index++ {
		var step mvccpb.KeyValue
		if err = cmp.Or(context.Cause(ctx), protodelim.UnmarshalFrom(steps, &step)); err != nil || p.changedKeys[string(step.Key)] {
			continue
		}
		stepBytes := 2*len(step.Key) + len(step.Value)
		if len(batch) == maxUndoBatchKeyCount || batchBytes+stepBytes > maxUndoBatchBytes {
			sendBatch()
			reportProgress(index, p.stepCount)
		}
		write := clientv3.OpPut(string(step.Key), string(step.Value))
		if step.Version == 0 {
			write = clientv3.OpDelete(string(step.Key))
		}
		isUnchanged := clientv3.Compare(clientv3.ModRevision(string(step.Key)), "=", step.ModRevision)
		batch, batchBytes = append(batch, clientv3.OpTxn([]clientv3.Cmp{isUnchanged}, []clientv3.Op{write}, nil)), batchBytes+stepBytes
	}
	sendBatch()
	err = cmp.Or(writers.Wait(), err)
	return writtenCount.Load(), err
}

// writeBatch outlasts a failover or an outage. Each write is conditional, so a second copy changes nothing.
func (p *undoPlan) writeBatch(ctx context.Context, operations []clientv3.Op, writtenCount *atomic.Int64) error {
	for {
		response, err := p.store.Txn(ctx).Then(operations...).Commit()
		if errors.Is(err, client.ErrOutcomeUnknown) && isUnavailable(err) && clock.SleepUnlessDone(ctx, retryInterval) {
			continue
		}
		if err != nil {
			return err
		}
		for _, result := range response.Responses {
			if result.GetResponseTxn().Succeeded {
				writtenCount.Add(1)
			}
		}
		return nil
	}
}
