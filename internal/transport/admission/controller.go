// Package admission decides which connections and calls an overloaded process refuses.
package admission

import "time"

// Requests wait for a saturated poller in the kernel, where no queue limit sees them, and lease renewals wait
// with them. So a share of the calls is refused, which grows with the wait of their connection (journal/overload.md).
const (
	minRefusalDelay = 250 * time.Millisecond
	maxRefusalDelay = time.Second
	// MinCountingDelay starts the counting early, so that the heaviest clients are known at the first refusal.
	MinCountingDelay = minRefusalDelay / 8
	// maxRefusedShare leaves even the heaviest client some answers.
	maxRefusedShare = 0.99
	// A poller that has recently admitted fewer than minAdmittedCalls is delayed by something else, such as a stall or bulk data.
	minAdmittedCalls = 256
	minCountHalfLife = 250 * time.Millisecond
	bucketBits       = 11
)

// Controller selects the calls that one poller refuses. The zero value is ready for use.
type Controller struct {
	// refusalCredit spreads the refusals evenly over the calls.
	refusalCredit float64
	// admittedCount measures a rate, so its half-life does not follow the delay.
	admittedCount     int
	admittedDecayTime time.Duration
	decayTime         time.Duration
	// rows is a count-min sketch of the calls by client. It is nil until the first overload.
	rows *[len(hashMultipliers)]sketchRow
}

var hashMultipliers = [...]uint64{0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f}

type sketchRow struct {
	counts          [1 << bucketBits]uint32
	sum, squaredSum uint64
}

// ShouldRefuseCall reports whether to refuse a call that has waited for inputDelay in its connection, and would wait for upstreamDelay.
// Only the heaviest clients are refused, which matters where a connection carries many, as a proxy's does.
func (c *Controller) ShouldRefuseCall(now, inputDelay, upstreamDelay time.Duration, clientID uint64) bool {
	delay := max(inputDelay, upstreamDelay)
	if delay < MinCountingDelay {
		return false
	}
	if c.rows == nil {
		c.rows = new([len(hashMultipliers)]sketchRow)
	}
	if halvingCount := (now - c.admittedDecayTime) / minCountHalfLife; halvingCount > 0 {
		c.admittedDecayTime, c.admittedCount = now, c.admittedCount>>halvingCount
	}
	// A connection is read about once per delay, and its count must last until its next turn.
	if halvingCount := (now - c.decayTime) / max(minCountHalfLife, delay); halvingCount > 0 {
		c.decayTime = now
		for index := range c.rows {
			c.rows[index].decayCounts(uint64(halvingCount))
		}
	}
	if isHeavy := c.countCall(clientID, delay); isHeavy && (upstreamDelay > 0 || c.admittedCount >= minAdmittedCalls) {
		c.refusalCredit += min(max(float64(delay-minRefusalDelay)/float64(maxRefusalDelay-minRefusalDelay), 0), maxRefusedShare)
		if c.refusalCredit >= 1 {
			c.refusalCredit--
			return true
		}
	}
	c.admittedCount++
	return false
}

// countCall reports whether the client has made over half as many calls as the client of the average call.
// If refusing those has not kept delay below maxRefusalDelay, that threshold halves with each further minRefusalDelay.
func (c *Controller) countCall(clientID uint64, delay time.Duration) (isHeavy bool) {
	halvingCount := 1 + max(delay-maxRefusalDelay, 0)/minRefusalDelay
	isHeavy = true
	for index, multiplier := range hashMultipliers {
		row := &c.rows[index]
		count := &row.counts[clientID*multiplier>>(64-bucketBits)]
		isHeavy = isHeavy && uint64(*count)*row.sum > row.squaredSum>>halvingCount
		row.sum++
		row.squaredSum += 2*uint64(*count) + 1
		*count++
	}
	return isHeavy
}

func (r *sketchRow) decayCounts(halvingCount uint64) {
	r.sum, r.squaredSum = 0, 0
	for index := range r.counts {
		r.counts[index] >>= halvingCount
		count := uint64(r.counts[index])
		r.sum, r.squaredSum = r.sum+count, r.squaredSum+count*count
	}
}
