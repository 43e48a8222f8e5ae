package vfs

import (
	"context"
	"time"

	"quorate/internal/platform/clock"
)

// PacedWriteBytes is the size of one background write. A WAL sync can queue behind one
// such write, so this bounds the added latency (journal/snapshots.md).
const PacedWriteBytes = 64 << 10

// Pacer limits the rate of background I/O. It is not safe for concurrent use.
type Pacer struct {
	bytesPerSecond int64
	// nextTime is the monotonic time before which no further I/O may start.
	nextTime time.Duration
}

// NewPacer returns a pacer. It never waits if bytesPerSecond is 0 or fileSystem is simulated.
func NewPacer(fileSystem FS, bytesPerSecond int64) *Pacer {
	if fileSystem.IsSimulated() {
		bytesPerSecond = 0
	}
	return &Pacer{bytesPerSecond: bytesPerSecond}
}

// WaitForBudget blocks until byteCount more bytes may be written, and returns ctx's error if it ended.
func (p *Pacer) WaitForBudget(ctx context.Context, byteCount int) error {
	if p.bytesPerSecond == 0 {
		return ctx.Err()
	}
	// Credit for timer overshoot is bounded, so that a stall is not followed by a burst.
	const maxCredit = 2 * time.Millisecond
	now := clock.ReadMonotonic()
	startTime := max(p.nextTime, now-maxCredit)
	p.nextTime = startTime + time.Duration(byteCount)*time.Second/time.Duration(p.bytesPerSecond)
	if startTime > now {
		clock.SleepUnlessDone(ctx, startTime-now)
	}
	return ctx.Err()
}
