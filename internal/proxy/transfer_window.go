package proxy

import "time"

const (
	minTransferSlotCount = 2
	// windowGrowthInterval is the time after which a transferWindow doubles.
	windowGrowthInterval = 20 * time.Millisecond
)

// transferWindow limits the connections that receive one merged response at once. It grows while they wait for their
// clients. If they wait for the proxy's CPU time instead, more of them would only miss their deadlines together.
// The proxy's timers are late then, so only a punctual one counts.
type transferWindow struct {
	// slots has an element for each transfer, and for each of disabledCount slots that the window has not reached.
	slots         chan struct{}
	disabledCount int
	// growthTime is a time of readClock.
	growthTime time.Duration
	readClock  func() time.Duration
}

func newTransferWindow(maxSlotCount int, readClock func() time.Duration) *transferWindow {
	w := &transferWindow{slots: make(chan struct{}, max(maxSlotCount, minTransferSlotCount)), readClock: readClock}
	w.disabledCount = cap(w.slots) - minTransferSlotCount
	w.growthTime = readClock() + windowGrowthInterval
	for range w.disabledCount {
		w.slots <- struct{}{}
	}
	return w
}

func (w *transferWindow) hasFullSize() bool { return w.disabledCount == 0 }

// acquireSlot is for one goroutine.
func (w *transferWindow) acquireSlot() {
	for !w.hasFullSize() {
		select {
		case w.slots <- struct{}{}:
			return
		case <-time.After(w.growthTime - w.readClock()):
			w.handleTimer(w.readClock())
		}
	}
	w.slots <- struct{}{}
}

func (w *transferWindow) handleTimer(now time.Duration) {
	isLate := now-w.growthTime >= windowGrowthInterval
	w.growthTime = now + windowGrowthInterval
	if isLate {
		return
	}
	for range min(cap(w.slots)-w.disabledCount, w.disabledCount) {
		w.disabledCount--
		w.releaseSlot()
	}
}

func (w *transferWindow) releaseSlot() { <-w.slots }
