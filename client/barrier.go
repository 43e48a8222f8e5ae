package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"quorate/api/coordinationpb"
)

// Barrier opens once a number of distinct participants have arrived. Its users need read and write permission for
// the prefix NAME/, and deleting that prefix resets it.
type Barrier struct {
	client           *Client
	name             string
	participantCount int64
}

// Barrier makes no request. All participants of one generation must state the same count, or get ErrDefinitionMismatch.
func (c *Client) Barrier(name string, participantCount int64) Barrier {
	return Barrier{client: c, name: name, participantCount: participantCount}
}

// Wait records the arrival of participant, and returns once generation is open. Generations start at 0, open in order
// and stay open, so a participant can repeat the call, also after a restart. An arrival outlasts ctx and the process.
// If the barrier is reset before it opens, Wait arrives again, which fails in any generation but the first.
func (b Barrier) Wait(ctx context.Context, participant string, generation uint64) error {
	for {
		isOpen, err := b.arriveAndWatch(b.client.BindToCluster(ctx), participant, generation)
		if isOpen {
			return nil
		}
		err = convertFailure(err)
		if err != nil && !errors.Is(err, rpctypes.ErrCompacted) && !b.client.connection.canFollowCluster(ctx, err) {
			return fmt.Errorf("wait at barrier %q: %w", b.name, err)
		}
	}
}

// arriveAndWatch returns neither isOpen nor an error if a new arrival is needed.
func (b Barrier) arriveAndWatch(ctx context.Context, participant string, generation uint64) (isOpen bool, err error) {
	c := b.client
	id := generationID{cluster: c.connection.getBoundCluster(ctx), name: b.name, generation: generation}
	_, sinceRevision, err := c.readGeneration(ctx, id, 0)
	if err != nil {
		return false, err
	}
	arrivalRevision, isOpen, err := c.sendArrival(ctx, id, &coordinationpb.ArriveRequest{
		Name: []byte(b.name), Generation: generation, Participant: []byte(participant),
		ParticipantCount: b.participantCount, SinceRevision: sinceRevision,
	})
	if arrivalRevision == 0 {
		return isOpen, err
	}
	return c.waitForGenerationEnd(ctx, id, arrivalRevision)
}

// waitForGenerationEnd reports whether the first opening or reset after arrivalRevision is an opening.
func (c *Client) waitForGenerationEnd(
	ctx context.Context, id generationID, arrivalRevision int64,
) (isOpen bool, err error) {
	for {
		watch := c.joinGenerationWatch(id, arrivalRevision)
		select {
		case <-watch.ended:
		case <-ctx.Done():
		}
		c.leaveGenerationWatch(id, watch)
		if ctx.Err() != nil {
			return false, context.Cause(ctx)
		}
		// The watch of an earlier participant can end at an event, or a compaction, that precedes this arrival.
		isStale := watch.startRevision < arrivalRevision && watch.endRevision <= arrivalRevision
		if !isStale || watch.err != nil && !errors.Is(convertFailure(watch.err), rpctypes.ErrCompacted) {
			return watch.isOpen, watch.err
		}
	}
}

// sendArrival returns a revision at which the arrival was counted in a generation that was not open, or else 0.
func (c *Client) sendArrival(
	ctx context.Context, id generationID, request *coordinationpb.ArriveRequest,
) (arrivalRevision int64, isOpen bool, err error) {
	for isRepeated := false; ; isRepeated = true {
		var response *coordinationpb.ArriveResponse
		err := c.sendCall(ctx, false, func(ctx context.Context, stub coordinationpb.CoordinationClient) (err error) {
			response, err = stub.Arrive(ctx, request)
			return err
		})
		if response.GetIsOpen() {
			return 0, true, nil
		}
		isUnanswered := errors.Is(err, ErrOutcomeUnknown) && isTransient(err)
		isChanged := hasReason(err, coordinationpb.Failure_REASON_BARRIER_CHANGED)
		// An attempt can have opened the generation, and a reset can have followed.
		if isRepeated || isUnanswered || isChanged {
			hasOpened, err := c.findVersion(ctx, id.formatOpenKey(), request.SinceRevision, id.isOpenIn)
			if hasOpened || err != nil {
				return 0, hasOpened, err
			}
		}
		switch {
		case isChanged:
			return 0, false, nil
		case !isUnanswered:
			return response.GetHeader().GetRevision(), false, err
		case isRepeated:
			sleepUnlessDone(ctx, repeatDelay)
		}
	}
}

// readGeneration reports whether the generation is open at revision. For 0, that is the current one, which it returns.
func (c *Client) readGeneration(
	ctx context.Context, id generationID, revision int64,
) (isOpen bool, currentRevision int64, err error) {
	response, err := c.rawKV.Range(ctx, &etcdserverpb.RangeRequest{Key: id.formatOpenKey(), Revision: revision})
	return slices.ContainsFunc(response.GetKvs(), id.isOpenIn), response.GetHeader().GetRevision(), err
}

type generationID struct {
	cluster    *cluster
	name       string
	generation uint64
}

func (id generationID) formatOpenKey() []byte { return []byte(id.name + "/open") }

// isOpenIn takes the key NAME/open, which has no value after its deletion.
func (id generationID) isOpenIn(stored *mvccpb.KeyValue) bool {
	openCount, err := strconv.ParseUint(string(stored.Value), 10, 64)
	return err == nil && openCount > id.generation
}

// openKeyWatchDelay is the time after which a waiter also watches NAME/open.
const openKeyWatchDelay = time.Second

// generationWatch serves all participants of one client that wait for one generation.
type generationWatch struct {
	// The client's mutex guards waiterCount.
	waiterCount int
	cancel      context.CancelFunc
	// The watch reports the first opening or reset after startRevision.
	startRevision int64
	// ended is closed after the remaining fields are set. endRevision is that of the opening or reset.
	ended       chan struct{}
	endRevision int64
	isOpen      bool
	err         error
}

// joinGenerationWatch takes a revision at which the generation was not open.
func (c *Client) joinGenerationWatch(id generationID, revision int64) *generationWatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	watch := c.generationWatches[id]
	if watch == nil || watch.startRevision > revision {
		watch = &generationWatch{startRevision: revision, ended: make(chan struct{})}
		var ctx context.Context
		ctx, watch.cancel = context.WithCancel(id.cluster.ctx)
		c.generationWatches[id] = watch
		go c.runGenerationWatch(metadata.AppendToOutgoingContext(ctx, lowLatencyMetadataKey, "true"), id, watch)
	}
	watch.waiterCount++
	return watch
}

func (c *Client) leaveGenerationWatch(id generationID, watch *generationWatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	watch.waiterCount--
	if watch.waiterCount == 0 {
		c.endGenerationWatchLocked(id, watch)
	}
}

func (c *Client) endGenerationWatchLocked(id generationID, watch *generationWatch) {
	watch.cancel()
	if c.generationWatches[id] == watch {
		delete(c.generationWatches, id)
	}
}

// runGenerationWatch waits for the deletion of the generation's count of arrivals. Unlike NAME/open, that key exists
// in the first generation too, and both an opening and a reset delete it.
// A put of NAME/open opens the generation without that deletion, so a second watch ends the first.
func (c *Client) runGenerationWatch(ctx context.Context, id generationID, watch *generationWatch) {
	deletionCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var openRevision atomic.Int64
	opening := &watcher{key: id.formatOpenKey(), revision: watch.startRevision}
	opening.handleEvents = func(events []*mvccpb.Event) (isDone bool) {
		index := slices.IndexFunc(events, func(event *mvccpb.Event) bool { return id.isOpenIn(event.Kv) })
		if index >= 0 {
			openRevision.Store(events[index].Kv.ModRevision)
			cancel()
		}
		return index >= 0
	}
	// Most waits end before the delay. The other watch reports the errors, and suffices at a server's limit of watches.
	defer time.AfterFunc(openKeyWatchDelay, func() { _ = c.connection.runWatcher(deletionCtx, opening) }).Stop()
	w := &watcher{
		key: fmt.Appendf(nil, "%s/arrived/%d/", id.name, id.generation), revision: watch.startRevision,
		filters: []etcdserverpb.WatchCreateRequest_FilterType{etcdserverpb.WatchCreateRequest_NOPUT},
	}
	w.handleEvents = func(deletions []*mvccpb.Event) (isDone bool) {
		if len(deletions) > 0 {
			watch.endRevision = deletions[0].Kv.ModRevision
		}
		return len(deletions) > 0
	}
	watch.err = c.connection.runWatcher(deletionCtx, w)
	if revision := openRevision.Load(); revision != 0 {
		watch.endRevision = revision
		watch.isOpen = true
		watch.err = nil
	} else if watch.err == nil {
		watch.isOpen, _, watch.err = c.readGeneration(ctx, id, watch.endRevision)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endGenerationWatchLocked(id, watch)
	close(watch.ended)
}
