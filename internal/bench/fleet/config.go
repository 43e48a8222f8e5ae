package fleet

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/sample"
)

// The population at scale 1.
const (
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
)

const (
	baseMeanHoldTime = 100 * time.Millisecond
	// renewalsPerTTL gives a renewal every 3 s for a TTL of 10 s.
	renewalsPerTTL = 10.0 / 3

	lockReadFraction   = 0.5
	configReadFraction = 0.3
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
	// HostCount and ChurnRate, the worker starts per second, are those at scale 1.
	HostCount, WorkersPerHost int
	ChurnRate                 float64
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

	// ReadFactor and RewriteFactor multiply the reads and the record rewrites.
	ReadFactor, RewriteFactor float64
	// ListFraction of the reads return ListKeyCount records.
	ListFraction float64
	ListKeyCount int
	// Skew is the Zipf exponent of reads and rewrites.
	Skew float64
	// RecordBytes, if positive, replaces getRecordSize. KeyPaddingBytes lengthens every key.
	RecordBytes, KeyPaddingBytes int

	// Scenario is empty or one of GetScenarioNames. It begins ScenarioDelay into the measurement.
	Scenario      string
	ScenarioDelay time.Duration
	// StallDuration is how long the streams of the stalled-streams scenario accept nothing.
	StallDuration time.Duration
	// InjectFaults, if not nil, runs from the start of the warm-up. ctx ends with the measurement.
	InjectFaults func(ctx context.Context, loseHosts func(context.Context) error)
}

// NewConfig returns the standard workload at scale 1.
func NewConfig() Config {
	return Config{
		Scale: 1, Rate: 1, TTL: 10 * time.Second, ExpiryTolerance: 5 * time.Second,
		HostCount: 3000, WorkersPerHost: 20, ChurnRate: 20,
		ReadFactor: 1, RewriteFactor: 1, ListFraction: 0.001, ListKeyCount: 20, Skew: sample.ZipfExponent,
		ScenarioDelay: 5 * time.Second, StallDuration: 40 * time.Second,
	}
}

func (c *Config) validateConfig() error {
	const maxScale = float64(codec.MaxKeyCount) / baseRecordCount
	const maxSkew = 10
	switch {
	case !(c.Scale > 0 && c.Scale <= maxScale) || !(c.DataScale <= maxScale):
		return fmt.Errorf("scale %g and data scale %g must be in (0, %g]", c.Scale, c.DataScale, maxScale)
	case !(c.Rate > 0):
		return fmt.Errorf("rate is %g, expected a positive value", c.Rate)
	case !(c.ReadFactor >= 0 && c.RewriteFactor >= 0) || c.KeyPaddingBytes < 0:
		return fmt.Errorf("read factor %g, rewrite factor %g and key padding %d must not be negative", c.ReadFactor, c.RewriteFactor, c.KeyPaddingBytes)
	case !(c.ListFraction >= 0 && c.ListFraction <= 1) || c.ListKeyCount < 1:
		return fmt.Errorf("list fraction %g must be in [0, 1], and list key count %d must be positive", c.ListFraction, c.ListKeyCount)
	case !(c.Skew >= 0 && c.Skew <= maxSkew) || c.Skew == 1:
		return fmt.Errorf("skew is %g, expected a value in [0, %d] other than 1", c.Skew, maxSkew)
	case c.RecordBytes != 0 && c.RecordBytes < codec.MinValueBytes:
		return fmt.Errorf("record size is %d, expected at least %d", c.RecordBytes, codec.MinValueBytes)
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
		return max(c.ListKeyCount, int(baseRecordCount*c.DataScale))
	}
	return max(c.ListKeyCount, c.scaleCount(baseRecordCount))
}

// getPrefix returns the prefix of a class of keys. Each padding has its own dataset.
func (c *Config) getPrefix(className string) string {
	return fleetPrefix + className + strings.Repeat("_", c.KeyPaddingBytes) + "/"
}

func (c *Config) newRecordSet() *driver.KeySet {
	if c.RecordBytes == 0 {
		return driver.NewKeySet(c.getPrefix("rec"), c.getRecordCount(), getRecordSize)
	}
	return driver.NewKeySet(c.getPrefix(fmt.Sprint("rec", c.RecordBytes)), c.getRecordCount(), func(int) int { return c.RecordBytes })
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
