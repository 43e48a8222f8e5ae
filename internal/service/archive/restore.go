package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/replica"
)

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
// revision also caused later ones, which are grants of locks and claims of items. A restore ends both.
func (a *Archive) LoadState(ctx context.Context, point RestorePoint) (*Follower, error) {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return nil, err
	}
	if len(bases) == 0 {
		return nil, ErrNoBase
	}
	oldest := bases[0]
	if bases = slices.DeleteFunc(bases, point.precedesBase); len(bases) == 0 {
		return nil, fmt.Errorf("the archive starts later, at revision %d and %s", oldest.Revision, FormatTime(oldest.Time))
	}
	follower, err := a.NewFollower(ctx, bases[len(bases)-1])
	if err != nil || follower.GetRevision() == point.Revision {
		return follower, err
	}
	follower.StopTime = point.Time
	if point.Revision != 0 {
		follower.ObserveStep = func(replica.Step) bool { return follower.GetRevision() < point.Revision }
	}
	err = follower.ApplySegments(ctx)
	_, isGap := errors.AsType[*GapError](err)
	_, isObjectError := errors.AsType[*ObjectError](err)
	switch {
	case errors.Is(err, replica.ErrReplayStopped):
		return follower, nil
	case isGap || isObjectError:
		return nil, fmt.Errorf("%w; the last state before it is --to-revision %d", err, follower.GetRevision())
	case err != nil:
		return nil, err
	case point.Revision != 0 || point.Time.After(follower.Head.CurrentTime):
		return nil, fmt.Errorf("the archive ends earlier, at revision %d and %s",
			follower.GetRevision(), FormatTime(follower.GetCompleteTime()))
	}
	return follower, nil
}

// GetCompleteTime returns the time up to which the state has the cluster's writes, by the archiver's clock.
func (f *Follower) GetCompleteTime() time.Time {
	if f.Head.CurrentTime.IsZero() {
		return f.GetTime()
	}
	return f.Head.CurrentTime
}

// FormatTime returns the form in which commands print and accept the times of an archive.
func FormatTime(instant time.Time) string {
	return instant.UTC().Format("2006-01-02T15:04:05.000Z07:00")
}
