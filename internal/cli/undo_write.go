package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/platform/clock"
	"quorate/internal/service/backup"
	"quorate/internal/wire"
)

// A transaction of this size stays well below the limits on a write, and delays no other client noticeably.
const (
	maxUndoBatchKeyCount = 100
	maxUndoBatchBytes    = 256 << 10
	undoConcurrency      = 4
)

// undoWriter carries out a plan.
type undoWriter struct {
	*undoPlan
	// isForced also writes the keys for which a later change cannot be ruled out.
	isForced bool
	// finishCtx ends one --timeout after a signal, because a write that was sent must still be checked.
	finishCtx context.Context
	// writtenCount is the number of keys that are known to have been written.
	writtenCount atomic.Int64
	// uncheckedCount is the number of absent keys that were left out because of undoPlan.hasHistoryGap.
	uncheckedCount int64
	// hasUnknownOutcome means that a write of this run or of an interrupted one may have missed checkWrites.
	hasUnknownOutcome atomic.Bool

	mutex sync.Mutex
	// oversizedKeys were left out because a compare does not fit into the request beside their values, or, with isForced, not even the values fit.
	oversizedKeys [][]byte
}

func (w *undoWriter) applySteps(ctx context.Context, reportProgress backup.ProgressFunc) error {
	w.hasUnknownOutcome.Store(w.directory.hasSteps)
	if err := w.directory.keepSteps(w.file); err != nil {
		return err
	}
	if err := w.updateHistory(ctx); err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(undoConcurrency)
	finishCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() {
		clock.SleepUnlessDone(finishCtx, w.timeout)
		cancel()
	})
	w.finishCtx = finishCtx

	var pendingBatches sync.WaitGroup
	var batch []*mvccpb.KeyValue
	batchBytes, visitedCount := 0, int64(0)
	sendBatch := func() {
		steps := batch
		pendingBatches.Add(1)
		writers.Go(func() error {
			defer pendingBatches.Done()
			return w.writeBatch(ctx, steps)
		})
		batch, batchBytes = nil, 0
	}
	addStep := func(step *mvccpb.KeyValue) {
		if !w.getStepAction(step).isWrite() {
			return
		}
		visitedCount++
		if w.hasHistoryGap && !w.isForced && step.ModRevision == 0 {
			w.uncheckedCount++
			return
		}
		stepBytes := 3*len(step.Key) + len(step.Value)
		if len(batch) == maxUndoBatchKeyCount || batchBytes+stepBytes > maxUndoBatchBytes || (len(batch) > 0 && !canShareBatch(batch[0], step)) {
			sendBatch()
			reportProgress(visitedCount, w.stepCount)
		}
		batch, batchBytes = append(batch, step), batchBytes+stepBytes
	}
	// The steps that free space come first, so that no intermediate state exceeds a quota that the first and the last one fit.
	var err error
	for pass := range undoPassCount {
		if err == nil {
			err = w.visitSteps(ctx, func(step *mvccpb.KeyValue) {
				if getStepPass(step) == pass {
					addStep(step)
				}
			})
			sendBatch()
			pendingBatches.Wait()
		}
	}
	return cmp.Or(writers.Wait(), err)
}

// writeBatch outlasts a failover or an outage. It repeats only the steps whose keys have still not changed.
func (w *undoWriter) writeBatch(ctx context.Context, steps []*mvccpb.KeyValue) error {
	for {
		watchedRevision := w.history.getWatchedRevision()
		steps = slices.DeleteFunc(steps, func(step *mvccpb.KeyValue) bool { return w.history.getChangeRevision(step.Key) != 0 })
		if err := context.Cause(ctx); err != nil || len(steps) == 0 {
			return err
		}
		var response *clientv3.TxnResponse
		var err error
		isSubmission := isSubmissionStep(steps[0])
		if isSubmission {
			err = w.submitSteps(steps, watchedRevision)
		} else {
			response, err = w.commitSteps(steps, watchedRevision)
		}
		switch {
		case err == nil && isSubmission:
			return nil
		case err == nil:
			return w.checkWrites(steps, response)
		case isRequestTooLarge(err) && len(steps) == 1 && !isSubmission:
			return w.writeOversizedStep(steps[0])
		case coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_KEY_EXISTS:
			// The history will show that put.
		case errors.Is(err, rpctypes.ErrCompacted):
		case !shouldRepeatWrite(ctx, err):
			return err
		default:
			w.hasUnknownOutcome.Store(true)
		}
		if err := w.updateHistory(ctx); err != nil {
			return err
		}
	}
}

// isRequestTooLarge includes the refusal by gRPC, whose limit is higher than that of a write.
func isRequestTooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrRequestTooLarge) || (err != nil && strings.Contains(err.Error(), "message larger than max"))
}

func shouldRepeatWrite(ctx context.Context, err error) bool {
	return errors.Is(err, client.ErrOutcomeUnknown) && isUnavailable(err) && clock.SleepUnlessDone(ctx, retryInterval)
}

// commitSteps writes steps, whose keys have no later change through watchedRevision.
func (w *undoWriter) commitSteps(steps []*mvccpb.KeyValue, watchedRevision int64) (*clientv3.TxnResponse, error) {
	operations := make([]clientv3.Op, len(steps))
	for index, step := range steps {
		write := clientv3.OpPut(string(step.Key), string(step.Value))
		if step.Version == 0 {
			write = clientv3.OpDelete(string(step.Key))
		}
		compares := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(string(step.Key)), "=", step.ModRevision)}
		if step.ModRevision == 0 {
			isUnchanged := clientv3.Compare(clientv3.ModRevision(string(step.Key)), "=", watchedRevision)
			isUnchanged.GetCompare().Result = wire.CompareUnchangedSince
			compares = append(compares, isUnchanged)
		}
		operations[index] = clientv3.OpTxn(compares, []clientv3.Op{write}, nil)
	}
	return w.store.Txn(w.finishCtx).Then(operations...).Commit()
}

// checkWrites deletes each restored key again that another client had written and deleted just before.
// Before cluster version 4 no compare can detect that, since both states are absent.
func (w *undoWriter) checkWrites(steps []*mvccpb.KeyValue, response *clientv3.TxnResponse) error {
	revision := response.Header.Revision
	var deletions []*mvccpb.KeyValue
	for index, step := range steps {
		if !response.Responses[index].GetResponseTxn().Succeeded {
			continue
		}
		if err := w.history.waitForRevision(w.finishCtx, revision); err != nil {
			return err
		}
		if w.history.getChangeRevision(step.Key) < revision {
			deletions = append(deletions, &mvccpb.KeyValue{Key: step.Key, ModRevision: revision})
		} else {
			w.writtenCount.Add(1)
		}
	}
	for len(deletions) > 0 {
		if _, err := w.commitSteps(deletions, revision); !shouldRepeatWrite(w.finishCtx, err) {
			return err
		}
	}
	return nil
}

func (w *undoWriter) writeOversizedStep(step *mvccpb.KeyValue) error {
	if !w.isForced || step.Version == 0 {
		w.recordOversizedKey(step.Key)
		return nil
	}
	current, err := w.store.Get(w.finishCtx, string(step.Key), clientv3.WithKeysOnly())
	if err != nil || (len(current.Kvs) > 0 && current.Kvs[0].ModRevision != step.ModRevision) || (len(current.Kvs) == 0 && step.ModRevision != 0) {
		return err
	}
	if _, err = w.store.Put(w.finishCtx, string(step.Key), string(step.Value)); err == nil {
		w.writtenCount.Add(1)
	} else if isRequestTooLarge(err) {
		w.recordOversizedKey(step.Key)
		return nil
	}
	return err
}

func (w *undoWriter) recordOversizedKey(key []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.oversizedKeys = append(w.oversizedKeys, key)
}
