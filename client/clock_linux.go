package client

import (
	"time"

	"quorate/internal/platform/clock"
)

// readClock includes the time for which the host was suspended, which Go's monotonic clock omits.
func readClock() time.Duration { return clock.ReadBootTime() }
