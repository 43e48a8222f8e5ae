package archive

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"time"
)

// Interval is a range of revisions of which each can be restored. So can its times, except those at which no archiver reached the cluster.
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
	// The replay is faster than the retention, so it fails this way only near its start.
	for isExpired := true; isExpired; {
		if bases, err = a.ListBases(ctx); err != nil {
			return report, err
		}
		var lastIndex uint64
		lastIndex, err = a.replayIntervals(ctx, slices.Clone(bases), &report)
		isExpired = len(bases) > 0 && a.isExpiredObject(ctx, err, lastIndex+1, bases[0])
	}
	if err != nil {
		report.Problems = append(report.Problems, err.Error())
	}
	return report, ctx.Err()
}

// replayIntervals sets the results of the replay in report, and returns the last index that it has reached.
func (a *Archive) replayIntervals(ctx context.Context, bases []Base, report *Report) (lastIndex uint64, _ error) {
	report.Intervals = nil
	report.VerifiedHashCount = 0
	var interval Interval
	err := a.followAcrossGaps(ctx, bases, func(follower *Follower) {
		interval = Interval{FirstRevision: follower.GetRevision(), FirstTime: follower.GetTime()}
	}, func(follower *Follower, gap *GapError) {
		lastIndex = follower.Position.Index
		interval.LastRevision = follower.GetRevision()
		interval.LastTime = follower.GetCompleteTime()
		interval.Gap = gap
		report.Intervals = append(report.Intervals, interval)
		report.VerifiedHashCount += follower.GetVerifiedHashCount()
	})
	return lastIndex, err
}

// isExpiredObject reports whether err names an object at index that the retention has passed since oldest was listed.
func (a *Archive) isExpiredObject(ctx context.Context, err error, index uint64, oldest Base) bool {
	if _, isObjectError := errors.AsType[*ObjectError](err); !isObjectError {
		return false
	}
	bases, _ := a.ListBases(ctx)
	return len(bases) > 0 && bases[0] != oldest && index <= bases[0].Index
}

func (a *Archive) verifyObjects(ctx context.Context, bases []Base, report *Report) error {
	if len(bases) == 0 {
		return nil
	}
	recordProblem := func(err error, index uint64) (storeErr error) {
		if _, isProblem := errors.AsType[*ObjectError](err); !isProblem {
			return err
		}
		if !a.isExpiredObject(ctx, err, index, bases[0]) {
			report.Problems = append(report.Problems, err.Error())
		}
		return nil
	}
	head, err := a.ReadHead(ctx)
	if err := recordProblem(err, math.MaxUint64); err != nil {
		return err
	}
	// Earlier segments lead to no state, and await their removal.
	for read := range a.readChainFrom(ctx, bases[0].Index+1, head.LastIndex) {
		report.SegmentCount++
		if err := recordProblem(read.err, read.firstIndex); err != nil {
			return err
		}
	}
	for _, base := range bases {
		report.BaseCount++
		_, err := a.loadBase(ctx, base)
		if err := recordProblem(err, base.Index); err != nil {
			return err
		}
		// The next base reuses the memory.
		runtime.GC()
	}
	return nil
}
