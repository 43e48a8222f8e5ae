package clock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const wallUpdateInterval = 200 * time.Millisecond

var getWallSeconds = sync.OnceValue(func() *atomic.Int64 {
	var seconds atomic.Int64
	seconds.Store(time.Now().Unix())
	go func() {
		for SleepUntilTick(context.Background(), wallUpdateInterval) {
			seconds.Store(time.Now().Unix())
		}
	}()
	return &seconds
})

// ReadWallTime returns the time with which an archive labels its content for people. No replica's decision may depend on it.
func ReadWallTime() time.Time { return time.Now().Round(0) }

// GetUnixSeconds returns a recent wall time without reading a clock. Only the validity of certificates may depend on it.
func GetUnixSeconds() int64 { return getWallSeconds().Load() }
