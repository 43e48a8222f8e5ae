package cli

import (
	"context"
	"crypto/sha256"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// findUncertainKeys returns the keys that a write with an unknown outcome may have restored after another client's delete:
// those that have the value to restore, and were created after their first change. A client may have written that value too,
// so they cannot be deleted.
func (w *undoWriter) findUncertainKeys(ctx context.Context) (keys []string, err error) {
	if !w.hasUnknownOutcome.Load() {
		return nil, nil
	}
	if err := w.updateHistory(ctx); err != nil {
		return nil, err
	}
	valueHashes := map[string][sha256.Size]byte{}
	_, err = w.scanRange(ctx, w.store, rangeQuery{key: w.prefix, isPrefix: true}, func(current *mvccpb.KeyValue) {
		if changeRevision := w.history.getChangeRevision(current.Key); changeRevision != 0 && changeRevision < current.CreateRevision {
			valueHashes[string(current.Key)] = sha256.Sum256(current.Value)
		}
	})
	if err != nil {
		return nil, err
	}
	err = w.visitSteps(ctx, func(step *mvccpb.KeyValue) {
		if hash, isRecreated := valueHashes[string(step.Key)]; isRecreated && step.ModRevision == 0 && step.Lease == 0 && hash == sha256.Sum256(step.Value) {
			keys = append(keys, quoteUnprintable(step.Key))
		}
	})
	return keys, err
}
