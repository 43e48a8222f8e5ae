package reactor

import (
	"time"

	"golang.org/x/sys/unix"
)

// In a burst, many sockets become ready at once with large input, as when their clients resume all their watches.
// Fair queuing would serve a small request after all of them, because none has used its share yet (journal/watch-catch-up.md).
const (
	minBurstSocketCount = 16
	minBurstTurnBytes   = 2 << 10
	maxSmallInputBytes  = 1 << 10
	// maxBurstPollDuration bounds the turns between two polls during a burst.
	maxBurstPollDuration = 300 * time.Microsecond
	// One turn has 1/turnWeightDivisor of the weight in meanTurnBytes, and counts at most maxSampledTurnBytes.
	turnWeightDivisor   = 8
	maxSampledTurnBytes = 4 * minBurstTurnBytes
)

func (s *scheduler) recordTurnBytes(byteCount int) {
	s.meanTurnBytes += (min(byteCount, maxSampledTurnBytes) - s.meanTurnBytes) / turnWeightDivisor
}

// hasBurst becomes false once most turns are small, so the sockets that overtake a burst cannot starve it.
func (s *scheduler) hasBurst() bool {
	return len(s.readySlots) >= minBurstSocketCount && s.meanTurnBytes >= minBurstTurnBytes
}

// getUnreadBytes returns 0 after an error.
func (s *Socket) getUnreadBytes() int32 {
	unreadBytes, _ := unix.IoctlGetUint32(s.descriptor, unix.SIOCINQ)
	return int32(unreadBytes)
}
