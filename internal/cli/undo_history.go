package cli

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"quorate/client"
	"quorate/internal/state/workqueue"
)

// undoHistory follows a prefix for as long as `undo` runs, because the current state does not show a key that was written and deleted again.
type undoHistory struct {
	// lastRevision is the last one that is undone.
	lastRevision int64
	// checkpoint lets a later run continue. It holds a KeyValue for each element of changeRevisions, and one without a key for each watchedRevision.
	// It is nil if the watch does not continue the checkpoint.
	checkpoint *os.File
	// watchCtx ends with the watch, whose error is its cause. stopWatch waits for that.
	watchCtx  context.Context
	stopWatch func()

	mutex sync.Mutex
	// changeRevisions holds each key's first change after lastRevision, which may be a write of `undo` itself.
	changeRevisions map[string]int64
	// itemDeletionRevisions holds the first undone deletion of each key in the form of an item, if several revisions are undone.
	itemDeletionRevisions map[string]int64
	// leasedKeys had a lease in an undone revision.
	leasedKeys      map[string]bool
	watchedRevision int64
	// progress is closed and replaced when watchedRevision grows.
	progress chan struct{}
}

// loadUndoHistory returns the state that checkpoint holds, which may be none.
func loadUndoHistory(checkpoint *os.File, firstRevision, lastRevision int64) (*undoHistory, error) {
	h := &undoHistory{
		lastRevision: lastRevision, checkpoint: checkpoint, watchedRevision: lastRevision,
		changeRevisions: map[string]int64{}, leasedKeys: map[string]bool{}, progress: make(chan struct{}),
		itemDeletionRevisions: map[string]int64{},
	}
	// The states before and after a single revision show every lease, and its events can be very many.
	if firstRevision < lastRevision {
		h.watchedRevision = firstRevision - 1
	}
	content, err := io.ReadAll(checkpoint)
	if err != nil {
		return nil, err
	}
	decoder := protodelim.UnmarshalOptions{MaxSize: int64(len(content))}
	for records := bytes.NewReader(content); ; {
		var record mvccpb.KeyValue
		if intactBytes := len(content) - records.Len(); decoder.UnmarshalFrom(records, &record) != nil {
			return h, checkpoint.Truncate(int64(intactBytes))
		}
		if len(record.Key) > 0 {
			h.changeRevisions[string(record.Key)] = record.ModRevision
		} else {
			h.watchedRevision = max(h.watchedRevision, record.ModRevision)
		}
	}
}

// startWatch outlasts ctx, so that the writes in progress can still be checked after a signal.
func (h *undoHistory) startWatch(ctx context.Context, store *client.Client, prefix string) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	startKey, endKey := rangeQuery{key: prefix, isPrefix: true}.getBounds()
	var watching sync.WaitGroup
	watching.Go(func() { cancel(store.Watch(ctx, startKey, endKey, h.watchedRevision, h.recordEvents)) })
	h.watchCtx, h.stopWatch = ctx, func() {
		cancel(nil)
		watching.Wait()
	}
}

func (h *undoHistory) recordEvents(events []*mvccpb.Event, revision int64) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if revision <= h.watchedRevision {
		return nil
	}
	// A write to a bytes.Buffer does not fail.
	var records bytes.Buffer
	for _, event := range events {
		switch changed := event.Kv; {
		case changed.ModRevision <= h.lastRevision && changed.Lease != 0:
			h.leasedKeys[string(changed.Key)] = true
		case changed.ModRevision <= h.lastRevision && event.Type == mvccpb.DELETE:
			if name, _ := workqueue.ParseItemKey(changed.Key); name != nil && h.itemDeletionRevisions[string(changed.Key)] == 0 {
				h.itemDeletionRevisions[string(changed.Key)] = changed.ModRevision
			}
		case changed.ModRevision > h.lastRevision && h.changeRevisions[string(changed.Key)] == 0:
			h.changeRevisions[string(changed.Key)] = changed.ModRevision
			_, _ = protodelim.MarshalTo(&records, &mvccpb.KeyValue{Key: changed.Key, ModRevision: changed.ModRevision})
		}
	}
	_, _ = protodelim.MarshalTo(&records, &mvccpb.KeyValue{ModRevision: revision})
	if h.checkpoint != nil {
		if _, err := records.WriteTo(h.checkpoint); err != nil {
			return err
		}
	}
	close(h.progress)
	h.watchedRevision, h.progress = revision, make(chan struct{})
	return nil
}

// waitForRevision returns once all changes through revision are recorded.
func (h *undoHistory) waitForRevision(ctx context.Context, revision int64) error {
	for {
		h.mutex.Lock()
		watchedRevision, progress := h.watchedRevision, h.progress
		h.mutex.Unlock()
		if watchedRevision >= revision {
			return nil
		}
		select {
		case <-progress:
		case <-h.watchCtx.Done():
			return context.Cause(h.watchCtx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// getChangeRevision returns the revision of the first known change of key after the undone ones, or 0.
func (h *undoHistory) getChangeRevision(key []byte) int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.changeRevisions[string(key)]
}

// getItemDeletionRevision takes the key of an item that the undone revisions have deleted.
func (h *undoHistory) getItemDeletionRevision(key []byte) int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return cmp.Or(h.itemDeletionRevisions[string(key)], h.lastRevision)
}

func (h *undoHistory) hadLease(key []byte) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.leasedKeys[string(key)]
}

func (h *undoHistory) getWatchedRevision() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.watchedRevision
}
