package gateway

import (
	"net/http/httptest"
	"testing"
	"time"

	"quorate/internal/platform/budget"
)

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestRestOfSplitDocumentUsesNoMemory(t *testing.T) {
	const poolBytes = 8 * segmentBytes
	pool, recorder := budget.New(poolBytes), httptest.NewRecorder()
	writer := &chunkWriter{
		slots: newCoreSlots(1), writer: deadlineRecorder{recorder}, pool: pool, memory: budget.New(1 << 30).NewReservation(budget.ClientPath{}),
	}
	writer.slots.acquireSlot()
	const segmentCount = 20
	for index := range segmentCount {
		if _, _ = writer.Write(make([]byte, segmentBytes)); recorder.Body.Len() > 0 && pool.GetReservedBytes() > 0 {
			t.Fatalf("%d bytes are reserved after segment %d, expected none once a chunk has been written", pool.GetReservedBytes(), index)
		}
	}
	if writer.finishDocument(""); writer.err != nil || recorder.Body.Len() != segmentCount*segmentBytes {
		t.Errorf("the body has %d bytes with error %v, expected %d", recorder.Body.Len(), writer.err, segmentCount*segmentBytes)
	}
}
