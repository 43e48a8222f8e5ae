package flow

import "time"

const (
	ratePeriod = 500 * time.Millisecond
	// rateLifetime outlasts the replacement of a slow upstream or leader.
	rateLifetime = 2 * time.Second
)

// usualRate remembers the load from just before requests began to wait. It tells a
// machine that has become slow, and will be replaced or recover, from a load that has risen.
type usualRate struct {
	startTime, expiryTime time.Duration
	cost                  int
	wasDelayed            bool
	costPerSecond         float64
}

func (r *usualRate) recordResponse(now time.Duration, cost int, isDelayed bool) {
	r.cost, r.wasDelayed = r.cost+cost, r.wasDelayed || isDelayed
	if elapsed := now - r.startTime; elapsed >= ratePeriod {
		if !r.wasDelayed {
			r.costPerSecond, r.expiryTime = float64(r.cost)/elapsed.Seconds(), now+ratePeriod+rateLifetime
		}
		r.startTime, r.cost, r.wasDelayed = now, 0, false
	}
}

// getCost returns the cost that was usually served in duration, or 0 if that is too long ago.
func (r *usualRate) getCost(now, duration time.Duration) float64 {
	if now >= r.expiryTime {
		return 0
	}
	return r.costPerSecond * duration.Seconds()
}
