package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/service/lock/layout"
)

// maxRevisionAge is how long the revision of one submission's response serves as the SinceRevision of later ones.
const maxRevisionAge = time.Second

// ErrNoJob means that a queue has no item that can be claimed at once.
var ErrNoJob = errors.New("the queue has no unclaimed item")

// Queue is a work queue. Each item is claimed by one worker at a time, until one completes it.
// Its users need read and write permission for the prefix NAME/.
type Queue struct {
	// An item that Submit adds moves to the key DeadLetterPrefix + ID when its MaxAttempts-th claim ends without a
	// completion. The defaults are NAME/dead/ and 10.
	DeadLetterPrefix string
	MaxAttempts      int32
	// Fences apply to each submission, as the locks of SubmitFenced do. They are for locks that another process holds.
	Fences []Fence

	client *Client
	name   string
}

// Queue makes no request.
func (c *Client) Queue(name string) *Queue { return &Queue{client: c, name: name} }

// Item is an element of a Queue.
type Item struct {
	// ID is unique among the items in the queue. Submit chooses a random one if it is empty.
	ID    string
	Value string
	// Priority puts an item before those with a lower one. Equal ones are claimed in order of arrival.
	Priority int32
}

// Submission is the result of Submit for one item.
type Submission struct {
	ID string
	// IsDuplicate means that the queue already had an item with the caller's ID, which is unchanged.
	// If a response was lost, that item can be the one that this call has added.
	IsDuplicate bool
}

// Submit adds up to 128 items in one commit. It repeats a request whose response is lost, and adds no item twice, even
// if that has been completed meanwhile. ErrOutcomeUnknown means that it had to give up, as at the end of ctx.
func (q *Queue) Submit(ctx context.Context, items ...Item) ([]Submission, error) {
	return q.SubmitFenced(ctx, nil, items...)
}

// SubmitFenced is Submit that adds the items only while all of locks are held, and otherwise returns ErrFenceFailed.
// With it, a deposed scheduler submits nothing.
func (q *Queue) SubmitFenced(ctx context.Context, locks []*Lock, items ...Item) ([]Submission, error) {
	request := &coordinationpb.SubmitRequest{
		Name: []byte(q.name), MaxAttempts: q.MaxAttempts, DeadLetterPrefix: []byte(q.DeadLetterPrefix),
	}
	submissions := make([]Submission, len(items))
	for index, item := range items {
		if item.ID == "" {
			item.ID = layout.GenerateItemID()
		}
		submissions[index].ID = item.ID
		encoded := &coordinationpb.Item{Id: []byte(item.ID), Value: []byte(item.Value), Priority: item.Priority}
		request.Items = append(request.Items, encoded)
	}
	// An old revision would make an ID that has been completed since then a duplicate.
	needsCurrentRevision := slices.ContainsFunc(items, func(item Item) bool { return item.ID != "" })
	for {
		response, err := q.sendSubmission(ctx, request, locks, needsCurrentRevision)
		if err == nil {
			for _, index := range response.DuplicateIndexes {
				submissions[index].IsDuplicate = items[index].ID != ""
			}
			return submissions, nil
		}
		isRevisionInvalid := hasStatus(err, rpctypes.ErrGRPCCompacted) || q.client.connection.canFollowCluster(ctx, err)
		if !isRevisionInvalid || errors.Is(err, ErrOutcomeUnknown) {
			return nil, fmt.Errorf("submit to queue %q: %w", q.name, convertFailure(err))
		}
		needsCurrentRevision = true
	}
}

func (q *Queue) sendSubmission(
	ctx context.Context, request *coordinationpb.SubmitRequest, locks []*Lock, needsCurrentRevision bool,
) (response *coordinationpb.SubmitResponse, err error) {
	c := q.client
	ctx = c.BindToCluster(ctx)
	revision := c.connection.getBoundCluster(ctx).highestRevision.Load()
	// The refusal of a compacted revision would leave an unanswered attempt in doubt.
	startTime := readClock()
	if needsCurrentRevision || revision == 0 || startTime > time.Duration(c.revisionExpiryTime.Load()) {
		read, err := c.rawKV.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(q.name + "/"), CountOnly: true})
		if err != nil {
			return nil, err
		}
		revision = read.Header.Revision
	}
	request.SinceRevision = revision
	err = c.sendFencedCall(ctx, locks, q.Fences, func(fences []*coordinationpb.Fence) error {
		request.Fences = fences
		return c.sendIdempotentCommand(ctx, func(ctx context.Context, stub coordinationpb.CoordinationClient) (err error) {
			response, err = stub.Submit(ctx, request)
			return err
		})
	})
	if err == nil {
		c.revisionExpiryTime.Store(int64(startTime + maxRevisionAge))
	}
	return response, err
}

// Claim waits for an item, behind the earlier workers. ctx limits only the wait. The caller must complete or release
// the job.
func (q *Queue) Claim(ctx context.Context) (*Job, error) {
	return q.claimJob(ctx, q.buildClaim(true), nil)
}

// TryClaim returns ErrNoJob instead of waiting.
func (q *Queue) TryClaim(ctx context.Context) (*Job, error) {
	job, err := q.claimJob(ctx, q.buildClaim(false), nil)
	if errors.Is(err, ErrLocked) {
		return nil, ErrNoJob
	}
	return job, err
}

func (q *Queue) buildClaim(shouldWait bool) acquisition {
	send := func(
		ctx context.Context, stub coordinationpb.CoordinationClient, leaseID int64, epoch uint64,
	) (enrollment, error) {
		response, err := stub.Claim(ctx, &coordinationpb.ClaimRequest{
			Name: []byte(q.name), Lease: leaseID, Epoch: epoch, Value: []byte(q.client.owner),
			OnlyIfFree: !shouldWait, ChecksLossRevision: true,
		})
		return newWorkerEnrollment(response), err
	}
	return acquisition{names: []string{q.name}, form: formWorker, shouldWait: shouldWait, send: send}
}

// claimJob takes the arguments of acquireLock.
func (q *Queue) claimJob(ctx context.Context, request acquisition, queued *Lock) (*Job, error) {
	claim, err := q.client.acquireLock(ctx, request, queued)
	if err != nil {
		return nil, err
	}
	return newJob(claim), nil
}

// workerResponse is the response to Claim or Complete.
type workerResponse interface {
	GetHeader() *coordinationpb.ResponseHeader
	GetContender() *coordinationpb.Contender
	GetJob() *coordinationpb.Job
}

func newWorkerEnrollment(response workerResponse) enrollment {
	return enrollment{
		revision: response.GetHeader().GetRevision(), contender: response.GetContender(),
		grant: grantDetails{job: response.GetJob()},
	}
}
