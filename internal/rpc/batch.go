package rpc

// Flusher is work that a Batch runs when it is flushed.
type Flusher interface {
	FlushBatch(batch *Batch)
}

// Batch collects work so that each connection is written once for many messages.
// The zero value is ready for use. One goroutine owns a Batch.
type Batch struct {
	// ReadGroup is deferred work that handlers extend with the reads of this batch. Its FlushBatch resets it.
	ReadGroup Flusher

	flushers []Flusher
}

// Defer schedules flusher for the next Flush. It does not remove duplicates.
func (b *Batch) Defer(flusher Flusher) {
	b.flushers = append(b.flushers, flusher)
}

// Flush runs the deferred work, including work that is deferred meanwhile. It never blocks on a socket.
func (b *Batch) Flush() {
	for index := 0; index < len(b.flushers); index++ {
		b.flushers[index].FlushBatch(b)
		b.flushers[index] = nil
	}
	b.flushers = b.flushers[:0]
}
