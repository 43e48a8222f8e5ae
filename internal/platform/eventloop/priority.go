package eventloop

import "golang.org/x/sys/unix"

// SharePollerCores gives the pollers the priority of the threads without a loop, until endSharing is called once.
// It is for urgent work in goroutines, to which saturated pollers would leave a tenth of a core. Calls may overlap.
func (t *Threads) SharePollerCores() (endSharing func()) {
	t.addShares(1)
	return func() { t.addShares(-1) }
}

func (t *Threads) addShares(delta int) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.shareCount += delta
	for threadID, loop := range t.owners {
		if loop.isPoller {
			// This fails without the privilege for niceDecrement. All threads then have one priority anyway.
			_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, int(t.getNiceLocked(loop)))
		}
	}
}

func (t *Threads) getNiceLocked(loop *Loop) int32 {
	if loop.isPoller && t.shareCount > 0 {
		return t.nice
	}
	return t.nice - niceDecrement
}
