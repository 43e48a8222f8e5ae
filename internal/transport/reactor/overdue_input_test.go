package reactor

import "testing"

func TestOverdueInputLengthensPollsOfBurst(t *testing.T) {
	poller := newParkedPoller(newTestPoller(t), nil).Poller
	var handlers []*recordingHandler
	for range 4 * maxQuantaPerPoll {
		handlers = append(handlers, connectHandler(t, poller))
	}
	for _, handler := range handlers {
		handler.sendInput(0, 4000)
	}
	flushQueue := new(FlushQueue)
	for !poller.hasBurst() {
		poller.Poll(flushQueue, 0)
	}
	for index := range poller.slots {
		poller.slots[index].readyTime -= maxTurnWait
		poller.slots[index].quantumTime -= maxTurnWait
	}
	poller.Poll(flushQueue, 0)
	if !flushQueue.HasOverdueInput() || poller.getMaxPollDuration() != maxPollDuration {
		t.Errorf("HasOverdueInput is %t and a poll lasts %v, expected true and %v",
			flushQueue.HasOverdueInput(), poller.getMaxPollDuration(), maxPollDuration)
	}
	poller.now = poller.overdueEndTime
	if flushQueue.HasOverdueInput() || poller.getMaxPollDuration() != maxBurstPollDuration {
		t.Errorf("at overdueEndTime, HasOverdueInput is %t and a poll lasts %v, expected false and %v",
			flushQueue.HasOverdueInput(), poller.getMaxPollDuration(), maxBurstPollDuration)
	}
}

func TestBackloggedSocketThatHasItsTurnsIsNotOverdue(t *testing.T) {
	poller := newParkedPoller(newTestPoller(t), nil).Poller
	poller.readySlots.pushEntry(0, 0)
	poller.now = 10 * maxTurnWait
	poller.recordWait(&pollerSlot{readyState: readyState{quantumTime: poller.now - maxTurnWait/2}})
	if poller.hasOverdueInput() {
		t.Errorf("hasOverdueInput is true %v after the socket's last quantum, expected false", maxTurnWait/2)
	}
}
