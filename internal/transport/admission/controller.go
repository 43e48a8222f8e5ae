// Package admission decides which connections and calls an overloaded process refuses.
package admission

import "time"

// Requests wait for a saturated poller in the kernel, where no queue limit sees them, and lease renewals wait
// with them. So a share of the calls is refused, which grows with the wait of their connection (journal/overload.md).
const (
	minRefusalDelay = 250 * time.Millisecond
	maxRefusalDelay = time.Second
	// minCountingDelay starts the counting early, so that the heaviest clients are known at the first refusal.
	minCountingDelay = minRefusalDelay / 8
	// maxRefusedShare suffices for four times the capacity. A refusal costs a third of a small read, so more would leave little time for answers.
	maxRefusedShare = 0.75
	countHalfLife   = 250 * time.Millisecond
	bucketBits      = 11
)

// Controller selects the calls that one poller refuses. The zero value is ready for use.
type Controller struct {
	// refusalCredit spreads the refusals evenly over the calls.
	refusalCredit float64
	decayTime     time.Duration
	// rows is a count-min sketch of the admitted calls by client. It is nil until the first overload.
	rows *[len(hashMultipliers)]sketchRow
}

var hashMultipliers = [...]uint64{0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f}

type sketchRow struct {
	counts          [1 << bucketBits]uint32
	sum, squaredSum uint64
}

// ShouldRefuseCall reports whether to refuse a call that has waited for delay in its connection.
// Only the heaviest clients are refused, which matters where a connection carries many, as a proxy's does.
func (c *Controller) ShouldRefuseCall(now, delay time.Duration, clientID uint64) bool {
	return delay >= minCountingDelay && c.evaluateCall(now, delay, clientID)
}

func (c *Controller) evaluateCall(now, delay time.Duration, clientID uint64) (isRefused bool) {
	if c.rows == nil {
		c.rows = new([len(hashMultipliers)]sketchRow)
	}
	// Behind a long queue, clients that call only a few times a second must count as heavy too.
	halfLife := max(countHalfLife, 4*(delay-maxRefusalDelay))
	if halvingCount := (now - c.decayTime) / halfLife; halvingCount > 0 {
		c.decayTime = now
		for index := range c.rows {
			c.rows[index].decayCounts(uint64(halvingCount))
		}
	}
	var counts [len(hashMultipliers)]*uint32
	isHeavy := true
	for index, multiplier := range hashMultipliers {
		row := &c.rows[index]
		counts[index] = &row.counts[clientID*multiplier>>(64-bucketBits)]
		// squaredSum/sum is the count of the client that made the average call. Half of that is heavy.
		isHeavy = isHeavy && 2*uint64(*counts[index])*row.sum > row.squaredSum
	}
	if isHeavy {
		c.refusalCredit += min(max(float64(delay-minRefusalDelay)/float64(maxRefusalDelay-minRefusalDelay), 0), maxRefusedShare)
		if c.refusalCredit >= 1 {
			c.refusalCredit--
			return true
		}
	}
	for index, count := range counts {
		c.rows[index].sum++
		c.rows[index].squaredSum += 2*uint64(*count) + 1
		*count++
	}
	return false
}

func (r *sketchRow) decayCounts(halvingCount uint64) {
	r.sum, r.squaredSum = 0, 0
	for index := range r.counts {
		r.counts[index] >>= halvingCount
		count := uint64(r.counts[index])
		r.sum, r.squaredSum = r.sum+count, r.squaredSum+count*count
	}
}
