package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"quorate/internal/replica"
)

// TimeTolerance bounds the writes that a restore to a time may lack: those that were acknowledged this long before it.
const TimeTolerance = 2 * time.Second

// RestorePoint selects a state by one of its fields. The zero value is the end of the archive.
type RestorePoint struct {
	Revision int64
	Time     time.Time
}

// precedesBase uses the precision of FormatTime, so that the printed time of a base selects it.
func (p RestorePoint) precedesBase(base Base) bool {
	return (p.Revision != 0 && p.Revision < base.Revision) || (!p.Time.IsZero() && p.Time.Before(base.Time.Truncate(time.Millisecond)))
}

// LoadState returns a follower at point. Its revision exceeds point.Revision only if the command or the expiry of that
// revision also caused later ones, which are grants of locks and claims of items. A restore ends both, and such a claim
// is no attempt. Its revision is lower only if those up to point.Revision have changed nothing but the keys of locks.
//
// The state of point.Time has no write that was sent later, and its GetCompleteTime is at most TimeTolerance earlier.
func (a *Archive) LoadState(ctx context.Context, point RestorePoint) (*Follower, error) {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return nil, err
	}
	position, err := selectBase(bases, point)
	if err != nil {
		return nil, err
	}
	if point.Revision != 0 {
		return a.loadRevision(ctx, bases[position], point.Revision)
	}
	follower, err := a.NewFollower(ctx, bases[position])
	if err != nil {
		return nil, err
	}
	if point.Time.IsZero() {
		if err = follower.ApplySegments(ctx); err != nil {
			err = follower.explainEarlyEnd(err)
		}
	} else if err = follower.replayToTime(ctx, point.Time); err == nil {
		err = follower.checkLaterTimes(ctx, point.Time, bases[position+1:])
	}
	if err != nil {
		return nil, err
	}
	return follower, nil
}

// selectBase returns the position of the last base that point does not precede.
func selectBase(bases []Base, point RestorePoint) (int, error) {
	if len(bases) == 0 {
		return 0, ErrNoBase
	}
	position := len(bases) - 1
	for ; point.precedesBase(bases[position]); position-- {
		if position == 0 {
			return 0, fmt.Errorf("the archive starts later, at revision %d and %s", bases[0].Revision, FormatTime(bases[0].Time))
		}
	}
	for _, earlier := range bases[:position] {
		if !point.Time.IsZero() && earlier.Time.Sub(point.Time) > TimeTolerance {
			return 0, newRepeatedTimeError(point.Time, earlier.Revision)
		}
	}
	return position, nil
}

func newRepeatedTimeError(instant time.Time, revision int64) error {
	return fmt.Errorf("the archive has the time %s both near or before revision %d and after it, because a clock was set back; "+
		"use --to-revision", FormatTime(instant), revision)
}

// loadRevision stops after the step that reaches revision, unless only that step's later revisions change data.
// A transaction does that if it first has to write the guard or the contender of a lock.
func (a *Archive) loadRevision(ctx context.Context, base Base, revision int64) (*Follower, error) {
	earlierStepCount, earlierRevision := 0, base.Revision
	follower, err := a.replayUntil(ctx, base, func(f *Follower, stepCount int) bool {
		if f.GetRevision() < revision {
			earlierStepCount = stepCount
			earlierRevision = f.GetRevision()
		}
		return f.GetRevision() >= revision
	})
	if err != nil || follower.GetRevision() == revision {
		return follower, err
	}
	hasEarlierData, earlierErr := follower.Machine.HasDataChanges(earlierRevision+1, revision)
	hasLaterData, laterErr := follower.Machine.HasDataChanges(revision+1, follower.GetRevision())
	if err := cmp.Or(earlierErr, laterErr); err != nil {
		return nil, err
	}
	if hasEarlierData || !hasLaterData {
		return follower, follower.Machine.RefundLaterClaims(revision)
	}
	// The memory need not hold two states.
	runtime.GC()
	return a.replayUntil(ctx, base, func(_ *Follower, stepCount int) bool { return stepCount == earlierStepCount })
}

// replayUntil returns the first state from base on for which isReached is true. stepCount is 0 for base itself.
func (a *Archive) replayUntil(ctx context.Context, base Base, isReached func(f *Follower, stepCount int) bool) (*Follower, error) {
	follower, err := a.NewFollower(ctx, base)
	if err != nil || isReached(follower, 0) {
		return follower, err
	}
	stepCount := 0
	follower.ObserveStep = func(replica.Step) bool {
		stepCount++
		return !isReached(follower, stepCount)
	}
	if err := follower.ApplySegments(ctx); !errors.Is(err, replica.ErrReplayStopped) {
		return nil, follower.explainEarlyEnd(err)
	}
	return follower, nil
}

// replayToTime applies the entries that certainly precede instant. If the next ones may precede it by more than
// TimeTolerance, because no archiver saw them commit, it fails unless they change nothing.
func (f *Follower) replayToTime(ctx context.Context, instant time.Time) error {
	f.isStopEntry = func(bounds timeBounds) bool { return bounds.maxTime.After(instant) }
	err := f.ApplySegments(ctx)
	minTime := instant.Add(-TimeTolerance)
	if errors.Is(err, replica.ErrReplayStopped) && f.GetCompleteTime().Before(minTime) {
		revision, completeTime, hasCommand := f.GetRevision(), f.GetCompleteTime(), false
		f.ObserveStep = func(step replica.Step) bool {
			hasCommand = hasCommand || step.Kind != 0
			return true
		}
		f.isStopEntry = func(bounds timeBounds) bool { return !bounds.minTime.Before(minTime) }
		err = f.ApplySegments(ctx)
		if hasCommand || f.GetRevision() != revision {
			return fmt.Errorf("the archive cannot tell which writes precede %s, because it has no exact times between %s and %s: "+
				"--to-revision %d has no later write but may lack earlier ones, and --to-revision %d may have later ones",
				FormatTime(instant), FormatTime(completeTime), FormatTime(f.GetTime()), revision, f.GetRevision())
		}
	}
	isComplete := f.completion.index != 0 && !f.GetCompleteTime().Before(instant)
	if errors.Is(err, replica.ErrReplayStopped) || (isComplete && isArchiveEnd(err)) {
		return nil
	}
	return f.explainEarlyEnd(err)
}

// isArchiveEnd reports whether err, a result of ApplySegments, means that the archive has no further usable segment.
func isArchiveEnd(err error) bool {
	_, isGap := errors.AsType[*GapError](err)
	_, isObjectError := errors.AsType[*ObjectError](err)
	return err == nil || isGap || isObjectError
}

// explainEarlyEnd returns the error of a replay that ApplySegments has ended with err before its target.
func (f *Follower) explainEarlyEnd(err error) error {
	switch {
	case err == nil:
		return fmt.Errorf("the archive ends earlier, at revision %d and %s", f.GetRevision(), FormatTime(f.GetCompleteTime()))
	case isArchiveEnd(err):
		return fmt.Errorf("%w; the last state before it is --to-revision %d", err, f.GetRevision())
	}
	return err
}

// checkLaterTimes fails if an entry between the state and the first of laterBases has a time before instant.
func (f *Follower) checkLaterTimes(ctx context.Context, instant time.Time, laterBases []Base) error {
	for read := range f.archive.readChainFrom(ctx, f.Position.Index+1, 0) {
		if len(laterBases) > 0 && read.firstIndex > laterBases[0].Index {
			break
		}
		if !isArchiveEnd(read.err) {
			return read.err
		}
		for offset, entry := range read.segment.GetEntries() {
			if read.firstIndex+uint64(offset) > f.Position.Index && instant.Sub(convertLabel(entry.UnixMicroseconds)) > TimeTolerance {
				return newRepeatedTimeError(instant, f.GetRevision())
			}
		}
	}
	return nil
}

// GetCompleteTime returns a time such that the state has every write that was acknowledged before it.
func (f *Follower) GetCompleteTime() time.Time { return f.completion.instant }

// HasEstimatedTime reports whether GetCompleteTime can be late, because it is the time at which an archiver received data.
func (f *Follower) HasEstimatedTime() bool { return f.completion.isEstimate }

// FormatTime returns the form in which commands print and accept the times of an archive.
func FormatTime(instant time.Time) string {
	return instant.UTC().Format("2006-01-02T15:04:05.000Z07:00")
}
