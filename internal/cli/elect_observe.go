package cli

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/kv"
	"quorate/internal/service/lock/layout"
	"quorate/internal/wire"
)

// electionQueue follows the candidates of an election.
type electionQueue struct {
	name layout.Name
	// candidates is indexed by key.
	candidates map[string]*candidate
}

type candidate struct {
	keyValue *mvccpb.KeyValue
	// isWaiting means that the candidate does not lead even if it is the oldest.
	isWaiting bool
}

// readQueue returns the candidates of the election name, and the revision after which their changes must be applied.
func (o *holderOptions) readQueue(
	ctx context.Context, store *client.Client, name layout.Name,
) (electionQueue, int64, error) {
	ctx, cancel := o.newRequestContext(ctx)
	defer cancel()
	queue := electionQueue{name: name, candidates: map[string]*candidate{}}
	// The pages of ListContenders have different revisions, and so omit a candidate that leads and resigns between them.
	request := name.NewContenderRequest(wire.SelectContenders)
	response, err := etcdserverpb.NewKVClient(store.GetConnection()).Range(ctx, request)
	if err != nil {
		return queue, 0, err
	}
	for _, keyValue := range response.Kvs {
		if name.IsContender(keyValue) {
			// A key that a client has put itself has no state, and no event announces its grant.
			isWaiting := layout.GetState(keyValue) == kv.ContenderWaiting
			queue.candidates[string(keyValue.Key)] = &candidate{keyValue: keyValue, isWaiting: isWaiting}
		}
	}
	return queue, response.Header.Revision, queue.readWaitMarkers(ctx, store, response.Header.Revision)
}

// readWaitMarkers finds the waiting candidates of release 0.4's packages.
func (q electionQueue) readWaitMarkers(ctx context.Context, store *client.Client, revision int64) error {
	request := q.name.NewRangeRequest()
	request.Revision = revision
	request.KeysOnly = true
	response, err := etcdserverpb.NewKVClient(store.GetConnection()).Range(ctx, request)
	for _, keyValue := range response.GetKvs() {
		q.applyWaitMarker(keyValue)
	}
	return err
}

// applyWaitMarker ignores other keys. A marker is created with its candidate, and is deleted at the grant.
func (q electionQueue) applyWaitMarker(keyValue *mvccpb.KeyValue) {
	key, isMarker := strings.CutSuffix(string(keyValue.Key), layout.WaitMarkerSuffix)
	if marked := q.candidates[key]; isMarker && marked != nil {
		marked.isWaiting = keyValue.CreateRevision == marked.keyValue.CreateRevision
	}
}

func (q electionQueue) applyEvent(keyValue *mvccpb.KeyValue) {
	key := string(keyValue.Key)
	previous := q.candidates[key]
	switch state := wire.FindEventState(keyValue.ProtoReflect().GetUnknown()); {
	case !q.name.IsContenderAfter(keyValue, previous != nil):
		delete(q.candidates, key)
		q.applyWaitMarker(keyValue)
	case previous == nil || state == coordinationpb.ContenderState_CONTENDER_STATE_WAITING:
		q.candidates[key] = &candidate{keyValue, state == coordinationpb.ContenderState_CONTENDER_STATE_WAITING}
	case state == coordinationpb.ContenderState_CONTENDER_STATE_UNSPECIFIED:
		previous.keyValue = keyValue
	case state == coordinationpb.ContenderState_CONTENDER_STATE_GRANTED,
		!bytes.Equal(keyValue.Value, previous.keyValue.Value):
		q.candidates[key] = &candidate{keyValue: keyValue}
	}
}

// findLeader returns the oldest candidate unless that still waits, or nil.
func (q electionQueue) findLeader() *mvccpb.KeyValue {
	if len(q.candidates) == 0 {
		return nil
	}
	oldest := slices.MinFunc(slices.Collect(maps.Values(q.candidates)), func(left, right *candidate) int {
		return layout.CompareContenders(left.keyValue, right.keyValue)
	})
	if oldest.isWaiting {
		return nil
	}
	return oldest.keyValue
}

// observeLeaders follows the queue itself, because a call of Observe cannot resume after a failover.
func (o *holderOptions) observeLeaders(command *cobra.Command, store *client.Client, name layout.Name) error {
	queue, revision, err := o.readQueue(command.Context(), store, name)
	if err != nil {
		return err
	}
	var printed *mvccpb.KeyValue
	printChangedLeader := func() error {
		if leader := queue.findLeader(); leader != nil && leader != printed {
			printed = leader
			return o.printLeader(command.OutOrStdout(), leader)
		}
		return nil
	}
	if err := printChangedLeader(); err != nil {
		return err
	}
	query := rangeQuery{key: string(name) + "/", isPrefix: true, revision: revision}
	return followRange(command, store, query, func(events []*mvccpb.Event) (err error) {
		for index, event := range events {
			queue.applyEvent(event.Kv)
			if index+1 == len(events) || events[index+1].Kv.ModRevision != event.Kv.ModRevision {
				err = cmp.Or(err, printChangedLeader())
			}
		}
		return err
	})
}
