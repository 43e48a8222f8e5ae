package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"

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
func (b Barrier) Wait(ctx context.Context, participant string, generation uint64) error {
	for {
		isOpen, err := b.arriveAndWatch(b.client.BindToCluster(ctx), participant, generation)
		if isOpen {
			return nil
		}
		if err != nil && !errors.Is(err, rpctypes.ErrCompacted) && !canFollowCluster(ctx, err) {
			return fmt.Errorf("wait at barrier %q: %w", b.name, err)
		}
	}
}

// arriveAndWatch returns neither isOpen nor an error if the arrival must be repeated.
func (b Barrier) arriveAndWatch(ctx context.Context, participant string, generation uint64) (isOpen bool, err error) {
	c := b.client
	request := &coordinationpb.ArriveRequest{
		Name: []byte(b.name), Generation: generation, Participant: []byte(participant),
		ParticipantCount: b.participantCount,
	}
	var response *coordinationpb.ArriveResponse
	err = c.sendIdempotentCommand(ctx, func(ctx context.Context, stub coordinationpb.CoordinationClient) (err error) {
		response, err = stub.Arrive(ctx, request)
		return err
	})
	if err != nil || response.IsOpen {
		return err == nil, convertFailure(err)
	}
	id := generationID{cluster: getBoundCluster(ctx), name: b.name, generation: generation}
	arrivalRevision := response.Header.GetRevision()
	watch := c.joinGenerationWatch(id, arrivalRevision)
	defer c.leaveGenerationWatch(id, watch)
	select {
	case <-watch.ended:
		// An opening before the arrival has been reset since.
		return watch.openingRevision > arrivalRevision, watch.err
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

type generationID struct {
	cluster    *cluster
	name       string
	generation uint64
}

// generationWatch serves all participants of one client that wait for one generation.
type generationWatch struct {
	// The client's mutex guards waiterCount.
	waiterCount int
	cancel      context.CancelFunc
	// ended is closed after the remaining fields are set. openingRevision is 0 after an error or a reset.
	ended           chan struct{}
	openingRevision int64
	err             error
}

// joinGenerationWatch takes a revision at which the generation was not open.
func (c *Client) joinGenerationWatch(id generationID, revision int64) *generationWatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	watch := c.generationWatches[id]
	if watch == nil {
		watch = &generationWatch{ended: make(chan struct{})}
		var ctx context.Context
		ctx, watch.cancel = context.WithCancel(id.cluster.ctx)
		c.generationWatches[id] = watch
		go c.runGenerationWatch(metadata.AppendToOutgoingContext(ctx, lowLatencyMetadataKey, "true"), id, watch,
			revision)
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

func (c *Client) runGenerationWatch(ctx context.Context, id generationID, watch *generationWatch, revision int64) {
	w := &watcher{key: []byte(id.name + "/open"), revision: revision}
	w.handleEvents = func(events []*mvccpb.Event) (isDone bool) {
		for _, event := range events {
			// A deletion has no value.
			openCount, err := strconv.ParseUint(string(event.Kv.Value), 10, 64)
			if err != nil {
				return true
			}
			if openCount > id.generation {
				watch.openingRevision = event.Kv.ModRevision
				return true
			}
		}
		return false
	}
	watch.err = rpctypes.Error(c.connection.runWatcher(ctx, w))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endGenerationWatchLocked(id, watch)
	close(watch.ended)
}
