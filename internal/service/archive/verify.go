package archive

import (
	"context"
	"errors"
	"runtime"
	"time"
)

// Interval is a range of revisions and times of which each can be restored.
type Interval struct {
	FirstRevision int64     `json:"first_revision"`
	LastRevision  int64     `json:"last_revision"`
	FirstTime     time.Time `json:"first_time"`
	LastTime      time.Time `json:"last_time"`
	// Gap follows the interval, unless it is nil.
	Gap *GapError `json:"gap,omitempty"`
}

// Report is the result of Verify.
type Report struct {
	BaseCount    int `json:"base_count"`
	SegmentCount int `json:"segment_count"`
	// VerifiedHashCount is the number of the replicas' state hashes that the replay has reproduced.
	VerifiedHashCount int `json:"verified_hash_count"`
	// Intervals is empty if an object has a problem.
	Intervals []Interval `json:"intervals"`
	Problems  []string   `json:"problems"`
}

// Verify checks every object, and replays the archive if all are intact. Its error is one of the store.
func (a *Archive) Verify(ctx context.Context) (report Report, _ error) {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return report, err
	}
	if err := a.verifyObjects(ctx, bases, &report); err != nil || len(report.Problems) > 0 {
		return report, err
	}
	var interval Interval
	err = a.followAcrossGaps(ctx, bases, func(follower *Follower) {
		interval = Interval{FirstRevision: follower.GetRevision(), FirstTime: follower.GetTime()}
	}, func(follower *Follower, gap *GapError) {
		interval.LastRevision = follower.GetRevision()
		interval.LastTime = follower.GetCompleteTime()
		interval.Gap = gap
		report.Intervals = append(report.Intervals, interval)
		report.VerifiedHashCount += follower.GetVerifiedHashCount()
	})
	if err != nil {
		report.Problems = append(report.Problems, err.Error())
	}
	return report, ctx.Err()
}

func (a *Archive) verifyObjects(ctx context.Context, bases []Base, report *Report) error {
	recordProblem := func(err error) (storeErr error) {
		if _, isProblem := errors.AsType[*ObjectError](err); !isProblem {
			return err
		}
		report.Problems = append(report.Problems, err.Error())
		return nil
	}
	head, err := a.ReadHead(ctx)
	if err := recordProblem(err); err != nil || len(bases) == 0 {
		return err
	}
	indexes, err := a.listSegments(ctx, 0)
	if err != nil {
		return err
	}
	// Earlier segments lead to no state, and await their removal.
	firstIndex := bases[0].Index + 1
	if position := findSegment(indexes, firstIndex); position >= 0 {
		indexes = indexes[position:]
		firstIndex = indexes[0]
	}
	for read := range a.readChain(ctx, firstIndex, indexes, head.LastIndex) {
		report.SegmentCount++
		if err := recordProblem(read.err); err != nil {
			return err
		}
	}
	for _, base := range bases {
		report.BaseCount++
		_, err := a.loadBase(ctx, base)
		if err := recordProblem(err); err != nil {
			return err
		}
		// The next base reuses the memory.
		runtime.GC()
	}
	return nil
}
