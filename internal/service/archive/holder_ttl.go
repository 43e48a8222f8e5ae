package archive

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"
)

// HolderTTL describes the lock holders at the end of an archive, who may still run whichever state is restored.
type HolderTTL struct {
	// MaxTTL is fsm.Machine.FindMaxHolderTTL of the last state that can be read.
	MaxTTL time.Duration
	// Problem says why that state is not the end of the archive, or is nil.
	Problem error
}

// FindHolderTTL replays the log from the newest intact base, and frees that state. Its error is one of the store.
func (a *Archive) FindHolderTTL(ctx context.Context) (result HolderTTL, _ error) {
	defer runtime.GC()
	bases, err := a.ListBases(ctx)
	if err != nil {
		return result, err
	}
	for _, base := range slices.Backward(bases) {
		follower, err := a.NewFollower(ctx, base)
		if _, isBad := errors.AsType[*ObjectError](err); isBad {
			result.Problem = cmp.Or(result.Problem, err)
			continue
		} else if err != nil {
			return result, err
		}
		err = follower.ApplySegments(ctx)
		if !isArchiveEnd(err) && !follower.HasFailed() {
			return result, err
		}
		return HolderTTL{MaxTTL: follower.Machine.FindMaxHolderTTL(), Problem: err}, nil
	}
	return result, nil
}
