package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/replica"
	"quorate/internal/wire/replicationpb"
)

// ErrNoBase means that the archiver has not completed its first base.
var ErrNoBase = errors.New("the archive has no base yet")

// GapError means that the archiver never received some entries, because they had left the replicas' logs.
type GapError struct {
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
}

func (e *GapError) Error() string {
	return fmt.Sprintf("the archive has a gap: %s records that the archiver missed the entries %d to %d",
		formatSegmentName(e.FirstIndex), e.FirstIndex, e.LastIndex)
}

// Follower holds a base with the later entries applied. It skips no entry: it stops at the first that it cannot read.
type Follower struct {
	*replica.Replayer
	// StopTime, unless zero, ends the replay with replica.ErrReplayStopped before the first later entry.
	StopTime time.Time
	// Head is the latest that the follower has reached.
	Head Head

	// latestHeadTime is the highest Head.CurrentTime that it has read, whether or not it has reached it.
	latestHeadTime time.Time
	archive        *Archive
	base           Base
	// lastSegmentIndex and nextSegmentIndex are first indexes. Both are 0 until a segment has been applied.
	lastSegmentIndex, nextSegmentIndex uint64
	// current is the latest segment that had an entry to apply.
	current *segment
}

// NewFollower loads base.
func (a *Archive) NewFollower(ctx context.Context, base Base) (*Follower, error) {
	replayer, err := a.loadBase(ctx, base)
	if err != nil {
		return nil, err
	}
	return &Follower{Replayer: replayer, archive: a, base: base}, nil
}

// GetRevision returns the revision of the state.
func (f *Follower) GetRevision() int64 { return f.Machine.GetStore().GetRevision() }

// GetTime returns the time of the latest entry, or of the base.
func (f *Follower) GetTime() time.Time {
	if f.current == nil {
		return f.base.Time
	}
	return time.UnixMicro(f.current.Entries[f.Position.Index-getFirstIndex(f.current)].UnixMicroseconds).UTC()
}

// ApplySegments applies all that the archive holds. After an *ObjectError, a *GapError or an error of the store,
// the state is that before the segment, and the call can be repeated.
func (f *Follower) ApplySegments(ctx context.Context) error {
	head, headErr := f.archive.ReadHead(ctx)
	if _, isDamaged := errors.AsType[*ObjectError](headErr); headErr != nil && !isDamaged {
		return headErr
	}
	if headErr == nil && head.CurrentTime.After(f.latestHeadTime) {
		f.latestHeadTime = head.CurrentTime
	}
	indexes, err := f.archive.listSegments(ctx, f.lastSegmentIndex)
	if err != nil {
		return err
	}
	firstIndex := f.nextSegmentIndex
	if firstIndex == 0 {
		firstIndex = f.Position.Index + 1
		if position := findSegment(indexes, firstIndex); position >= 0 {
			indexes = indexes[position:]
			firstIndex = indexes[0]
		}
	}
	for read := range f.archive.readChain(ctx, firstIndex, indexes, head.LastIndex) {
		if read.err != nil {
			return read.err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := f.applySegment(read.segment); err != nil {
			return err
		}
		f.lastSegmentIndex = read.firstIndex
		f.nextSegmentIndex = read.segment.Last.Index + 1
	}
	if headErr == nil && head.CurrentTime.After(f.Head.CurrentTime) {
		f.Head = head
	}
	return headErr
}

func (f *Follower) applySegment(s *segment) error {
	name := formatSegmentName(getFirstIndex(s))
	if s.Last.Index <= f.Position.Index {
		return nil
	}
	if isGap(s) {
		return &GapError{FirstIndex: getFirstIndex(s), LastIndex: s.Last.Index}
	}
	appliedCount := f.Position.Index - s.After.GetIndex()
	if previous := replicationpb.GetLastPosition(s.After, s.Entries[:appliedCount]).Decode(); previous != f.Position {
		return newObjectError(name, "holds the position %+v, but the state is at %+v", previous, f.Position)
	}
	entries := s.Entries[appliedCount:]
	stopCount := slices.IndexFunc(entries, func(entry *replicationpb.LogEntry) bool {
		return !f.StopTime.IsZero() && entry.UnixMicroseconds > f.StopTime.UnixMicro()
	})
	if stopCount >= 0 {
		entries = entries[:stopCount]
	}
	if len(entries) > 0 {
		f.current = s
	}
	if err := f.ApplyEntries(replicationpb.DecodeEntries(f.Position.Index, entries)); err != nil {
		return fmt.Errorf("apply %s: %w", name, err)
	}
	if stopCount >= 0 {
		return replica.ErrReplayStopped
	}
	return nil
}

// followAcrossGaps replays from the first of bases to the end. A gap ends that follower, and the next base starts another.
// prepareFollower precedes each replay, and finishFollower follows it with the gap that ended it, or nil.
func (a *Archive) followAcrossGaps(
	ctx context.Context, bases []Base, prepareFollower func(*Follower), finishFollower func(*Follower, *GapError),
) error {
	for len(bases) > 0 {
		follower, err := a.NewFollower(ctx, bases[0])
		if err != nil {
			return err
		}
		prepareFollower(follower)
		err = follower.ApplySegments(ctx)
		gap, _ := errors.AsType[*GapError](err)
		finishFollower(follower, gap)
		if gap == nil {
			return err
		}
		if bases = slices.DeleteFunc(bases, func(base Base) bool { return base.Index < gap.LastIndex }); len(bases) == 0 {
			return fmt.Errorf("%w, and no base follows it", gap)
		}
	}
	return ErrNoBase
}
