package reactor

import (
	"time"

	"golang.org/x/sys/unix"
)

// In a burst, many sockets become ready at once with large input, as when their clients resume all their watches.
// Fair queuing would serve a small request after all of them, because none has used its share yet (journal/watch-catch-up.md).
const (
	minBurstSocketCount  = 16
	minBurstQuantumBytes = 2 << 10
	maxSmallInputBytes   = 1 << 10
	// maxBurstPollDuration bounds the quanta between two polls during a burst.
	maxBurstPollDuration = 300 * time.Microsecond
	// One quantum has 1/quantumWeightDivisor of the weight in meanQuantumBytes, and counts at most maxSampledQuantumBytes.
	quantumWeightDivisor   = 8
	maxSampledQuantumBytes = 4 * minBurstQuantumBytes
)

func (s *scheduler) recordQuantumBytes(byteCount int) {
	s.meanQuantumBytes += (min(byteCount, maxSampledQuantumBytes) - s.meanQuantumBytes) / quantumWeightDivisor
}

// hasBurst becomes false once most quanta are small, so the sockets that overtake a burst cannot starve it.
func (s *scheduler) hasBurst() bool {
	return len(s.readySlots) >= minBurstSocketCount && s.meanQuantumBytes >= minBurstQuantumBytes
}

// getUnreadBytes returns 0 after an error.
func (s *Socket) getUnreadBytes() int32 { return s.readByteCount(unix.SIOCINQ) }

// HasUnreadInput reports whether the kernel holds input that the poller has not read.
func (s *Socket) HasUnreadInput() bool { return s.getUnreadBytes() > 0 }
