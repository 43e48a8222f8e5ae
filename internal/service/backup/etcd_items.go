package backup

import (
	"cmp"
	"encoding/json"
	"fmt"

	"go.etcd.io/bbolt"

	"quorate/internal/kv"
	"quorate/internal/state/fsm"
	"quorate/internal/state/workqueue"
)

// itemBucketName is the bucket of an export that describes the items of work queues, which are plain keys in etcd.
// etcd ignores it, but copies it in its snapshots and defragmentations, so an import can put the items in their queues again.
const itemBucketName = "quorateItems"

// exportedItem is a value of that bucket, in JSON. Its key is that of the item's version in the bucket "key".
type exportedItem struct {
	Key              []byte `json:"key"`
	CreateRevision   int64  `json:"create_revision"`
	ModRevision      int64  `json:"mod_revision"`
	Priority         int32  `json:"priority"`
	Index            uint8  `json:"index"`
	AttemptCount     int32  `json:"attempt_count"`
	MaxAttempts      int32  `json:"max_attempts"`
	User             []byte `json:"user,omitempty"`
	DeadLetterPrefix []byte `json:"dead_letter_prefix,omitempty"`
}

// putItem does nothing unless stored is an item.
func (w *bucketWriter) putItem(machine *fsm.Machine, revisionKey []byte, stored *kv.KeyValue) {
	item := machine.FindItem(stored)
	if item == nil {
		return
	}
	value, err := json.Marshal(exportedItem{
		Key:              stored.Key,
		CreateRevision:   stored.CreateRevision,
		ModRevision:      stored.ModRevision,
		Priority:         item.Priority,
		Index:            item.Index,
		AttemptCount:     item.AttemptCount,
		MaxAttempts:      item.Policy.MaxAttempts,
		User:             []byte(item.Policy.User),
		DeadLetterPrefix: []byte(item.Policy.DeadLetterPrefix),
	})
	w.err = cmp.Or(w.err, err)
	w.putValue(itemBucketName, revisionKey, value)
}

// importItems follows the import of the keys. It returns each claimed item, because etcd has no workers.
func importItems(transaction *bbolt.Tx, machine *fsm.Machine) error {
	bucket := transaction.Bucket([]byte(itemBucketName))
	if bucket == nil {
		return nil
	}
	return bucket.ForEach(func(revisionKey, value []byte) error {
		var item exportedItem
		if err := json.Unmarshal(value, &item); err != nil {
			return fmt.Errorf("key %x of bucket %q: %w", revisionKey, itemBucketName, err)
		}
		entry := workqueue.Entry{
			Position:     workqueue.Position{Revision: item.CreateRevision, Priority: item.Priority, Index: item.Index},
			ItemKey:      string(item.Key),
			AttemptCount: item.AttemptCount,
			Policy: &workqueue.Policy{
				User: string(item.User), DeadLetterPrefix: string(item.DeadLetterPrefix), MaxAttempts: item.MaxAttempts,
			},
		}
		machine.ImportItem(entry.NewReturn(false), item.ModRevision)
		return nil
	})
}
