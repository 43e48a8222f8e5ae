package snapshot

import (
	"iter"
	"time"

	"quorate/internal/kv"
	"quorate/internal/platform/clock"
	"quorate/internal/storage/vfs"
)

const (
	// tableSpillDelay is the time for which unsent tables may keep the state of their capture in memory.
	tableSpillDelay = time.Second
	// tableMemoryFactor is about the highest memory of tables per byte of their encoding.
	tableMemoryFactor = 16
)

// outgoingTables holds the unsent part of a kv.Tables. Outgoing.mutex guards it.
type outgoingTables struct {
	kv.Tables
	// pullPart and stopEncoding are set while the encoding runs.
	pullPart     func() ([]byte, bool)
	stopEncoding func()
	startTime    time.Duration
	// spilledParts precede the results of pullPart.
	spilledParts []blobInfo
}

func (t *outgoingTables) startEncoding() {
	t.pullPart, t.stopEncoding = iter.Pull(t.Parts)
	t.Parts = nil
	t.startTime = clock.ReadMonotonic()
}

// finishEncoding releases the capture.
func (t *outgoingTables) finishEncoding() {
	if t.pullPart != nil {
		t.stopEncoding()
		t.pullPart = nil
		t.stopEncoding = nil
	}
}

// encodePart returns nil after the last part. The result is valid until the next call.
func (t *outgoingTables) encodePart() []byte {
	if t.pullPart == nil {
		return nil
	}
	part, hasPart := t.pullPart()
	if !hasPart {
		t.finishEncoding()
	}
	return part
}

// writeTables passes the image's tables to write.
func (o *Outgoing) writeTables(write func(part []byte) error) error {
	if o.tables.Length == 0 {
		return nil
	}
	o.mutex.Lock()
	o.tables.startEncoding()
	o.mutex.Unlock()
	defer func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.dropTables()
	}()
	var part []byte
	for remainingBytes := o.tables.Length; remainingBytes > 0; remainingBytes -= len(part) {
		var err error
		if part, err = o.takeTablePart(part[:0]); err != nil {
			return newSpillError(err)
		}
		if err := write(part); err != nil {
			return err
		}
	}
	return nil
}

// takeTablePart returns the next part, which must exist. It may use the memory of buffer.
func (o *Outgoing) takeTablePart(buffer []byte) ([]byte, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.spillError != nil {
		return nil, o.spillError
	}
	if len(o.tables.spilledParts) > 0 {
		spilled := o.tables.spilledParts[0]
		o.tables.spilledParts = o.tables.spilledParts[1:]
		return o.store.takeStagedBlob(spilled)
	}
	part := o.tables.encodePart()
	if len(part) == 0 {
		panic("write snapshot stream: the tables are shorter than their Length")
	}
	return append(buffer, part...), nil
}

// spillTables is spillChunks for the next part of large tables that wait for a slow reader. The state machine may
// replace all their entries meanwhile, which only the end of the encoding frees.
func (o *Outgoing) spillTables() (hasMore bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	tables := &o.tables
	isDue := tables.pullPart != nil && clock.ReadMonotonic()-tables.startTime >= tableSpillDelay &&
		int64(tables.Length)*tableMemoryFactor > max(o.getMaxRetainedBytes(), largeWriteBytes)
	if !isDue && len(tables.spilledParts) == 0 {
		return false
	}
	err := o.store.checkFreeSpace()
	var part []byte
	if err == nil && isDue {
		part = tables.encodePart()
	}
	if len(part) > 0 {
		var spilled blobInfo
		err = o.store.stageBlob(&spilled, part, vfs.AllocateBlocks(min(len(part), reducedWriteBytes)))
		tables.spilledParts = append(tables.spilledParts, spilled)
	}
	if err != nil {
		o.failStream(err)
	}
	return err == nil && len(part) > 0
}

// dropTables releases the memory and the files of the unsent parts. The caller holds o.mutex.
func (o *Outgoing) dropTables() {
	o.tables.finishEncoding()
	if len(o.tables.spilledParts) > 0 {
		o.store.removeStagedBlobs(o.tables.spilledParts...)
		o.tables.spilledParts = nil
	}
}
