package archive

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"quorate/internal/state/auth"
)

// FinalState holds what applies to a restore of any state, because the clients have seen the archive's end.
type FinalState struct {
	// Auth has the revocations, which are permanent. It is nil if no state can be read.
	Auth *auth.State
	// MaxHolderTTL is fsm.Machine.FindMaxHolderTTL of the last state that can be read.
	MaxHolderTTL time.Duration
	// Problem says why that state is not the end of the archive, or is nil.
	Problem error
}

// ReadFinalState replays the log from the newest intact base, and frees that state. Its error is one of the store.
func (a *Archive) ReadFinalState(ctx context.Context) (result FinalState, _ error) {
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
		return FinalState{Auth: follower.Machine.GetAuthState(), MaxHolderTTL: follower.Machine.FindMaxHolderTTL(), Problem: err}, nil
	}
	return result, nil
}
