package fleet

import (
	"context"
	"slices"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// finalState is the result of reading every watched key after the load has ended.
type finalState struct {
	versions [configClassCount][]uint32
	// lockTokens holds each lock's holder at lockRevision, or 0.
	lockTokens   []int64
	lockRevision int64
}

// checkFinalState checks that no acknowledged change of a watched key was lost, and that every watcher received all of them.
func (f *fleet) checkFinalState(ctx context.Context) error {
	state := finalState{lockTokens: make([]int64, len(f.locks))}
	for class, keys := range f.configs {
		state.versions[class] = make([]uint32, keys.Count)
		err := f.run.ReadKeys(ctx, keys, func(index int, keyValue *codec.KeyValue) { state.versions[class][index] = uint32(keyValue.Version) })
		if err != nil {
			return err
		}
	}
	if err := f.readFinalLocks(ctx, &state); err != nil {
		return err
	}

	// A watcher leaves this list once it is complete, because other processes may still be writing.
	incomplete := make([][]*watcher, len(f.shards))
	f.visitShards(func(shard *fleetShard) {
		for _, worker := range shard.workers {
			incomplete[shard.Index] = append(incomplete[shard.Index], worker.watcher)
		}
	})
	f.run.WaitUntilZero(ctx, f.run.Options.DrainTimeout, func(shard *driver.Shard) int {
		incomplete[shard.Index] = slices.DeleteFunc(incomplete[shard.Index], func(w *watcher) bool { return w.findIncompleteWatch(&state) < 0 })
		return len(incomplete[shard.Index])
	})
	f.visitShards(func(shard *fleetShard) {
		for _, w := range incomplete[shard.Index] {
			if watchIndex := w.findIncompleteWatch(&state); watchIndex >= 0 {
				shard.ReportViolation(report.WatchIncomplete, "watch of %q at revision %d lacks changes up to revision %d",
					w.getRange(watchIndex).Key, w.progress.cursors[watchIndex].revision, w.getKnownRevision(watchIndex))
			}
		}
	})
	return nil
}

func (f *fleet) readFinalLocks(ctx context.Context, state *finalState) error {
	minRevision := f.run.ObservedRevision.Load()
	response, err := f.run.Control.ReadRange(ctx, codec.NewPrefixRange(f.lockKeys.Prefix))
	if err != nil {
		return err
	}
	state.lockRevision = response.Revision
	shard := f.run.Shards[0]
	shard.RunFunction(func() {
		shard.CheckReadRevision(response.Revision, minRevision)
		for _, keyValue := range response.KeyValues {
			if index, isValid := codec.ParseKey(keyValue.Key, f.lockKeys.Prefix); isValid && index < len(f.locks) {
				f.lockKeys.CheckKeyValue(shard, index, &keyValue, response.Revision, 0)
				state.lockTokens[index] = keyValue.CreateRevision
			}
		}
	})
	return nil
}

// findIncompleteWatch returns the index of a watch that has not delivered everything in state, or -1.
func (w *watcher) findIncompleteWatch(state *finalState) int {
	if w.stream == nil {
		return -1
	}
	for class, versions := range state.versions {
		cursor := &w.progress.cursors[class]
		for offset, version := range cursor.versions {
			if version < versions[cursor.firstIndex+offset] {
				return class
			}
		}
	}
	cursor := &w.progress.cursors[lockWatch]
	hasWrongHolder := cursor.revision <= state.lockRevision &&
		w.progress.lockToken != state.lockTokens[cursor.firstIndex]
	if hasWrongHolder || cursor.revision < w.getKnownRevision(lockWatch) {
		return lockWatch
	}
	return -1
}
