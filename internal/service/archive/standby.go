package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
	"quorate/internal/storage/objectstore"
)

// standbyPollInterval is the pause of a standby that has reached the end of the archive.
const standbyPollInterval = 250 * time.Millisecond

// StandbyStatus is immutable.
type StandbyStatus struct {
	// ClusterID is 0 while the standby has no state.
	ClusterID uint64 `json:"-"`
	Revision  int64  `json:"revision"`
	// CompleteTime is that of Follower.GetCompleteTime.
	CompleteTime time.Time `json:"complete_time,omitzero"`
	// HasEstimatedTime is that of the Follower.
	HasEstimatedTime bool `json:"complete_time_is_estimate,omitempty"`
	// Problem says why the standby is not at the end of the archive, or is empty.
	Problem string `json:"problem,omitempty"`
	// completeBootTime is the latest clock.ReadBootTime that CompleteTime can stand for, whatever the wall clocks show.
	completeBootTime time.Duration
}

// computeLagSeconds takes the higher of two ages, because the clocks of the two sites may differ.
func (s StandbyStatus) computeLagSeconds(wallTime time.Time, bootTime time.Duration) float64 {
	wallAge := wallTime.Sub(s.CompleteTime)
	if s.ClusterID == 0 || wallAge < -maxClockDifference {
		return math.Inf(1)
	}
	return max(wallAge, bootTime-s.completeBootTime).Seconds()
}

// Standby keeps the newest state of an archive in memory. Any goroutine may call GetStatus and RetryBases,
// and only one at a time the other methods.
type Standby struct {
	store  objectstore.Store
	logger *slog.Logger
	status atomic.Pointer[StandbyStatus]
	// follower is nil until a base is loaded, and after its replay has failed.
	follower *Follower
	// isBlocked means that the follower needs a newer base, because of a gap or a bad object.
	isBlocked bool
	// minBaseIndex excludes the bases that a follower has passed, and badBases those that are damaged or foreign.
	minBaseIndex uint64
	badBases     map[objectstore.ObjectVersion]error
	// shouldRetryBases empties badBases before its next use.
	shouldRetryBases atomic.Bool
	growth           growthHistory
	logLimiter       rate.Sometimes
}

// NewStandby returns a Standby without state.
func NewStandby(store objectstore.Store, logger *slog.Logger) *Standby {
	s := &Standby{store: store, logger: logger, badBases: map[objectstore.ObjectVersion]error{}}
	s.logLimiter.Interval = failureLogInterval
	s.status.Store(&StandbyStatus{Problem: "the standby is loading a base"})
	return s
}

// GetStatus returns the status after the latest attempt to read the archive.
func (s *Standby) GetStatus() StandbyStatus { return *s.status.Load() }

// RetryBases lets the standby read the damaged bases again, because a repair can keep a file's size and modification time.
func (s *Standby) RetryBases() { s.shouldRetryBases.Store(true) }

// FollowArchive applies the archive as it grows, until ctx ends. It can be called again.
func (s *Standby) FollowArchive(ctx context.Context) {
	for ctx.Err() == nil {
		var err error
		if s.follower == nil || s.isBlocked {
			err = s.loadNewerBase(ctx)
		}
		if s.follower != nil {
			err = errors.Join(err, s.applySegments(ctx))
		}
		if ctx.Err() != nil {
			return
		}
		s.publishStatus(err)
		if err != nil {
			s.logLimiter.Do(func() { s.logger.Warn("the standby cannot follow the archive", "error", err) })
		}
		clock.SleepUnlessDone(ctx, standbyPollInterval)
	}
}

// loadNewerBase loads the newest usable base that is ahead of the present state. It keeps that state until the newer
// one is complete: if the store fails, that is the only copy.
func (s *Standby) loadNewerBase(ctx context.Context) error {
	source, err := Open(ctx, s.store)
	if err != nil {
		return err
	}
	if s.follower != nil && s.follower.archive.ClusterID != source.ClusterID {
		return s.follower.archive.checkCluster(descriptionName, source.ClusterID)
	}
	if s.shouldRetryBases.Swap(false) {
		clear(s.badBases)
	}
	var objects []objectstore.ObjectVersion
	for object, err := range s.store.VisitVersions(ctx, baseDirectory, "") {
		if err != nil {
			return err
		}
		if _, isBase := parseBaseName(object.Name); isBase {
			objects = append(objects, object)
		}
	}
	if len(objects) == 0 {
		return ErrNoBase
	}
	var damage error
	for _, object := range slices.Backward(objects) {
		base, _ := parseBaseName(object.Name)
		if base.Index < s.minBaseIndex {
			break
		}
		if s.badBases[object] == nil {
			err := s.loadBase(ctx, source, base)
			if _, isBad := errors.AsType[*ObjectError](err); !isBad {
				return err
			}
			s.badBases[object] = err
			s.logger.Error("the standby cannot use a base", "error", err)
		}
		damage = cmp.Or(damage, s.badBases[object])
	}
	return errors.Join(damage, errors.New("the standby waits for a newer base"))
}

func (s *Standby) loadBase(ctx context.Context, source *Archive, base Base) error {
	follower, err := source.NewFollower(ctx, base)
	if err != nil {
		return err
	}
	s.follower = follower
	s.logger.Info("loaded a base", "name", base.GetName(), "revision", base.Revision)
	s.publishStatus(errors.New("the standby is replaying the log"))
	return nil
}

func (s *Standby) applySegments(ctx context.Context) error {
	err := s.follower.ApplySegments(ctx)
	s.growth.recordRead(s.follower.Head, s.follower.Position.Index, clock.ReadBootTime())
	_, isGap := errors.AsType[*GapError](err)
	_, isBad := errors.AsType[*ObjectError](err)
	s.isBlocked = isGap || isBad
	s.minBaseIndex = max(s.minBaseIndex, s.follower.Position.Index+1)
	if s.follower.HasFailed() {
		s.logger.Error("the standby drops its state, and waits for the next base", "error", err)
		s.follower = nil
	}
	return err
}

func (s *Standby) publishStatus(problem error) {
	status := &StandbyStatus{}
	if s.follower != nil {
		status.ClusterID = s.follower.archive.ClusterID
		status.Revision = s.follower.GetRevision()
		status.CompleteTime = s.follower.GetCompleteTime()
		status.HasEstimatedTime = s.follower.HasEstimatedTime()
		status.completeBootTime = clock.ReadBootTime()
		if previous := s.status.Load(); previous.CompleteTime.Equal(status.CompleteTime) {
			status.completeBootTime = previous.completeBootTime
		} else if contactTime := s.follower.Head.ContactTime; contactTime.After(status.CompleteTime) {
			status.completeBootTime -= contactTime.Sub(status.CompleteTime)
		}
	}
	if problem != nil {
		status.Problem = problem.Error()
	}
	s.status.Store(status)
}

// RegisterMetrics adds the standby's metrics to registry.
func (s *Standby) RegisterMetrics(registry prometheus.Registerer) {
	addGauge(registry, "quorate_standby_lag_seconds", "Age of the standby's state, or +Inf while that is unknown.",
		func() float64 { return s.GetStatus().computeLagSeconds(clock.ReadWallTime(), clock.ReadBootTime()) })
	addGauge(registry, "quorate_standby_revision", "Revision of the standby's state.",
		func() float64 { return float64(s.GetStatus().Revision) })
}
