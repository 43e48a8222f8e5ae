package route

import "time"

const (
	// A feed whose Traffic.MoveDuration is below minLargeFeedDuration follows the active upstream.
	minLargeFeedDuration = 10 * time.Millisecond
	// A larger one leaves an unusable upstream after about minFailureTime plus feedStallFactor times that duration.
	feedStallFactor = 4
	// It leaves one that is slow, leads or is in another zone after about feedPreferenceDelay.
	feedPreferenceDelay = 10 * time.Second
)

// feedSelector keeps a large feed from moving with the reads. Each move makes the next upstream authorize all
// subscriptions, which delays its reads, so that further proxies would move (journal/endurance.md).
type feedSelector struct {
	// The feed moves at either deadline. Each is 0 while its condition does not hold.
	feedStallDeadline, feedPreferenceDeadline time.Duration
}

// selectFeed follows the selection of Active, and returns when it is next due.
func (r *Router) selectFeed() (nextTime time.Duration) {
	feed, active := r.Feed, r.Active
	if feed == nil || feed == active || r.traffic.MoveDuration < minLargeFeedDuration {
		r.moveFeed()
		return never
	}
	if active == nil || !active.isUsable() {
		r.feedSelector = feedSelector{}
		return never
	}
	isInferior := feed.latency > active.getLateThreshold()+trialTolerance ||
		(r.isLeader(feed.endpointState) && !r.isLeader(active.endpointState)) ||
		(r.isInOtherZone(feed.endpointState) && !r.isInOtherZone(active.endpointState))
	stallTimeout := minFailureTime + feedStallFactor*r.traffic.MoveDuration
	nextTime = min(
		r.updateDeadline(&r.feedStallDeadline, !feed.isUsable(), stallTimeout),
		r.updateDeadline(&r.feedPreferenceDeadline, isInferior, feedPreferenceDelay))
	if r.now < nextTime {
		return nextTime
	}
	r.moveFeed()
	return never
}

func (r *Router) moveFeed() {
	r.Feed = r.Active
	r.feedSelector = feedSelector{}
}

// updateDeadline returns never unless isRunning. The jitter keeps the feeds of one upstream from moving together.
func (r *Router) updateDeadline(deadline *time.Duration, isRunning bool, meanDelay time.Duration) time.Duration {
	if !isRunning {
		*deadline = 0
		return never
	}
	if *deadline == 0 {
		*deadline = r.now + r.addJitter(meanDelay)
	}
	return *deadline
}
