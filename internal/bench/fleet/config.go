// Package fleet is the main workload: workers that hold leases, take locks, read and watch, with every answer checked.
package fleet

import (
	"fmt"
	"math"
	"time"

	"quorate/internal/bench/codec"
)

// The population at scale 1.
const (
	baseHostCount    = 3000
	workersPerHost   = 20
	hostsPerPool     = 30
	baseLockCount    = 8000
	baseHotLockCount = 16
	baseRecordCount  = 8_000_000
)

// Events per second at scale 1 and rate 1.
const (
	baseReadRate      = 300_000
	baseColdLockRate  = 10_000
	baseHotLockRate   = 2000
	baseHostPutRate   = 1900
	basePoolPutRate   = 100
	baseGlobalPutRate = 1
	baseRecordPutRate = 500
	baseChurnRate     = 20
)

const (
	baseMeanHoldTime = 100 * time.Millisecond
	// renewalsPerTTL gives a renewal every 3 s for a TTL of 10 s.
	renewalsPerTTL = 10.0 / 3

	lockReadFraction   = 0.5
	configReadFraction = 0.3
	listReadFraction   = 0.001
	listKeyCount       = 20
	// One in staleReleaseInterval releases is sent a second time, which the fencing condition must reject.
	staleReleaseInterval = 100

	// keysPerPrefix is 10, so that a configuration prefix is a key without its last digit.
	keysPerPrefix    = 10
	configValueBytes = 100
	lockValueBytes   = 24
)

// Config describes a fleet run.
type Config struct {
	// Scale multiplies the population, the data and the request rates.
	Scale float64
	// Rate multiplies only the request rates. Hold times and the renewal
	// interval shrink with it. Below 1, the TTL grows with the renewal interval.
	Rate float64
	// DataScale replaces Scale for the number of records, if it is positive.
	DataScale           float64
	ConnectionPerWorker bool
	TTL                 time.Duration
	// ExpiryTolerance is how late a lease may expire, not counting write outages.
	ExpiryTolerance time.Duration
	// LatencyAllowance is added to the limits of the latency objective.
	LatencyAllowance time.Duration

	// Scenario is empty or one of GetScenarioNames. It begins ScenarioDelay into the measurement.
	Scenario      string
	ScenarioDelay time.Duration
	// StallDuration is how long the streams of the stalled-streams scenario accept nothing.
	StallDuration time.Duration
}

// NewConfig returns the standard workload at scale 1.
func NewConfig() Config {
	return Config{
		Scale: 1, Rate: 1, TTL: 10 * time.Second, ExpiryTolerance: 5 * time.Second,
		ScenarioDelay: 5 * time.Second, StallDuration: 40 * time.Second,
	}
}

func (c *Config) validateConfig() error {
	const maxScale = float64(codec.MaxKeyCount) / baseRecordCount
	switch {
	case !(c.Scale > 0 && c.Scale <= maxScale) || !(c.DataScale <= maxScale):
		return fmt.Errorf("scale %g and data scale %g must be in (0, %g]", c.Scale, c.DataScale, maxScale)
	case !(c.Rate > 0):
		return fmt.Errorf("rate is %g, expected a positive value", c.Rate)
	case c.TTL < time.Second:
		return fmt.Errorf("TTL is %v, expected at least 1s", c.TTL)
	case c.Scenario != "" && scenarios[c.Scenario].execute == nil:
		return fmt.Errorf("scenario is %q, expected one of %v", c.Scenario, GetScenarioNames())
	}
	return nil
}

func (c *Config) scaleCount(baseCount int) int {
	return max(1, int(math.Round(float64(baseCount)*c.Scale)))
}

func (c *Config) getRecordCount() int {
	if c.DataScale > 0 {
		return max(listKeyCount, int(baseRecordCount*c.DataScale))
	}
	return max(listKeyCount, c.scaleCount(baseRecordCount))
}

func (c *Config) getLeaseTTL() time.Duration {
	return time.Duration(math.Ceil(c.TTL.Seconds()/min(c.Rate, 1))) * time.Second
}

func (c *Config) getRenewalInterval() time.Duration {
	return time.Duration(float64(c.TTL) / renewalsPerTTL / c.Rate)
}

// getRecordSize returns a size from 64 B to 1 KiB. Small sizes are more frequent:
// the mean is 235 B, which makes 8 million records with their keys 2 GB.
func getRecordSize(index int) int {
	const goldenRatioMultiplier = 0x9e3779b97f4a7c15
	uniform := float64(uint64(index)*goldenRatioMultiplier>>11) / (1 << 53)
	return int(64 * math.Exp2(4*uniform*uniform))
}

func getConfigSize(int) int {
	return configValueBytes
}
