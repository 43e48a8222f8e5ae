package eventloop

import (
	"testing"
	"time"
)

func TestPacingFollowsRateAndLoadKind(t *testing.T) {
	threads := &Threads{}
	pacer, now := Pacer{MinEventsPerSecond: 20_000, Threads: threads}, time.Hour
	const minInterval = 100 * time.Microsecond
	for index, step := range []struct {
		eventsPerSecond                    int
		hasOpenLoopLoad, hasClosedLoopLoad bool
		// expectedInterval is 0 if the loop is not paced.
		expectedInterval time.Duration
	}{
		{900, true, false, 0},
		{4000, true, false, MaxOpenLoopInterval},
		{15_000, true, false, 200 * time.Microsecond},
		{4000, true, true, 0},
		{4000, false, false, 0},
		{100_000, false, true, minInterval},
	} {
		var interval time.Duration
		for range 5 {
			now += rateWindow
			if step.hasOpenLoopLoad {
				threads.RecordLoadKind(now, true)
			}
			if step.hasClosedLoopLoad {
				threads.RecordLoadKind(now, false)
			}
			if interval = 0; pacer.RecordEvents(now, step.eventsPerSecond/int(time.Second/rateWindow)) {
				interval = pacer.GetInterval(minInterval)
			}
		}
		if interval != step.expectedInterval {
			t.Errorf("step %d: interval is %v, expected %+v", index, interval, step)
		}
	}
}
