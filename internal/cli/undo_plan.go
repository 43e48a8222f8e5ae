package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math"
	"os"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protodelim"

	"quorate/client"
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
	// actionKeepOutcome keeps the dead letter or a result of an item that does not return to its queue.
	actionKeepOutcome undoAction = "keep-outcome"
	// actionSubmit restores a deleted item of a queue.
	actionSubmit undoAction = "submit"
	// actionOmitItem leaves out a key that was an item on only one side of the undone revisions, which no put changes.
	actionOmitItem undoAction = "omit-item"
	// actionOmitAmbiguous leaves out a deleted key that may have been an item or data.
	actionOmitAmbiguous undoAction = "omit-ambiguous"
)

func (a undoAction) isOmission() bool { return a == actionOmitItem || a == actionOmitAmbiguous }

func (a undoAction) isWrite() bool {
	return a != actionKeepChanged && a != actionKeepLeased && a != actionKeepOutcome && !a.isOmission()
}

// undoPlan holds the writes that undo a range of revisions.
type undoPlan struct {
	*connectionOptions
	store     *client.Client
	prefix    string
	directory *undoDirectory
	history   *undoHistory
	// submitsItems chooses actionSubmit for the deleted items.
	submitsItems bool
	// ambiguousChoice is the value of --ambiguous-items, and lastUnmarkedRevision is 0 until a key needs it.
	ambiguousChoice      string
	lastUnmarkedRevision int64
	// hasHistoryGap means that the changes since an interrupted run have been compacted.
	hasHistoryGap bool
	// file holds stepCount steps.
	// A step is a KeyValue with the value to write, or the Version 0 for a deletion, and the ModRevision that the key must still have.
	// Its CreateRevision holds the length of the value that it replaces.
	file      *os.File
	stepCount int64
}

// updateHistory returns once history has every change that has been acknowledged.
func (p *undoPlan) updateHistory(ctx context.Context) error {
	currentRevision, err := p.fetchRevision(ctx, p.store, p.prefix)
	if err != nil {
		return err
	}
	return p.history.waitForRevision(ctx, currentRevision)
}

// loadSteps is buildSteps for the plan of an interrupted run. It reports the keys that this run or another client has written as changed.
func (p *undoPlan) loadSteps(ctx context.Context, reportKey func(undoAction, []byte)) error {
	err := p.updateHistory(ctx)
	if p.hasHistoryGap = errors.Is(err, rpctypes.ErrCompacted); p.hasHistoryGap {
		p.history.stopWatch()
		p.history.checkpoint = nil
		p.history.watchedRevision, err = p.fetchRevision(ctx, p.store, p.prefix)
		p.history.startWatch(ctx, p.store, p.prefix)
	}
	if err != nil {
		return err
	}
	return p.visitSteps(ctx, func(step *mvccpb.KeyValue) {
		action := p.getStepAction(step)
		if reportKey(action, step.Key); action.isWrite() {
			p.stepCount++
		}
	})
}

func (p *undoPlan) visitSteps(ctx context.Context, visit func(step *mvccpb.KeyValue)) error {
	// An imported value can exceed the default of 4 MiB.
	decoder := protodelim.UnmarshalOptions{MaxSize: math.MaxInt32}
	_, err := p.file.Seek(0, io.SeekStart)
	for steps := bufio.NewReader(p.file); err == nil; {
		step := &mvccpb.KeyValue{}
		if err = cmp.Or(context.Cause(ctx), decoder.UnmarshalFrom(steps, step)); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			visit(step)
		}
	}
	return err
}

// buildSteps compares the prefix at two revisions, and reports each key that differs.
func (p *undoPlan) buildSteps(ctx context.Context, targetRevision, lastRevision int64, reportKey func(undoAction, []byte)) error {
	if err := p.updateHistory(ctx); err != nil {
		return err
	}
	// A dead letter can precede its item in key order. The undo of a plain deletion needs no second scan.
	findOutcomeRevisions := sync.OnceValues(func() (map[int64]bool, error) {
		return p.findOutcomeRevisions(ctx, targetRevision, lastRevision)
	})
	fetchItemDeletions := sync.OnceValues(func() (itemDeletions, error) {
		return p.fetchItemDeletions(ctx, targetRevision, lastRevision)
	})
	isOutcome := func(created *mvccpb.KeyValue) (bool, error) {
		outcomeRevisions, err := findOutcomeRevisions()
		if err != nil || outcomeRevisions[created.CreateRevision] {
			return true, err
		}
		deletions, err := fetchItemDeletions()
		if err != nil {
			return false, err
		}
		return p.isDeadLetterOfUnseenItem(ctx, created, deletions, targetRevision)
	}
	// Flush returns the error of any earlier write.
	steps := bufio.NewWriter(p.file)
	err := p.compareRevisions(ctx, targetRevision, lastRevision, func(before, after *mvccpb.KeyValue) error {
		step, action, err := p.buildStep(ctx, before, after)
		if step == nil {
			return err
		}
		if action.isWrite() && after.GetCreateRevision() > targetRevision {
			if isKept, err := isOutcome(after); err != nil {
				return err
			} else if isKept {
				action = actionKeepOutcome
			}
		}
		reportKey(action, step.Key)
		if action.isWrite() || action.isOmission() {
			_, _ = protodelim.MarshalTo(steps, step)
		}
		if action.isWrite() {
			p.stepCount++
		}
		return nil
	})
	return cmp.Or(err, steps.Flush())
}

// buildStep returns the step that leads from after back to before, or nil if they are equal. One of them may be nil.
func (p *undoPlan) buildStep(ctx context.Context, before, after *mvccpb.KeyValue) (*mvccpb.KeyValue, undoAction, error) {
	stepLease, err := p.chooseStepLease(ctx, before, after)
	if err != nil {
		return nil, "", err
	}
	if before != nil && after != nil && before.Lease == after.Lease && stepLease == 0 && bytes.Equal(before.Value, after.Value) {
		return nil, "", nil
	}
	key := cmp.Or(before, after).Key
	step := &mvccpb.KeyValue{Key: key, Value: before.GetValue(), Version: before.GetVersion(), ModRevision: after.GetModRevision()}
	step.CreateRevision = int64(len(after.GetValue()))
	step.Lease = stepLease
	if stepLease == omissionStepLease || stepLease == ambiguityStepLease {
		step.Value = nil
	}
	if before.GetLease() != 0 || after.GetLease() != 0 || p.history.hadLease(key) {
		return step, actionKeepLeased, nil
	}
	return step, p.getStepAction(step), nil
}

// compareRevisions visits each key of the prefix with its versions at two revisions, of which an absent one is nil.
func (p *undoPlan) compareRevisions(ctx context.Context, targetRevision, lastRevision int64, visit func(before, after *mvccpb.KeyValue) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	reader := clientv3.NewKVFromKVClient(itemMarkReader{pb.NewKVClient(p.store.GetConnection())}, nil)
	pullKeys := func(revision int64) (next func() (*mvccpb.KeyValue, bool), stop func()) {
		return iter.Pull(func(yield func(*mvccpb.KeyValue) bool) {
			isPulling := true
			query := rangeQuery{key: p.prefix, isPrefix: true, revision: revision}
			if _, err := p.scanRange(ctx, reader, query, func(keyValue *mvccpb.KeyValue) { isPulling = isPulling && yield(keyValue) }); err != nil {
				cancel(err)
			}
		})
	}
	nextBefore, stopBefore := pullKeys(targetRevision)
	defer stopBefore()
	nextAfter, stopAfter := pullKeys(lastRevision)
	defer stopAfter()
	defer cancel(nil)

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
		if err := visit(before, after); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// undoPass orders the steps. Deletions have their own transactions, because past --quota a replica refuses any that has a put.
type undoPass int

const (
	passDeletions undoPass = iota
	passShrinkingPuts
	passOtherPuts
	passSubmissions
	undoPassCount
)

func getStepPass(step *mvccpb.KeyValue) undoPass {
	switch {
	case isSubmissionStep(step):
		return passSubmissions
	case step.Version == 0:
		return passDeletions
	case int64(len(step.Value)) < step.CreateRevision:
		return passShrinkingPuts
	}
	return passOtherPuts
}

func (p *undoPlan) getStepAction(step *mvccpb.KeyValue) undoAction {
	switch {
	case p.history.getChangeRevision(step.Key) != 0:
		return actionKeepChanged
	case isSubmissionStep(step):
		return actionSubmit
	case step.Lease == omissionStepLease:
		return actionOmitItem
	case step.Lease == ambiguityStepLease:
		return actionOmitAmbiguous
	case step.Version == 0:
		return actionDelete
	case step.ModRevision == 0:
		return actionRestore
	default:
		return actionRevert
	}
}
