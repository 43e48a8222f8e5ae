package reactor

import (
	"testing"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
)

func connectUpstreamHandler(t *testing.T, poller *Poller) *recordingHandler {
	sockets := testutil.NewSocketPair(t)
	upstream := &recordingHandler{t: t, remote: sockets[1], socket: Socket{HasReadPriority: true}}
	testutil.RequireNoError(t, upstream.socket.Attach(&Conn{Conn: sockets[0]}, poller, upstream))
	upstream.socket.Notify()
	poller.Poll(new(FlushQueue), 0)
	return upstream
}

func newTestParkedPoller(t *testing.T) *parkedPoller {
	p := newParkedPoller(newTestPoller(t), new(Group))
	p.earliestWakeTime = NoDeadline
	return p
}

func TestPacedIterationReadsClientsOnlyWhenDue(t *testing.T) {
	p := newTestParkedPoller(t)
	client := connectHandler(t, p.Poller)
	upstream := connectUpstreamHandler(t, p.Poller)
	client.sendInput(0, 10)
	upstream.sendInput(0, 10)
	p.clientPollTime = clock.ReadMonotonic() + time.Hour
	wakeTime, _ := p.runPacedIteration()
	if client.byteCount != 0 || upstream.byteCount != 10 || wakeTime != p.clientPollTime {
		t.Fatalf("read %d bytes of the client and %d of the upstream, and wakes at %v; expected 0, 10 and %v",
			client.byteCount, upstream.byteCount, wakeTime, p.clientPollTime)
	}
	p.clientPollTime = clock.ReadMonotonic()
	wakeTime, _ = p.runPacedIteration()
	if delay := wakeTime - clock.ReadMonotonic(); client.byteCount != 10 || delay > clientPollInterval {
		t.Errorf("read %d bytes of the client, and wakes in %v; expected 10 and at most %v",
			client.byteCount, delay, clientPollInterval)
	}
}

func TestUpstreamInputIsNoSignOfClosedLoop(t *testing.T) {
	poller := newTestPoller(t)
	client := connectHandler(t, poller)
	upstream := connectUpstreamHandler(t, poller)
	upstream.socket.lastWriteTime.Store(int64(NoDeadline))
	client.socket.lastWriteTime.Store(int64(-time.Hour))
	client.sendInput(0, 10)
	upstream.sendInput(0, 10)
	poller.Poll(new(FlushQueue), 0)
	if !poller.openLoopDetector.isOpenLoop() {
		t.Errorf("score is %d, expected a positive one", poller.openLoopDetector.score)
	}
}

type cancelableTask struct {
	FlusherFunc
	isObsolete bool
}

func (c *cancelableTask) CancelIfObsolete() bool { return c.isObsolete }

func TestObsoleteTimerDoesNotWakeIdlePoller(t *testing.T) {
	p := newTestParkedPoller(t)
	firstTime := clock.ReadMonotonic() + time.Hour
	secondTime := firstTime + time.Hour
	task := new(cancelableTask)
	p.GetExecutor().PostAt(firstTime, task)
	p.GetExecutor().PostAt(secondTime, FlusherFunc(nil))
	for _, expectedTime := range []time.Duration{firstTime, secondTime} {
		if wakeTime, _ := p.runUnpacedIteration(); wakeTime != expectedTime {
			t.Errorf("with isObsolete %v, wakeTime is %v, expected %v", task.isObsolete, wakeTime, expectedTime)
		}
		task.isObsolete = true
	}
}
