package eventloop

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Under light load all loops share one core. Waking a loop on another, idle core takes an inter-processor
// interrupt and that core's exit from its sleep state, which cost more than the request (journal/light-load.md).
const (
	packingInterval = 25 * time.Millisecond
	// The loops spread after one interval in which they used more than maxPackedUsage of the core.
	maxPackedUsage = 0.9
	// They share one again when their average usage, in cores, is below minSpreadUsage.
	// The average restarts at initialSpreadUsage, which makes them stay apart for several intervals.
	minSpreadUsage     = 1.0
	initialSpreadUsage = 2.0
	usageWeight        = 0.1
	// The loops leave a shared core that is idle for less than minKeptIdleShare, for one with minSelectedIdleShare.
	minKeptIdleShare     = 0.2
	minSelectedIdleShare = 0.6
	noCore               = -1
)

// packingPolicy decides whether the loops share a core.
type packingPolicy struct {
	startTime    time.Duration
	cpuTime      time.Duration
	averageUsage float64
	isPacked     bool
}

func (p *packingPolicy) recordUsage(now, cpuTime time.Duration) {
	p.cpuTime += cpuTime
	if now-p.startTime < packingInterval {
		return
	}
	usage := float64(p.cpuTime) / float64(now-p.startTime)
	p.startTime, p.cpuTime = now, 0
	if p.averageUsage += usageWeight * (usage - p.averageUsage); p.isPacked && usage > maxPackedUsage {
		p.averageUsage = initialSpreadUsage
	}
	p.isPacked = p.averageUsage < minSpreadUsage && usage <= minSpreadUsage
}

// recordUsage counts the CPU time of one loop's quantum, and moves the loops if the policy or spareCore has changed.
func (t *Threads) recordUsage(now, cpuTime time.Duration) {
	t.unrecordedCPUTime.Add(int64(cpuTime))
	// A loop that waited for the mutex would be handed back through another thread.
	if !t.mutex.TryLock() {
		return
	}
	defer t.mutex.Unlock()
	t.packing.recordUsage(now, time.Duration(t.unrecordedCPUTime.Swap(0)))
	t.placeThreadsLocked()
}

// SpreadLoops ends the sharing of a core without waiting for the interval's end. A poller calls it while it is far behind.
func (t *Threads) SpreadLoops(now time.Duration) {
	if t.cores != nil && t.mutex.TryLock() {
		defer t.mutex.Unlock()
		t.packing = packingPolicy{startTime: now, averageUsage: initialSpreadUsage}
		t.placeThreadsLocked()
	}
}

// placeThreadsLocked applies the policies. While the loops park, any thread may run them, so all threads share the core. Linux hands
// a quota to one core at a time, in slices of 5 ms. Under a small one, each wake-up on another core would wait for a later period.
func (t *Threads) placeThreadsLocked() {
	sharedCore := noCore
	if t.packing.isPacked || t.parking.isParking {
		sharedCore = int(t.spareCore.Load())
	}
	isConfined := t.parking.isParking && sharedCore != noCore
	if t.cores == nil || (sharedCore == t.sharedCore && isConfined == t.isConfined) {
		return
	}
	threadIDs := maps.Keys(t.owners)
	if isConfined || t.isConfined {
		threadIDs = t.iterateThreadIDs
	}
	t.sharedCore, t.isConfined = sharedCore, isConfined
	for threadID := range threadIDs {
		t.setAffinity(threadID, t.getCoresLocked(t.owners[threadID]))
	}
}

// getCoresLocked takes nil for a thread without a loop.
func (t *Threads) getCoresLocked(loop *Loop) []int {
	switch {
	case loop == nil && t.hasExclusivePollerCores:
		return t.cores[t.pollerCount:]
	case loop == nil && !t.isConfined:
		return t.cores
	case t.sharedCore == noCore:
		return loop.cores
	}
	return []int{t.sharedCore}
}

// selectSpareCore sets spareCore by the cores' idle time since previous, and returns the next value of previous.
func (t *Threads) selectSpareCore(previous procfs.Stat, interval time.Duration) (current procfs.Stat) {
	// After an error no core appears idle, so the loops stay apart.
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		current, _ = fileSystem.Stat()
	}
	getIdleShare := func(core int) float64 {
		return (current.CPU[int64(core)].Idle + current.CPU[int64(core)].Iowait - previous.CPU[int64(core)].Idle - previous.CPU[int64(core)].Iowait) / interval.Seconds()
	}
	if previous.CPU == nil || getIdleShare(int(t.spareCore.Load())) >= minKeptIdleShare {
		return current
	}
	selected := noCore
	if candidates := slices.DeleteFunc(slices.Clone(t.cores), func(core int) bool { return getIdleShare(core) < minSelectedIdleShare }); len(candidates) > 0 {
		selected = candidates[rand.IntN(len(candidates))]
	}
	t.spareCore.Store(int64(selected))
	return current
}
