package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/state/workqueue"
)

// A dead letter is the only copy of its item. These functions find those whose item the plan does not see,
// because it is outside the prefix or was submitted in the undone revisions.

var (
	// defaultDeadLetterPattern has the groups NAME and ID of a key with the default prefix.
	defaultDeadLetterPattern = regexp.MustCompile(`(?s)^(.+?)/dead/(.+)$`)
	// repeatedIDSuffixPattern matches the suffix of a dead letter whose key existed.
	repeatedIDSuffixPattern = regexp.MustCompile(`\.\d+$`)
	errDeletionsComplete    = errors.New("the watch has passed the undone revisions")
)

// itemDeletions holds the queue names of the deleted keys in the form of an item, by revision and ID.
type itemDeletions map[int64]map[string][]string

// fetchItemDeletions covers all keys in the revisions after targetRevision. It is empty for a user who may not read them all.
func (p *undoPlan) fetchItemDeletions(ctx context.Context, targetRevision, lastRevision int64) (itemDeletions, error) {
	deletions := itemDeletions{}
	startKey, endKey := rangeQuery{isPrefix: true}.getBounds()
	err := p.store.Watch(ctx, startKey, endKey, targetRevision, func(events []*mvccpb.Event, revision int64) error {
		for _, event := range events {
			if name, id := workqueue.ParseItemKey(event.Kv.Key); name != nil && event.Type == mvccpb.DELETE {
				if deletions[event.Kv.ModRevision] == nil {
					deletions[event.Kv.ModRevision] = map[string][]string{}
				}
				namesByID := deletions[event.Kv.ModRevision]
				namesByID[string(id)] = append(namesByID[string(id)], string(name))
			}
		}
		if revision >= lastRevision {
			return errDeletionsComplete
		}
		return nil
	})
	if errors.Is(err, errDeletionsComplete) || errors.Is(err, rpctypes.ErrPermissionDenied) {
		return deletions, nil
	}
	return nil, fmt.Errorf("read the deletions of revisions %d to %d: %w", targetRevision+1, lastRevision, err)
}

// listItemKeys returns the keys of the items whose dead letter created can be.
func (d itemDeletions) listItemKeys(created *mvccpb.KeyValue) map[string]bool {
	itemKeys := map[string]bool{}
	namesByID := d[created.CreateRevision]
	for _, key := range [][]byte{created.Key, repeatedIDSuffixPattern.ReplaceAll(created.Key, nil)} {
		if match := defaultDeadLetterPattern.FindSubmatch(key); match != nil {
			itemKeys[string(workqueue.AppendItemKey(nil, match[1], match[2]))] = true
		}
		// A dead-letter prefix can end with any byte.
		for id := key; len(id) > 0 && namesByID != nil; id = id[1:] {
			for _, name := range namesByID[string(id)] {
				itemKeys[string(workqueue.AppendItemKey(nil, []byte(name), id))] = true
			}
		}
	}
	return itemKeys
}

// isDeadLetterOfUnseenItem reports whether created has taken over the value of an item that is absent from the prefix at targetRevision.
func (p *undoPlan) isDeadLetterOfUnseenItem(
	ctx context.Context, created *mvccpb.KeyValue, deletions itemDeletions, targetRevision int64,
) (bool, error) {
	ctx, cancel := p.newRequestContext(ctx)
	defer cancel()
	reader := clientv3.NewKVFromKVClient(itemMarkReader{pb.NewKVClient(p.store.GetConnection())}, nil)
	for itemKey := range deletions.listItemKeys(created) {
		response, err := reader.Get(ctx, itemKey, clientv3.WithRev(created.CreateRevision-1))
		if errors.Is(err, rpctypes.ErrPermissionDenied) {
			// The user may have only this prefix, in which the key may be data.
			continue
		} else if err != nil {
			return false, err
		}
		for _, item := range response.Kvs {
			if !bytes.Equal(item.Value, created.Value) || strings.HasPrefix(itemKey, p.prefix) && item.CreateRevision <= targetRevision {
				continue
			}
			if kind, err := p.classifyKey(ctx, item); err != nil || kind != kindData {
				return true, err
			}
		}
	}
	return false, nil
}
