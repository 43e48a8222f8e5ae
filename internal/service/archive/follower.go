package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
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
	// Head is the latest that the follower has read, whether or not it has reached it.
	Head Head

	// isStopEntry, if set, ends the replay with replica.ErrReplayStopped before an entry. The replay can continue later.
	isStopEntry func(timeBounds) bool
	// observeProgress, if set, follows each read of an object.
	observeProgress func()
	archive         *Archive
	base            Base
	// nextSegmentIndex is a first index. It is 0 while the segment that follows the state must be searched.
	nextSegmentIndex uint64
	// current is the latest segment that had an entry to apply.
	current *segment
	// completion is the bound with the highest index that the state has reached.
	completion completionBound
}

// timeBounds holds the labels of a replicationpb.LogEntry.
type timeBounds struct {
	minTime, maxTime time.Time
}

// completionBound says that every write that was acknowledged before instant is at or before index.
type completionBound struct {
	index   uint64
	instant time.Time
	// isEstimate marks a time of a base or of release 0.5, which is late by the delay with which the archiver received the data.
	isEstimate bool
}

func convertLabel(unixMicroseconds int64) time.Time { return time.UnixMicro(unixMicroseconds).UTC() }

// NewFollower loads base.
func (a *Archive) NewFollower(ctx context.Context, base Base) (*Follower, error) {
	replayer, err := a.loadBase(ctx, base)
	if err != nil {
		return nil, err
	}
	return &Follower{Replayer: replayer, archive: a, base: base, completion: completionBound{instant: base.Time, isEstimate: true}}, nil
}

// GetRevision returns the revision of the state.
func (f *Follower) GetRevision() int64 { return f.Machine.GetStore().GetRevision() }

// GetTime returns an upper bound of the time of the latest entry, or of the base.
func (f *Follower) GetTime() time.Time {
	if f.current == nil {
		return f.base.Time
	}
	return convertLabel(f.getLatestEntry().UnixMicroseconds)
}

func (f *Follower) getLatestEntry() *replicationpb.LogEntry {
	return f.current.Entries[f.Position.Index-getFirstIndex(f.current)]
}

// mayBeLate reports whether GetTime may follow the latest entry by more than TimeTolerance.
func (f *Follower) mayBeLate() bool {
	return f.current != nil && f.GetTime().Sub(convertLabel(f.getLatestEntry().MinUnixMicroseconds)) > TimeTolerance
}

// ApplySegments applies all that the archive holds. After an *ObjectError, a *GapError or an error of the store,
// the state is that before the segment, and the call can be repeated.
func (f *Follower) ApplySegments(ctx context.Context) error {
	head, headErr := f.archive.ReadHead(ctx)
	if _, isDamaged := errors.AsType[*ObjectError](headErr); headErr != nil && !isDamaged {
		return headErr
	}
	if headErr == nil {
		f.Head = head
	}
	f.reportProgress()
	var chain iter.Seq[segmentRead]
	isSearch := f.nextSegmentIndex == 0
	if isSearch {
		chain = f.archive.readChainFrom(ctx, f.Position.Index+1, head.LastIndex)
	} else {
		chain = f.archive.readChain(ctx, f.nextSegmentIndex, head.LastIndex)
	}
	for read := range chain {
		if _, isBad := errors.AsType[*ObjectError](read.err); isBad {
			// A segment that is archived again can have other ends.
			f.nextSegmentIndex = 0
			if !isSearch {
				return f.ApplySegments(ctx)
			}
		}
		if err := cmp.Or(read.err, ctx.Err()); err != nil {
			return err
		}
		if err := f.applySegment(read.segment); err != nil {
			return err
		}
		f.nextSegmentIndex = read.segment.Last.Index + 1
		f.reportProgress()
	}
	if headErr == nil && !head.CurrentTime.IsZero() {
		f.recordCompletion(completionBound{head.LastIndex, head.CurrentTime, head.ContactTime.IsZero()})
	}
	return headErr
}

func (f *Follower) reportProgress() {
	if f.observeProgress != nil {
		f.observeProgress()
	}
}

// recordCompletion takes a bound that the state has reached. Times order nothing, because a clock may have been set back.
func (f *Follower) recordCompletion(bound completionBound) {
	if bound.index >= f.completion.index {
		f.completion = bound
	}
}

// getPrecedingBound returns the bound that the entry at offset gives for its predecessor. That must be applied or in s.
func (f *Follower) getPrecedingBound(s *segment, offset int) completionBound {
	bound := completionBound{index: s.After.GetIndex() + uint64(offset), isEstimate: s.Entries[offset].MinUnixMicroseconds == 0}
	switch {
	case !bound.isEstimate:
		bound.instant = convertLabel(s.Entries[offset].MinUnixMicroseconds)
	case bound.index == f.Position.Index:
		bound.instant = f.GetTime()
	default:
		bound.instant = convertLabel(s.Entries[offset-1].UnixMicroseconds)
	}
	return bound
}

func (f *Follower) applySegment(s *segment) error {
	name := formatSegmentName(getFirstIndex(s))
	if s.Last.Index <= f.Position.Index {
		f.recordSegmentCompletion(s)
		return nil
	}
	if isGap(s) {
		return &GapError{FirstIndex: getFirstIndex(s), LastIndex: s.Last.Index}
	}
	appliedCount := f.Position.Index - s.After.GetIndex()
	if previous := replicationpb.GetLastPosition(s.After, s.Entries[:appliedCount]).Decode(); previous != f.Position {
		return newObjectError(name, "holds the position %+v, but the state is at %+v", previous, f.Position)
	}
	f.AddAuthSettingsHashes(s.AuthSettingsHashes)
	endOffset := int(appliedCount)
	for ; endOffset < len(s.Entries); endOffset++ {
		bounds := timeBounds{f.getPrecedingBound(s, endOffset).instant, convertLabel(s.Entries[endOffset].UnixMicroseconds)}
		if f.isStopEntry != nil && f.isStopEntry(bounds) {
			break
		}
	}
	entries := s.Entries[appliedCount:endOffset]
	if len(entries) > 0 {
		f.current = s
	}
	if err := f.ApplyEntries(replicationpb.DecodeEntries(f.Position.Index, entries)); err != nil {
		return fmt.Errorf("apply %s: %w", name, err)
	}
	if endOffset < len(s.Entries) {
		f.recordCompletion(f.getPrecedingBound(s, endOffset))
		return replica.ErrReplayStopped
	}
	f.recordSegmentCompletion(s)
	return nil
}

// recordSegmentCompletion keeps a head's bound for the same index, which is later.
func (f *Follower) recordSegmentCompletion(s *segment) {
	switch {
	case s.Last.Index <= f.completion.index:
	case s.CompleteUnixMicroseconds != 0:
		f.completion = completionBound{index: s.Last.Index, instant: convertLabel(s.CompleteUnixMicroseconds)}
	case !isGap(s):
		f.completion = completionBound{s.Last.Index, convertLabel(s.Entries[len(s.Entries)-1].UnixMicroseconds), true}
	}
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
