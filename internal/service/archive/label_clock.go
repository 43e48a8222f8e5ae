package archive

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"quorate/internal/platform/clock"
)

const (
	// Two clocks agree if they differ by at most maxClockDifference.
	maxClockDifference = 500 * time.Millisecond
	// clockSettlingTime is the time for which another offset must win the vote before it is used.
	clockSettlingTime = 30 * time.Second
	// maxReadingAge ends the vote of a replica that no longer answers.
	maxReadingAge = time.Minute
	// The first label waits up to firstReadingTimeout for any replica's clock, and up to lastReadingTimeout for all.
	firstReadingTimeout = 10 * time.Second
	lastReadingTimeout  = 500 * time.Millisecond
)

// labelClock converts the boot times that an archiver measures to the wall times that it writes. An offset is a wall
// time since 1970 minus the simultaneous boot time. It changes only when a clock is set, because NTP slews both.
//
// The offset is the one that the most clocks of this machine and the replicas agree with. So a jump of one clock, or a
// short jump of all, changes no label. It is safe for concurrent use.
type labelClock struct {
	readWallTime func() time.Time
	// archivedTime is the archive's latest time at the start, or zero.
	archivedTime time.Time
	logger       *slog.Logger

	mutex    sync.Mutex
	readings map[string]clockReading
	// offset is 0 before the first vote. dissentTime is the boot time since which another has won, or 0.
	offset, dissentTime time.Duration
	// isOutvoted means that this machine's clock disagrees with offset.
	isOutvoted bool
}

// clockReading has the offset 0 if the replica reports no time, as release 0.5 does.
type clockReading struct {
	offset, bootTime time.Duration
}

func newLabelClock(readWallTime func() time.Time, archivedTime time.Time, logger *slog.Logger) *labelClock {
	return &labelClock{readWallTime: readWallTime, archivedTime: archivedTime, logger: logger, readings: map[string]clockReading{}}
}

// recordReplicaTime takes the wall time, or 0, that a replica has read between the two times of sample.
func (c *labelClock) recordReplicaTime(endpoint string, unixMicroseconds int64, sample barrierSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch roundTrip := sample.endTime - sample.startTime; {
	case unixMicroseconds == 0:
		c.readings[endpoint] = clockReading{}
	case roundTrip <= maxClockDifference:
		offset := time.Duration(unixMicroseconds)*time.Microsecond - (sample.startTime + roundTrip/2)
		c.readings[endpoint] = clockReading{offset: offset, bootTime: sample.endTime}
	}
}

// waitForReplicas delays the first vote until replicaCount replicas have answered, or until a timeout.
func (c *labelClock) waitForReplicas(ctx context.Context, replicaCount int) {
	startTime := clock.ReadMonotonic()
	isWaiting := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		timeout := lastReadingTimeout
		if len(c.readings) == 0 {
			timeout = firstReadingTimeout
		}
		return c.offset == 0 && len(c.readings) < replicaCount && clock.ReadMonotonic()-startTime < timeout
	}
	for isWaiting() && clock.SleepUnlessDone(ctx, 5*time.Millisecond) {
	}
}

func (c *labelClock) convertBootTime(bootTime time.Duration) time.Time {
	return convertLabel((bootTime + c.getOffset()).Microseconds())
}

func (c *labelClock) getOffset() time.Duration {
	for {
		startTime := clock.ReadBootTime()
		wallTime := c.readWallTime()
		// A pause between the two clocks' readings would look like a jump.
		if now := clock.ReadBootTime(); now-startTime < 10*time.Millisecond {
			return c.updateOffset(time.Duration(wallTime.UnixNano())-now, now)
		}
	}
}

func (c *labelClock) updateOffset(localOffset, now time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	winner := c.selectOffset(localOffset, now)
	switch {
	case c.offset == 0:
		c.offset = winner
	case isAgreeing(winner, c.offset):
		// A replica's reading has the error of its round trip.
		if winner == localOffset {
			c.offset = winner
		}
		c.dissentTime = 0
	case c.dissentTime == 0:
		c.dissentTime = now
	case now-c.dissentTime >= clockSettlingTime:
		c.logger.Warn("the archive's times follow a step of the clocks", "step", winner-c.offset)
		c.offset = winner
		c.dissentTime = 0
	}
	isOutvoted := !isAgreeing(localOffset, c.offset)
	if isOutvoted && !c.isOutvoted {
		c.logger.Warn("the archive's times ignore this machine's clock, which has jumped or differs from the replicas'",
			"difference", localOffset-c.offset)
	}
	c.isOutvoted = isOutvoted
	return c.offset
}

func isAgreeing(left, right time.Duration) bool { return (left - right).Abs() <= maxClockDifference }

// selectOffset prefers this machine's clock among those that agree with each other.
func (c *labelClock) selectOffset(localOffset, now time.Duration) time.Duration {
	offsets := []time.Duration{localOffset}
	for _, reading := range c.readings {
		if reading.offset != 0 && now-reading.bootTime < maxReadingAge {
			offsets = append(offsets, reading.offset)
		}
	}
	winner, maxVoteCount := localOffset, 0
	for _, candidate := range offsets {
		voteCount := 0
		for _, other := range offsets {
			if isAgreeing(candidate, other) {
				voteCount++
			}
		}
		if voteCount > maxVoteCount || (voteCount == maxVoteCount && c.isMorePlausible(candidate, winner, now)) {
			winner = candidate
			maxVoteCount = voteCount
		}
	}
	if isAgreeing(localOffset, winner) {
		return localOffset
	}
	return winner
}

// isMorePlausible breaks a tie for the present offset. In the first vote it prefers the earliest time that follows the archive's.
func (c *labelClock) isMorePlausible(candidate, winner, now time.Duration) bool {
	if c.offset != 0 {
		return isAgreeing(candidate, c.offset) && !isAgreeing(winner, c.offset)
	}
	if c.archivedTime.IsZero() {
		return false
	}
	minOffset := time.Duration(c.archivedTime.UnixNano()) - now - maxClockDifference
	return candidate >= minOffset && (winner < minOffset || candidate < winner)
}
