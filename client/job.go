package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
)

// ErrFenceFailed means that a lock of SubmitFenced or CompleteFenced is no longer held. Nothing was written, and a job
// is still claimed.
var ErrFenceFailed = errors.New("a lock that fences the call is no longer held")

var errAlreadyCompleted = errors.New("the job is already completed")

// Job is a claimed item. The claim is a Lock: work under its Context, and use Commit for checkpoints. Its Token grows
// from each claim of the item to the next. If the claim ends without Complete, the item returns to the queue.
type Job struct {
	*Lock
	Item
	// Attempt is 1 for the item's first claim.
	Attempt int32

	// workerCtx is that of the Work call that runs the job, or nil. Until it ends, a completion also claims the next
	// job.
	workerCtx context.Context
	// isCompletionRequested keeps Work from completing a job without the operations that its handler could not apply.
	isCompletionRequested atomic.Bool
	// rejection is nil, or is the error of the last completion, for which IsWorkerRejection is true.
	rejection atomic.Pointer[error]
	// The lock's transferMutex guards the remaining fields. nextClaim is nil, or is the contender that a completion has
	// created.
	nextClaim   *Lock
	isCompleted bool
	// lastRequest is the last completion that was sent. unansweredErr is its error until its outcome is resolved.
	lastRequest   *coordinationpb.CompleteRequest
	unansweredErr error
}

func newJob(claim *Lock) *Job {
	item := claim.grant.job.GetItem()
	return &Job{
		Lock:    claim,
		Item:    Item{ID: string(item.GetId()), Value: string(item.GetValue()), Priority: item.GetPriority()},
		Attempt: claim.grant.job.GetAttempt(),
	}
}

// Release returns the item to the queue, which counts as an attempt. It does nothing after Complete, so it can be
// deferred.
func (j *Job) Release() error { return j.Unlock() }

// ReleaseUnused is Release that does not count as an attempt, for a job that has failed through no fault of its item.
// The keys of GetLease then end one commit after the claim.
func (j *Job) ReleaseUnused() error {
	j.isUnused.Store(true)
	return j.Unlock()
}

// Complete deletes the item and applies operations, which are puts and deletions, in one revision: exactly once for
// each item. It then ends the job's context. After ErrLockLost, the claim had ended and nothing was written.
// It resolves a lost response by itself. After ErrOutcomeUnknown, either all of it has happened, or the item runs
// again. A further call resolves that, and fails if the earlier one has completed the job with other operations.
func (j *Job) Complete(ctx context.Context, operations ...clientv3.Op) error {
	return j.CompleteFenced(ctx, nil, operations...)
}

// CompleteFenced is Complete that applies only while all of locks are held too, and otherwise returns ErrFenceFailed.
func (j *Job) CompleteFenced(ctx context.Context, locks []*Lock, operations ...clientv3.Op) error {
	j.isCompletionRequested.Store(true)
	j.rejection.Store(nil)
	converted, err := convertOperations(operations)
	if err != nil {
		return err
	}
	if j.workerCtx != nil {
		var cancel context.CancelFunc
		ctx, cancel = delayCancellation(ctx, shutdownTimeout, j.isShutdown)
		defer cancel()
	}
	ctx = j.sharedSession.cluster.bindContext(ctx)
	err = j.client.sendFencedCall(ctx, locks, nil, func(fences []*coordinationpb.Fence) error {
		return j.runCompletion(ctx, &coordinationpb.CompleteRequest{
			Key: []byte(j.id.key), Token: j.id.token, ItemRevision: j.grant.job.GetItemRevision(),
			Operations: converted, Fences: fences,
		})
	})
	if err != nil {
		if IsWorkerRejection(err) {
			j.rejection.Store(&err)
		}
		return err
	}
	// This only frees the client's state, and a lease of the job's own, which otherwise expires.
	_ = j.Unlock()
	return nil
}

// runCompletion excludes the client's own Release and Transfer, which resolveCompletion could not tell from a
// completion.
func (j *Job) runCompletion(ctx context.Context, request *coordinationpb.CompleteRequest) error {
	j.transferMutex.Lock()
	defer j.transferMutex.Unlock()
	if j.isCompleted {
		return errAlreadyCompleted
	}
	request.ClaimNext = j.workerCtx != nil && j.workerCtx.Err() == nil
	if err := j.startCompletion(request); err != nil {
		return err
	}
	s := j.session.Load()
	// The new contender's state is known at a time after this renewal.
	renewalSendTime := s.renewalSendTime.Load()
	response, err := j.sendCompletion(ctx, s, request)
	if err != nil {
		return j.recordCompletionError(err)
	}
	j.recordCompletion(response, renewalSendTime)
	isEqual := func(first, second *coordinationpb.Operation) bool { return proto.Equal(first, second) }
	if j.lastRequest != request && !slices.EqualFunc(j.lastRequest.Operations, request.Operations, isEqual) {
		return fmt.Errorf("%w, with the operations of an earlier call", errAlreadyCompleted)
	}
	return nil
}

func (j *Job) startCompletion(request *coordinationpb.CompleteRequest) error {
	j.client.mutex.Lock()
	defer j.client.mutex.Unlock()
	isHeld := j.state == lockHeld && !j.isTransferred.Load()
	if !isHeld && j.unansweredErr != nil {
		return j.unansweredErr
	}
	if !isHeld {
		return context.Cause(j.ctx)
	}
	j.isCompleting = true
	request.ClaimNext = request.ClaimNext && j.ownSession == nil && j.sharedSession.state == leaseShared
	return nil
}

func (j *Job) recordCompletion(response *coordinationpb.CompleteResponse, renewalSendTime int64) {
	j.client.mutex.Lock()
	defer j.client.mutex.Unlock()
	j.isCompleting = false
	j.isCompleted = true
	j.isKeyGone = true
	j.cancel(ErrClosed)
	switch {
	case response.GetContender() == nil:
	case j.state != lockHeld || j.session.Load().ctx.Err() != nil:
		j.hasUnknownContender = true
	default:
		j.nextClaim = j.replaceClaimLocked(newWorkerEnrollment(response), renewalSendTime)
	}
}

// sendCompletion returns nil once lastRequest is applied, which can be that of an earlier call. It returns no response
// for a completion that it has proved without one.
func (j *Job) sendCompletion(
	ctx context.Context, s *Session, request *coordinationpb.CompleteRequest,
) (response *coordinationpb.CompleteResponse, err error) {
	request.Lease = s.leaseID
	call := &largeCall{}
	for delay := time.Duration(0); ; delay = repeatDelay {
		if unansweredErr := j.unansweredErr; unansweredErr != nil {
			isCompleted, err := j.resolveCompletion(ctx, s)
			if err != nil {
				return nil, newOutcomeError(cmp.Or(ctx.Err(), unansweredErr), err)
			}
			j.unansweredErr = nil
			if isCompleted {
				return nil, nil
			}
			if delay > 0 && !isTransient(unansweredErr) {
				return nil, unansweredErr
			}
			sleepUnlessDone(ctx, delay)
		}
		j.lastRequest = request
		err = s.sendInEpoch(ctx, call, func(
			ctx context.Context, stub coordinationpb.CoordinationClient, epoch uint64,
		) (err error) {
			request.Epoch = epoch
			response, err = stub.Complete(ctx, request)
			return err
		})
		if !errors.Is(err, ErrOutcomeUnknown) {
			return response, err
		}
		j.unansweredErr = err
		j.client.mutex.Lock()
		j.hasUnknownContender = j.hasUnknownContender || request.ClaimNext
		j.client.mutex.Unlock()
	}
}

// resolveCompletion makes the unanswered completion final, and tells whether it was applied. It fails if the claim is
// gone, and anything else can have removed it from the lease.
func (j *Job) resolveCompletion(ctx context.Context, s *Session) (isCompleted bool, err error) {
	if err := s.raiseEpoch(ctx); err != nil {
		return false, err
	}
	worker, revision, err := s.findContender(ctx, j.id.key)
	switch {
	case err != nil || worker.GetToken() == j.id.token:
		return false, err
	case worker != nil && j.lastRequest.ClaimNext:
		// A worker that was lost is not created again.
	case j.ownSession != nil && j.ownSession != s:
		return false, errors.New("the claim has ended, by its completion or by an unanswered move to another lease")
	default:
		if err := j.checkLossRevision(ctx, s); err != nil {
			return false, err
		}
	}
	proof := completionProof{kv: j.client.rawKV, request: j.lastRequest, itemKey: []byte(j.Name + "/items/" + j.ID)}
	return proof.isApplied(ctx, revision)
}

// checkLossRevision returns nil if the lease of s has lost no contender since the claim was last seen intact.
func (j *Job) checkLossRevision(ctx context.Context, s *Session) error {
	var renewal *coordinationpb.RenewResponse
	err := j.client.sendCall(ctx, true, func(ctx context.Context, stub coordinationpb.CoordinationClient) (err error) {
		renewal, err = stub.Renew(ctx, &coordinationpb.RenewRequest{Lease: s.leaseID})
		return err
	})
	if err != nil {
		return err
	}
	j.client.mutex.Lock()
	defer j.client.mutex.Unlock()
	if renewal.TtlSeconds <= 0 || renewal.LossRevision == 0 || renewal.LossRevision > j.verifiedRevision {
		return errors.New("the claim has ended, by its completion or by its loss")
	}
	return nil
}

// recordCompletionError returns err as callers match it.
func (j *Job) recordCompletionError(err error) error {
	isLost := !errors.Is(err, ErrOutcomeUnknown) && isContenderLost(err)
	err = convertFailure(err)
	j.client.mutex.Lock()
	defer j.client.mutex.Unlock()
	j.isCompleting = false
	j.applyDeferredEventLocked()
	j.client.watcher.resumeWatchLocked(j.Lock)
	if isLost {
		return j.recordLossLocked(lossError("the claim was broken or has ended, or its item was changed"))
	}
	return err
}

// replaceClaimLocked returns the contender that the completion of l has created with the same key. It takes over the
// lease and the watch of l, which is thereby released.
func (l *Lock) replaceClaimLocked(response enrollment, renewalSendTime int64) *Lock {
	c := l.client
	next := c.allocateLock(l.names, l.form)
	next.slot = l.slot
	next.isRunByWork = l.isRunByWork
	next.isLoginSkipped = l.isLoginSkipped
	next.attachLocked(l.sharedSession, l.Keys)
	next.confirmedTime.Store(renewalSendTime)
	next.recordEnrollmentLocked(response)
	if watch := c.watcher.watches[l.watchID]; watch != nil {
		watch.lock = next
		next.watchID = l.watchID
		next.deferredEvent = l.deferredEvent
		next.applyDeferredEventLocked()
	} else {
		next.scheduleWatchLocked()
	}
	if l.watchTimer != nil {
		l.watchTimer.Stop()
	}
	l.detachLocked()
	l.state = lockReleasing
	close(l.released)
	return next
}

// transactionRecorder receives the encoding of operations, some of whose fields clientv3.Op does not export.
type transactionRecorder struct {
	etcdserverpb.KVClient
	operations []*etcdserverpb.RequestOp
}

func (r *transactionRecorder) Txn(
	_ context.Context, request *etcdserverpb.TxnRequest, _ ...grpc.CallOption,
) (*etcdserverpb.TxnResponse, error) {
	r.operations = request.Success
	return &etcdserverpb.TxnResponse{}, nil
}

func convertOperations(operations []clientv3.Op) (converted []*coordinationpb.Operation, err error) {
	recorder := &transactionRecorder{}
	transaction := clientv3.NewKVFromKVClient(recorder, nil).Txn(context.Background())
	if _, err := transaction.Then(operations...).Commit(); err != nil {
		return nil, err
	}
	for index, operation := range recorder.operations {
		result := &coordinationpb.Operation{}
		switch put, deletion := operation.GetRequestPut(), operation.GetRequestDeleteRange(); {
		case put != nil && !put.PrevKv && !put.IgnoreValue && !put.IgnoreLease:
			result.Request = &coordinationpb.Operation_RequestPut{
				RequestPut: &coordinationpb.Operation_Put{Key: put.Key, Value: put.Value, Lease: put.Lease},
			}
		case deletion != nil && !deletion.PrevKv:
			keyRange := &coordinationpb.Operation_DeleteRange{Key: deletion.Key, RangeEnd: deletion.RangeEnd}
			result.Request = &coordinationpb.Operation_RequestDeleteRange{RequestDeleteRange: keyRange}
		default:
			return nil, fmt.Errorf("operation %d of a completion is not supported, "+
				"expected a put with at most a lease, or a deletion of a key or range", index)
		}
		converted = append(converted, result)
	}
	return converted, nil
}
