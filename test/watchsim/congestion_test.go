package watchsim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/service/watch"
)

func TestProxyCatchesUpOverLinkWithLessThanTwiceTheEventRate(t *testing.T) {
	const historyBytes, eventsPerStep, outageStepCount, recoveryStepCount, watcherCount = 64 << 10, 50, 60, 240, 3
	limits := watch.GetDefaultLimits(1 << 30)
	limits.PageBytes, limits.BufferBytes = 16<<10, 32<<10
	w := newWorld(t, 1, limits)
	p := w.addProxy(historyBytes, w.addReplica().node)
	p.windowBytes = 512
	var watches []*clientWatch
	for range watcherCount {
		watches = append(watches, w.openClient(p.node, "", defaultWindowBytes).createWatch(newPrefixRequest("a/")))
	}
	w.settleWork()
	runStep := func() {
		for range eventsPerStep {
			w.putKeys(40, fmt.Sprint("a/", w.random.Uint64()))
		}
		w.runFor(50 * time.Millisecond)
	}
	// The first step fills the window, so the second has the size of a compressed update.
	runStep()
	link, initialBytes := p.feedPipe, p.feedPipe.responseBytes
	runStep()
	permittedBytes, bytesPerStep := link.responseBytes, (link.responseBytes-initialBytes)*3/2
	link.setStalled(true)
	for step := range outageStepCount + recoveryStepCount {
		if runStep(); step >= outageStepCount {
			permittedBytes += bytesPerStep
			link.readBytes(permittedBytes - link.responseBytes + link.unreadBytes)
		}
	}
	w.settleWork()
	for _, open := range watches {
		open.expectOpen(t, (2+outageStepCount+recoveryStepCount)*eventsPerStep)
	}
}
