package locks

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
)

// ClientKind selects the implementation of the lock.
type ClientKind string

// The lock clients.
const (
	// LeanClient makes the calls of package client on the generator's own gRPC client.
	LeanClient ClientKind = "lean"
	// PackageClient is package client.
	PackageClient ClientKind = "package"
	// MutexClient is etcd's concurrency.Mutex.
	MutexClient ClientKind = "mutex"
	// ServiceClient calls etcd's Lock service through etcd's Go client.
	ServiceClient ClientKind = "service"
)

var (
	// ClientKinds lists the lock clients.
	ClientKinds = []ClientKind{LeanClient, PackageClient, MutexClient, ServiceClient}
	// CoordinationClientKinds lists those that have more than an exclusive lock.
	CoordinationClientKinds = []ClientKind{LeanClient, PackageClient}
)

const maxSkew = 10

// Config describes a run of queued locks: contenders that wait for a lock, hold it, release it and queue again.
type Config struct {
	ClientConfig
	// Each lock adds its holders to the contenders, and each queue WaiterCount waiters.
	LockCount, WaiterCount int
	// Capacity is the number of holders of a lock. Above 1, the lock is a semaphore.
	Capacity int
	// TakesAny makes all contenders wait in one queue, for any of the locks.
	TakesAny bool
	HoldTime time.Duration
	// Skew, if positive, is the Zipf exponent by which each acquisition draws its lock.
	Skew float64
	// Rejoins makes a contender queue again after its release.
	Rejoins bool
}

// NewConfig returns one lock with 100 waiters.
func NewConfig() Config {
	return Config{ClientConfig: newClientConfig(), LockCount: 1, WaiterCount: 100, Capacity: 1, Rejoins: true}
}

func (c *Config) countWaiters() int {
	if c.TakesAny {
		return c.WaiterCount
	}
	return c.LockCount * c.WaiterCount
}

func (c *Config) countContenders() int {
	return c.LockCount*c.Capacity + c.countWaiters()
}

// GetHostCount implements driver.Workload.
func (c *Config) GetHostCount() int { return c.countHosts(c.countContenders()) }

// Validate checks the settings against each other and against options.
func (c *Config) Validate(options *driver.Options) error {
	switch {
	case c.LockCount < 1 || c.LockCount > codec.MaxKeyCount || c.WaiterCount < 0 || c.Capacity < 1:
		return fmt.Errorf("--locks %d and --capacity %d must be positive and --waiters %d must not be negative",
			c.LockCount, c.Capacity, c.WaiterCount)
	case max(c.WaiterCount, c.Capacity) > maxContenderCount || c.countContenders() > maxContenderCount:
		return fmt.Errorf("--locks %d, --capacity %d and --waiters %d exceed %d contenders",
			c.LockCount, c.Capacity, c.WaiterCount, maxContenderCount)
	case c.TakesAny && (c.LockCount < 2 || c.Capacity > 1 || c.Skew != 0):
		return errors.New("--any needs at least 2 --locks, and excludes --capacity and --skew")
	case c.HoldTime < 0:
		return fmt.Errorf("--hold %v must not be negative", c.HoldTime)
	case !(c.Skew >= 0 && c.Skew <= maxSkew) || c.Skew == 1:
		return fmt.Errorf("--skew is %g, expected a value in [0, %d] other than 1", c.Skew, maxSkew)
	case c.TakesAny || c.Capacity > 1:
		return c.validateClients(options, CoordinationClientKinds, c.countContenders())
	}
	return c.validateClients(options, ClientKinds, c.countContenders())
}
