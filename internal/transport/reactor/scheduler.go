package reactor

import (
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
)

// Epoll is edge-triggered, and the poller orders the ready sockets by start-time fair queuing (Goyal et al., 1996):
// a socket that has used less than its share is served next, however many others have a backlog.
const (
	// maxReadBytes is the most that a socket reads in one quantum.
	maxReadBytes = 128 << 10
	// quantumCostBytes is the amount of input that costs as much CPU as the system calls of a quantum.
	quantumCostBytes = 512
	// maxQuantaPerPoll and maxBytesPerPoll bound the work between two flushes.
	maxQuantaPerPoll = 64
	maxBytesPerPoll  = 2 * maxReadBytes
	// Under a small CPU quota that work would take many periods, in which no response is sent and no delay is measured.
	maxPollDuration = 10 * time.Millisecond
	// A socket with read priority may read priorityReadFactor times as much, so that its responses share the socket writes.
	priorityReadFactor = 8
	// Input that has waited for minPauseDuration, as in a paused process, can hold a request and its cancellation.
	// One quantum reads up to maxPausedReadBytes of it, so that the flush does not start such a request.
	minPauseDuration   = 100 * time.Millisecond
	maxPausedReadBytes = 1 << 20
	// The part of a backlog that exceeds the receive buffer waits in the client, for an unknown time.
	// So input counts as delayed by at least 1/backlogAgeDivisor of the time since its socket was last drained.
	backlogAgeDivisor = 4
	// A backlog holds renewals too. So small inputs overtake it for at most maxOvertakenTime,
	// and input that is mostly refused delays its socket's next read by only 1/refusedCostDivisor of its size.
	maxOvertakenTime   = time.Second
	refusedCostDivisor = 8
	// Exempt input still costs 1/exemptCostDivisor of its size, so that a flood of it leaves light sockets several quanta per round.
	exemptCostDivisor = 64
)

type scheduler struct {
	// readySlots holds slot indexes by the virtual start time of their next quantum.
	readySlots priorityQueue[int32]
	// virtualTime, in bytes, is at least the start time of the latest quantum.
	virtualTime      int64
	meanQuantumBytes int
	// exemptBytes is the sum of FlushQueue.ExemptInput during the current read.
	exemptBytes int
	// allowsOvertaking is the result of hasBurst after the latest quantum.
	allowsOvertaking bool
	// inputDelay is how long the input that is being handled has waited, and 0 between quanta.
	inputDelay       time.Duration
	renewalScanIndex int
	openLoopDetector openLoopDetector
	// tracksOverdueInput is set for a parkedPoller, which a proxy with one core has. On the pollers of saturated
	// replicas, postponing the watches showed no gain (journal/starved-proxy.md).
	tracksOverdueInput bool
	// overdueEndTime is when hasOverdueInput becomes false.
	overdueEndTime time.Duration
}

type readyState struct {
	// quantumTime is that of the last quantum. So is drainTime, which is 0 if it left input unread.
	quantumTime, drainTime time.Duration
	// readyEvents is non-zero exactly while the slot is in readySlots or has its quantum.
	readyEvents uint32
	// readyTime is when the socket last had no unread input, as far as the poller knows.
	readyTime time.Duration
	// markedBytes is the unread part of the input that the kernel held at markTime.
	markedBytes int32
	markTime    time.Duration
	// peakDelay is the longest time that marked input of the current backlog took to read.
	// Refusals shorten that time, but must continue until the backlog ends.
	peakDelay         time.Duration
	virtualFinishTime int64
}

func (p *Poller) markReady(slotIndex int32, events uint32) {
	slot := &p.slots[slotIndex]
	if slot.readyEvents == 0 {
		slot.readyTime, slot.markTime, slot.markedBytes, slot.peakDelay = p.now, p.now, 0, 0
		startTime := max(slot.virtualFinishTime, p.virtualTime)
		if p.allowsOvertaking && slot.socket != nil && events == unix.EPOLLIN && slot.socket.getUnreadBytes() <= maxSmallInputBytes {
			startTime = min(startTime, p.readySlots[0].key-1)
		} else if len(p.readySlots) > 0 && slot.socket != nil && p.inputLimit.HasLastingDelay(p.now) && slot.socket.HasReadPriority {
			startTime = max(slot.virtualFinishTime, p.readySlots[0].key-1)
		}
		p.readySlots.pushEntry(startTime, slotIndex)
		// The increment keeps arrivals in order, and lets a backlogged socket advance among ever new ones.
		p.virtualTime += max(quantumCostBytes/int64(len(p.readySlots)), 1)
	}
	slot.readyEvents |= events
}

func (p *Poller) serveReadySockets(flushQueue *FlushQueue) {
	startTime := clock.ReadMonotonic()
	p.prefetchReadySockets()
	for quantumCount, totalBytes := 0, 0; len(p.readySlots) > 0 && quantumCount < maxQuantaPerPoll && totalBytes < maxBytesPerPoll; quantumCount++ {
		p.loop.YieldAfterPause()
		if quantumCount > 0 && clock.ReadMonotonic()-startTime > p.getMaxPollDuration() {
			break
		}
		flushQueue.isInQuantum = true
		totalBytes += p.runRenewalQuantum(flushQueue)
		next := p.readySlots.popEntry()
		p.virtualTime = max(p.virtualTime, next.key)
		p.prefetchReadySockets()
		// Slots are allocated only in handleNotifications, so the pointer stays valid.
		slot := &p.slots[next.value]
		if socket := slot.socket; socket != nil {
			p.recordWait(slot)
			byteCount, remainingEvents := p.runQuantum(flushQueue, slot)
			totalBytes += socket.getPollCost(byteCount)
			if p.eventCount++; !socket.HasReadPriority {
				p.recordQuantumBytes(byteCount)
			}
			chargedBytes := max(byteCount-p.exemptBytes, byteCount/exemptCostDivisor)
			p.exemptBytes = 0
			if p.inputLimit.IsLimiting() {
				chargedBytes /= refusedCostDivisor
			}
			slot.readyEvents, slot.virtualFinishTime = remainingEvents, next.key+socket.getQuantumCost(chargedBytes, len(p.readySlots))
			if remainingEvents&unix.EPOLLIN == 0 {
				slot.readyTime = p.now
			}
			slot.markedBytes -= int32(byteCount)
		}
		if slot.socket == nil {
			slot.readyEvents = 0
			p.releaseSlot(next.value)
		} else if slot.readyEvents != 0 {
			p.readySlots.pushEntry(slot.virtualFinishTime, next.value)
			if slot.markedBytes <= 0 {
				slot.markedBytes, slot.markTime, slot.peakDelay = slot.socket.getUnreadBytes(), p.now, max(slot.peakDelay, p.now-slot.markTime)
			}
		}
		flushQueue.endQuantum()
	}
	p.inputDelay, p.allowsOvertaking = 0, p.hasBurst() && p.now-p.slots[p.readySlots[0].value].readyTime < maxOvertakenTime
}

// getMaxPollDuration is short during a burst, so that small requests overtake it. Each poll also runs
// the posted tasks, which would then take most of the time from overdue input.
func (p *Poller) getMaxPollDuration() time.Duration {
	if p.hasBurst() && !p.hasOverdueInput() {
		return maxBurstPollDuration
	}
	return maxPollDuration
}

func (s *Socket) getPollCost(byteCount int) int {
	if s.HasReadPriority {
		return byteCount / priorityReadFactor
	}
	return byteCount
}

// getQuantumCost gives a socket with read priority at least as many quanta as the other ready sockets together, up to quantumCostBytes of them.
func (s *Socket) getQuantumCost(byteCount, otherReadyCount int) int64 {
	if s.HasReadPriority {
		return int64(max(quantumCostBytes/(otherReadyCount+1), 1))
	}
	return int64(quantumCostBytes + byteCount)
}

func (p *Poller) runQuantum(flushQueue *FlushQueue, slot *pollerSlot) (byteCount int, remainingEvents uint32) {
	mayHaveWaited := slot.drainTime != 0 && p.now-slot.drainTime >= minPauseDuration
	if !slot.socket.HasReadPriority {
		p.openLoopDetector.recordInput(p.now - time.Duration(slot.socket.lastWriteTime.Load()))
	}
	p.inputDelay = max(slot.peakDelay, p.now-slot.markTime, (p.now-slot.readyTime)/backlogAgeDivisor)
	slot.drainTime, slot.quantumTime = 0, p.now
	for remainingEvents = slot.readyEvents; ; {
		var readBytes int
		readBytes, remainingEvents = slot.socket.handleEvents(p, flushQueue, remainingEvents)
		if byteCount += readBytes; remainingEvents == 0 {
			slot.drainTime = p.now
		} else {
			// A full read can hold thousands of calls, for which the remaining input has waited.
			p.now = clock.ReadMonotonic()
		}
		if !mayHaveWaited || remainingEvents&^hangUpEvents != unix.EPOLLIN || readBytes == 0 || byteCount >= maxPausedReadBytes || slot.socket == nil {
			return byteCount, remainingEvents
		}
		p.inputDelay = max(p.inputDelay, p.now-slot.markTime)
	}
}
