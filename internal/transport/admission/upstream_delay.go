package admission

import "time"

// On a saturated network a proxy's calls wait in socket buffers and switches, and its renewals wait with them.
// As in CoDel, a queue counts as standing if no response was fast for a while. A failover delays only one burst of responses.
const (
	// toleratedLatency exceeds that of a read between distant replicas.
	toleratedLatency = time.Second
	minStandingTime  = time.Second
	// maxResponseGap ends a standing queue, so that an upstream that has failed causes no refusals.
	maxResponseGap = 3 * time.Second
	// minConcurrentCalls exempts a slow upstream that the proxy hardly uses.
	minConcurrentCalls = 4
)

// UpstreamDelay detects a standing queue between a proxy and the replicas. The zero value is ready for use.
type UpstreamDelay struct {
	// The fields describe the latest consecutive responses that exceeded toleratedLatency.
	firstTime, lastTime, lastLatency, totalLatency time.Duration
}

// RecordResponse counts a response that arrived at now.
func (d *UpstreamDelay) RecordResponse(now, latency time.Duration) {
	if latency <= toleratedLatency {
		*d = UpstreamDelay{}
		return
	}
	if d.totalLatency == 0 || now-d.lastTime > maxResponseGap {
		*d = UpstreamDelay{firstTime: now}
	}
	d.lastTime, d.lastLatency, d.totalLatency = now, latency, d.totalLatency+latency
}

// GetDelay returns the delay of a standing queue, for Controller.ShouldRefuseCall, or 0.
func (d *UpstreamDelay) GetDelay(now time.Duration) time.Duration {
	if duration := d.lastTime - d.firstTime; duration < minStandingTime || d.totalLatency < minConcurrentCalls*duration || now-d.lastTime > maxResponseGap {
		return 0
	}
	return d.lastLatency - toleratedLatency
}
