package gateway

import (
	"io"
	"sync"
	"time"

	"quorate/internal/platform/cores"
	"quorate/internal/platform/eventloop"
)

const slotsPerCore = 0.5

// coreSlots bounds the goroutines that transcode at the same time, in FIFO order. More of them than
// processors would delay the pollers and the replica's loops, which pass through the same run queue.
type coreSlots struct {
	mutex sync.Mutex
	// Each signal of grants passes a slot to one waiter.
	grants                                sync.Cond
	slotCount, freeSlotCount, waiterCount int
	pacer                                 eventloop.QuotaPacer
}

func newCoreSlots(coreCount int) *coreSlots {
	s := &coreSlots{slotCount: max(int(slotsPerCore*float64(coreCount)), 1)}
	s.freeSlotCount, s.grants.L = s.slotCount, &s.mutex
	return s
}

func (s *coreSlots) countDisabledSlots() int {
	return cores.CountDisabledSlots(s.slotCount, slotsPerCore, 1)
}

func (s *coreSlots) acquireSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeSlotCount > s.countDisabledSlots() {
		s.freeSlotCount--
	} else {
		s.waiterCount++
		s.grants.Wait()
	}
	s.pacer.StartWork()
}

func (s *coreSlots) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	idleDuration := s.pacer.FinishWork()
	if idleDuration == 0 {
		s.assignSlotLocked()
		return
	}
	time.AfterFunc(idleDuration, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.assignSlotLocked()
	})
}

func (s *coreSlots) assignSlotLocked() {
	if s.waiterCount == 0 || s.freeSlotCount < s.countDisabledSlots() {
		s.freeSlotCount++
	} else {
		s.waiterCount--
		s.grants.Signal()
	}
}

// runWithoutSlot lets the holder of a slot block in wait.
func (s *coreSlots) runWithoutSlot(wait func() error) error {
	s.releaseSlot()
	defer s.acquireSlot()
	return wait()
}

// yieldingWriter is for the holder of a slot, which it releases during each write.
type yieldingWriter struct {
	writer io.Writer
	slots  *coreSlots
}

func (w yieldingWriter) Write(data []byte) (byteCount int, err error) {
	err = w.slots.runWithoutSlot(func() error {
		byteCount, err = w.writer.Write(data)
		return err
	})
	return byteCount, err
}
