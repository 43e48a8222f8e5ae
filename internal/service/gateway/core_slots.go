package gateway

import "io"

// coreSlots bounds the goroutines that transcode at the same time, in FIFO order. More of them than
// processors would delay the pollers and the replica's loops, which pass through the same run queue.
type coreSlots chan struct{}

func (s coreSlots) acquireSlot() { s <- struct{}{} }

func (s coreSlots) releaseSlot() { <-s }

// runWithoutSlot lets the holder of a slot block in wait.
func (s coreSlots) runWithoutSlot(wait func() error) error {
	s.releaseSlot()
	defer s.acquireSlot()
	return wait()
}

// yieldingWriter is for the holder of a slot, which it releases during each write.
type yieldingWriter struct {
	writer io.Writer
	slots  coreSlots
}

func (w yieldingWriter) Write(data []byte) (byteCount int, err error) {
	err = w.slots.runWithoutSlot(func() error {
		byteCount, err = w.writer.Write(data)
		return err
	})
	return byteCount, err
}
