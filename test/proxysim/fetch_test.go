package proxysim

import (
	"testing"
	"time"
)

// A host leaves its saturated rack proxy during the fetch of a put's response, whose outcome the session has dropped.
func TestSaturatedRackProxiesDeliverLargeWriteResponse(t *testing.T) {
	t.Parallel()
	// That happens in seeds 2 and 15.
	for seed := range uint64(16) {
		w := newWorld(t, seed)
		if len(w.racks) == 0 {
			continue
		}
		for _, k := range w.listWorkers() {
			k.meanInterval = 60 * time.Millisecond
			if k.host == w.hosts[0] {
				k.meanInterval = time.Millisecond
			}
			k.largeValuePercent = 90
			k.runCalls()
		}
		w.advanceTime(time.Second)
		w.latencyExcuseTime = w.now + 5*time.Second
		w.racks[0].timePerKilobyte = 2 * time.Millisecond
		w.advanceTime(4 * time.Second)
	}
}
