package clock

import (
	"context"
	"time"
)

// SleepUnlessDone returns false if ctx ends before duration has passed.
func SleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
