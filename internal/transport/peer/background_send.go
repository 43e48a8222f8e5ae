package peer

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"quorate/internal/raft"
)

// backgroundFrame waits for the sender goroutine of its connection.
type backgroundFrame struct {
	kind frameKind
	// byteCount is about the size of the payload.
	byteCount   int
	mayCompress bool
	encodeParts func(buffer []byte) [][]byte
}

// encodingBuffer has room for the copied parts of nearly every frame.
type encodingBuffer [1<<20 + 256<<10]byte

var encodingBufferPool = sync.Pool{New: func() any { return new(encodingBuffer) }}

// SendInBackground is Send for a large frame of about byteCount bytes. Another goroutine calls encodeParts with an empty
// buffer and then checksums and writes the result, so that the caller's core does not do this once per peer.
func (t *Transport) SendInBackground(to raft.MemberID, byteCount int, mayCompress bool, encodeParts func(buffer []byte) [][]byte) {
	if c := t.findActiveConnection(to); c != nil {
		c.sendMutex.Lock()
		defer c.sendMutex.Unlock()
		c.hasSent = true
		c.enqueueFrameLocked(backgroundFrame{kindData, byteCount, mayCompress, encodeParts})
	}
}

// enqueueCopyLocked keeps a frame behind those that wait for the sender goroutine.
func (c *connection) enqueueCopyLocked(kind frameKind, payload []byte) {
	copied := bytes.Clone(payload)
	c.enqueueFrameLocked(backgroundFrame{kind, len(copied), false, func([]byte) [][]byte { return [][]byte{copied} }})
}

func (c *connection) enqueueFrameLocked(frame backgroundFrame) {
	if c.backgroundBytes > maxQueuedBytes {
		c.cancel(errQueueFull)
	}
	if c.ctx.Err() != nil {
		return
	}
	c.backgroundFrames = append(c.backgroundFrames, frame)
	c.backgroundBytes += frame.byteCount
	if len(c.backgroundFrames) == 1 {
		go c.runSender(frame)
	}
}

// runSender writes backgroundFrames, which start with frame, until none is left.
func (c *connection) runSender(frame backgroundFrame) {
	buffer := encodingBufferPool.Get().(*encodingBuffer)
	defer encodingBufferPool.Put(buffer)
	for hasMore := true; hasMore; {
		if c.ctx.Err() == nil {
			kind, parts := frame.kind, frame.encodeParts(buffer[:0])
			if frame.mayCompress {
				kind, parts = kindCompressedData, [][]byte{s2.Encode(buffer[:], slices.Concat(parts...))}
			}
			if err := c.writeFrame(kind, parts...); err != nil {
				c.cancel(err)
			}
		}
		c.sendMutex.Lock()
		c.backgroundBytes -= frame.byteCount
		c.backgroundFrames[0], c.backgroundFrames = backgroundFrame{}, c.backgroundFrames[1:]
		if hasMore = len(c.backgroundFrames) > 0; hasMore {
			frame = c.backgroundFrames[0]
		}
		c.sendMutex.Unlock()
	}
}
