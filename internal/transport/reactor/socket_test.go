package reactor

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"quorate/internal/testutil"
)

// recordingHandler checks that its input is the sequence of buildInput.
type recordingHandler struct {
	t         *testing.T
	socket    Socket
	remote    net.Conn
	byteCount int
	err       error
}

func buildInput(offset, byteCount int) []byte {
	input := make([]byte, byteCount)
	for index := range input {
		input[index] = byte((offset + index) % 251)
	}
	return input
}

// HandleInput consumes records of ten bytes.
func (h *recordingHandler) HandleInput(flushQueue *FlushQueue, input []byte) ([]byte, error) {
	if !bytes.Equal(input, buildInput(h.byteCount, len(input))) {
		h.t.Errorf("input at offset %d differs from what was sent", h.byteCount)
	}
	consumedBytes := len(input) / 10 * 10
	h.byteCount += consumedBytes
	return input[consumedBytes:], nil
}

func (*recordingHandler) HandleWritable() bool                   { return false }
func (*recordingHandler) HandleNotification(*FlushQueue)         {}
func (*recordingHandler) HandleTimer(*FlushQueue, time.Duration) {}

func (h *recordingHandler) HandleError(_ *FlushQueue, err error) {
	h.err = err
	h.socket.Unregister()
	h.socket.Close()
}

func (h *recordingHandler) sendInput(offset, byteCount int) {
	testutil.RequireResult(h.remote.Write(buildInput(offset, byteCount)))(h.t)
}

func newTestPoller(t *testing.T) *Poller {
	poller := testutil.RequireResult(NewPoller())(t)
	t.Cleanup(poller.Close)
	return poller
}

func connectHandler(t *testing.T, poller *Poller) *recordingHandler {
	sockets := testutil.NewSocketPair(t)
	handler := &recordingHandler{t: t, remote: sockets[1]}
	testutil.RequireNoError(t, handler.socket.Attach(&Conn{Conn: sockets[0]}, poller, handler))
	handler.socket.Notify()
	poller.Poll(new(FlushQueue), 0)
	return handler
}

func TestLightSocketOvertakesBackloggedOnes(t *testing.T) {
	const heavyCount, heavyBytes = 50, maxReadBytes + 8
	poller := newTestPoller(t)
	light := connectHandler(t, poller)
	var heavyHandlers []*recordingHandler
	for range heavyCount {
		heavyHandlers = append(heavyHandlers, connectHandler(t, poller))
	}
	for _, heavy := range heavyHandlers {
		heavy.sendInput(0, heavyBytes)
	}
	for slices.ContainsFunc(heavyHandlers, func(heavy *recordingHandler) bool { return heavy.byteCount == 0 }) {
		poller.Poll(new(FlushQueue), 0)
	}
	for index := range 10 {
		light.sendInput(10*index, 10)
		if poller.Poll(new(FlushQueue), 0); light.byteCount != 10*(index+1) {
			t.Fatalf("request %d of the light socket waits behind %d ready sockets", index, len(poller.readySlots))
		}
	}
	for range heavyCount {
		poller.Poll(new(FlushQueue), 0)
	}
	for index, heavy := range heavyHandlers {
		if heavy.byteCount != heavyBytes {
			t.Fatalf("heavy socket %d received %d bytes, expected %d", index, heavy.byteCount, heavyBytes)
		}
	}
}

func TestOverdueSocketWithRenewalsOvertakesLighterOnes(t *testing.T) {
	const heavyBytes = 100_000
	poller := newTestPoller(t)
	renewing, other := connectHandler(t, poller), connectHandler(t, poller)
	renewing.socket.CarriesRenewals = true
	handlers := []*recordingHandler{renewing, other}
	for range 4 * maxQuantaPerPoll {
		handlers = append(handlers, connectHandler(t, poller))
	}
	renewing.sendInput(0, heavyBytes)
	other.sendInput(0, heavyBytes)
	// One poll may end at maxPollDuration.
	for renewing.byteCount+other.byteCount < 2*heavyBytes {
		poller.Poll(new(FlushQueue), 0)
	}
	for _, handler := range handlers {
		handler.sendInput(handler.byteCount, 10)
	}
	poller.Poll(new(FlushQueue), 0)
	// The process may be younger than the delay.
	poller.inputLimit.StartInput(-time.Hour, time.Hour, 0)
	for index := range poller.slots {
		slot := &poller.slots[index]
		slot.readyTime, slot.markTime, slot.quantumTime = poller.now-2*maxRenewalWait, poller.now-2*maxRenewalWait, poller.now-2*maxRenewalWait
	}
	// These are the quanta of one poll, unless it ends at maxPollDuration.
	for endCount := poller.eventCount + maxQuantaPerPoll; poller.eventCount < endCount && renewing.byteCount == heavyBytes; {
		poller.Poll(new(FlushQueue), 0)
	}
	if renewing.byteCount != heavyBytes+10 || other.byteCount != heavyBytes {
		t.Errorf("the heavy sockets with and without renewals received %d and %d bytes, expected %d and %d", renewing.byteCount, other.byteCount, heavyBytes+10, heavyBytes)
	}
}

func TestSmallRequestOvertakesBurst(t *testing.T) {
	poller := newTestPoller(t)
	light := connectHandler(t, poller)
	var burstHandlers []*recordingHandler
	for range 3 * maxQuantaPerPoll {
		burstHandlers = append(burstHandlers, connectHandler(t, poller))
	}
	for _, handler := range burstHandlers {
		handler.sendInput(0, 4000)
	}
	for burstHandlers[10].byteCount == 0 {
		poller.Poll(new(FlushQueue), 0)
	}
	light.sendInput(0, 10)
	if poller.Poll(new(FlushQueue), 0); light.byteCount != 10 {
		t.Fatalf("the small request waits behind %d ready sockets", len(poller.readySlots))
	}
}

func TestEndOfInputFollowsInputOfTheSameEvent(t *testing.T) {
	poller := newTestPoller(t)
	handler := connectHandler(t, poller)
	handler.sendInput(0, 10)
	testutil.RequireNoError(t, handler.remote.Close())
	if poller.Poll(new(FlushQueue), 0); handler.byteCount != 10 || !errors.Is(handler.err, io.EOF) {
		t.Fatalf("handler received %d bytes and the error %v, expected 10 and io.EOF", handler.byteCount, handler.err)
	}
}

func TestPriorityQueueAgreesWithSorting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue priorityQueue[int64]
	var expected []int64
	for range 5000 {
		if key := random.Int64N(100); len(expected) == 0 || random.IntN(5) < 3 {
			queue.pushEntry(key, key)
			expected = append(expected, key)
			continue
		}
		slices.Sort(expected)
		if entry := queue.popEntry(); entry.key != expected[0] || entry.value != expected[0] {
			t.Fatalf("entry is %v, expected the key and value %d", entry, expected[0])
		}
		expected = expected[1:]
	}
}
