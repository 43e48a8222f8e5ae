package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The load surges if that of the last surgeSlotCount slots is surgeFactor times that of any earlier, equally long period.
	loadSlotDuration              = 100 * time.Millisecond
	surgeSlotCount, loadSlotCount = 15, 80
	surgeFactor                   = 1.5
	// A load below minSurgeBytes in that period fills no link.
	minSurgeBytes = 16 << 10
	// callOverheadBytes estimates the frames and packet headers of a call.
	callOverheadBytes = 200
)

// offeredLoad sums the bytes that the connections with leases try to transfer, whether or not their link carries them.
type offeredLoad struct {
	// overhead omits the messages, because a few large ones on another link would hide a surge of small calls.
	total, overhead loadHistory
	surgeTime       eventTime
}

type loadHistory struct {
	currentBytes, currentSlot atomic.Int64

	mutex sync.Mutex
	// slotBytes starts with the newest slot.
	slotBytes [loadSlotCount]int64
}

func (l *offeredLoad) isSurging(now time.Duration) bool {
	return l.surgeTime.isAfter(now - 3*loadSlotDuration)
}

func (l *offeredLoad) addCalls(now time.Duration, callCount, messageBytes int) {
	overheadBytes := callCount * callOverheadBytes
	if hasByteSurge, hasCallSurge := l.total.addBytes(now, overheadBytes+messageBytes), l.overhead.addBytes(now, overheadBytes); hasByteSurge || hasCallSurge {
		l.surgeTime.recordEvent(now)
	}
}

func (l *loadHistory) addBytes(now time.Duration, byteCount int) (isSurging bool) {
	l.currentBytes.Add(int64(byteCount))
	slot, previousSlot := int64(now/loadSlotDuration), l.currentSlot.Load()
	if slot <= previousSlot || !l.currentSlot.CompareAndSwap(previousSlot, slot) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsedCount := min(slot-previousSlot, loadSlotCount)
	copy(l.slotBytes[elapsedCount:], l.slotBytes[:])
	clear(l.slotBytes[:elapsedCount])
	l.slotBytes[0] = l.currentBytes.Swap(0)
	var earlierBytes int64
	for index := surgeSlotCount; index <= loadSlotCount-surgeSlotCount; index++ {
		earlierBytes = max(earlierBytes, l.sumPeriod(index))
	}
	recentBytes := l.sumPeriod(0)
	return recentBytes >= minSurgeBytes && float64(recentBytes) >= surgeFactor*float64(earlierBytes)
}

func (l *loadHistory) sumPeriod(firstIndex int) (totalBytes int64) {
	for _, byteCount := range l.slotBytes[firstIndex:][:surgeSlotCount] {
		totalBytes += byteCount
	}
	return totalBytes
}
