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
		err := f.readAllKeys(ctx, keys, func(shard *fleetShard, response *codec.Response) {
			if keys.checkConsecutiveKeys(shard.Shard, response.KeyValues, 0, keys.Count, response.Revision, 0) {
				for index := range response.KeyValues {
					state.versions[class][index] = uint32(response.KeyValues[index].Version)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	err := f.readAllKeys(ctx, f.lockKeys, func(shard *fleetShard, response *codec.Response) {
		state.lockRevision = response.Revision
		for _, keyValue := range response.KeyValues {
			if index, isValid := codec.ParseKey(keyValue.Key, f.lockKeys.Prefix); isValid && index < len(f.locks) {
				f.lockKeys.checkKeyValue(shard.Shard, index, &keyValue, response.Revision, 0)
				state.lockTokens[index] = keyValue.CreateRevision
			}
		}
	})
	if err != nil {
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
					w.getRange(watchIndex).Key, w.cursors[watchIndex].revision, w.getKnownRevision(watchIndex))
			}
		}
	})
	return nil
}

func (f *fleet) readAllKeys(ctx context.Context, keys *keySet, check func(*fleetShard, *codec.Response)) error {
	minRevision := f.run.ObservedRevision.Load()
	response, err := f.run.Control.ReadRange(ctx, codec.Range{Key: keys.appendKey(nil, 0), End: keys.appendKey(nil, keys.Count)})
	if err != nil {
		return err
	}
	shard := f.shards[0]
	shard.Execute(func() {
		shard.CheckReadRevision(response.Revision, minRevision)
		check(shard, response)
	})
	return nil
}

// findIncompleteWatch returns the index of a watch that has not delivered everything in state, or -1.
func (w *watcher) findIncompleteWatch(state *finalState) int {
	if w.stream == nil {
		return -1
	}
	for class, versions := range state.versions {
		cursor := &w.cursors[class]
		for offset, version := range cursor.versions {
			if version < versions[cursor.firstIndex+offset] {
				return class
			}
		}
	}
	cursor := &w.cursors[lockWatch]
	hasWrongHolder := cursor.revision <= state.lockRevision && w.lockToken != state.lockTokens[cursor.firstIndex]
	if hasWrongHolder || cursor.revision < w.getKnownRevision(lockWatch) {
		return lockWatch
	}
	return -1
}
