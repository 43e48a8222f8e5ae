package reactor

import (
	"testing"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
)

func TestDeferralEndsBeforeInputIsNeeded(t *testing.T) {
	const passDuration = 600 * time.Microsecond
	// An overload has left a duration that prevents deferrals.
	d := inputDeferral{catchUpDuration: MaxInputDeferral}
	now := time.Hour
	for index := range 300 {
		d.setNeededTime(now + 4*time.Millisecond)
		d.updateResumeTime(now, now)
		if lead := d.neededTime - d.resumeTime; index >= 200 && (lead < passDuration || lead > 2*passDuration) {
			t.Fatalf("deferral %d ends %v before the input is needed, expected a little over %v", index, lead, passDuration)
		}
		d.updateResumeTime(d.resumeTime+passDuration, d.resumeTime)
		now = d.neededTime + passDuration
	}
	d.neededTime = now + time.Second
	if d.updateResumeTime(now, now); d.resumeTime != now+MaxInputDeferral {
		t.Errorf("a long deferral lasts %v, expected %v", d.resumeTime-now, MaxInputDeferral)
	}
	d.neededTime = 0
	if d.updateResumeTime(now, 0); d.resumeTime != now {
		t.Errorf("a withdrawn deferral lasts %v, expected 0", d.resumeTime-now)
	}
}

func TestDeferringPollerServesOnlyPrioritySocketsAndTasks(t *testing.T) {
	poller := newTestPoller(t)
	client, sockets := connectHandler(t, poller), testutil.NewSocketPair(t)
	upstream := &recordingHandler{t: t, remote: sockets[1], socket: Socket{HasReadPriority: true}}
	testutil.RequireNoError(t, upstream.socket.Attach(&Conn{Conn: sockets[0]}, poller, upstream))
	upstream.socket.Notify()
	poller.Poll(new(FlushQueue), 0)

	taskCount := 0
	requireProgress := func(start func(), expected [3]int) {
		t.Helper()
		poller.prepareWait(false)
		start()
		poller.handleEvents(new(FlushQueue), poller.waitDuringDeferral(NoDeadline))
		if actual := [3]int{upstream.byteCount, taskCount, client.byteCount}; actual != expected {
			t.Fatalf("upstream bytes, tasks and client bytes are %v, expected %v", actual, expected)
		}
	}
	poller.deferral = inputDeferral{resumeTime: clock.ReadMonotonic() + time.Minute}
	client.sendInput(0, 10)
	requireProgress(func() { upstream.sendInput(0, 10) }, [3]int{10, 0, 0})
	requireProgress(func() { poller.GetExecutor().Post(FlusherFunc(func(*FlushQueue) { taskCount++ })) }, [3]int{10, 1, 0})
	poller.deferral.resumeTime = clock.ReadMonotonic()
	requireProgress(func() { upstream.sendInput(10, 10) }, [3]int{20, 1, 10})
	if poller.updateDeferral() {
		t.Error("the deferral continues after its input was handled")
	}
}
