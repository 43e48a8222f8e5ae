// Package locks is the workload of queued locks: contenders that wait for a lock, hold it, release it and queue again.
package locks

import (
	"cmp"
	"fmt"
	"slices"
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

// ClientKinds lists the lock clients.
var ClientKinds = []ClientKind{LeanClient, PackageClient, MutexClient, ServiceClient}

const (
	maxDefaultClientCount = 1000
	maxDefaultHostCount   = 20
	maxContenderCount     = 10_000_000
	maxSkew               = 10
)

// Config describes a run.
type Config struct {
	Client ClientKind
	// Each lock adds a holder and WaiterCount waiters to the contenders.
	LockCount, WaiterCount int
	// A client is a connection with its leases and streams. Zero selects the default of either count.
	ClientCount, HostCount int
	HoldTime, TTL          time.Duration
	// Skew, if positive, is the Zipf exponent by which each acquisition draws its lock.
	Skew float64
	// Rejoins makes a contender queue again after its release.
	Rejoins bool
	// JoinTimeout limits the wait for the first queues. The measurement then starts with those that have joined.
	JoinTimeout time.Duration
}

// NewConfig returns one lock with 100 waiters.
func NewConfig() Config {
	return Config{
		Client: LeanClient, LockCount: 1, WaiterCount: 100,
		TTL: 10 * time.Second, Rejoins: true, JoinTimeout: 70 * time.Second,
	}
}

func (c *Config) getContenderCount() int {
	return c.LockCount * (c.WaiterCount + 1)
}

func (c *Config) getClientCount() int {
	return cmp.Or(c.ClientCount, min(c.getContenderCount(), maxDefaultClientCount))
}

// GetHostCount implements driver.Workload.
func (c *Config) GetHostCount() int {
	return cmp.Or(c.HostCount, min(c.getClientCount(), maxDefaultHostCount))
}

// Validate checks the settings against each other and against options.
func (c *Config) Validate(options *driver.Options) error {
	isLeanStack := options.Client == driver.LeanClient || options.Client == driver.BatchClient
	switch {
	case !slices.Contains(ClientKinds, c.Client):
		return fmt.Errorf("--lock-client is %q, expected one of %v", c.Client, ClientKinds)
	case c.Client == LeanClient && !isLeanStack, c.Client != LeanClient && options.Client != driver.StockClient:
		return fmt.Errorf("--lock-client %s does not support --client %s", c.Client, options.Client)
	case options.ProcessCount != 1:
		return fmt.Errorf("the process count is %d, expected 1: the checks must see every holder", options.ProcessCount)
	case c.LockCount < 1 || c.LockCount > codec.MaxKeyCount || c.WaiterCount < 0:
		return fmt.Errorf("--locks %d must be positive and --waiters %d must not be negative",
			c.LockCount, c.WaiterCount)
	case c.WaiterCount >= maxContenderCount/c.LockCount:
		return fmt.Errorf("--locks %d and --waiters %d exceed %d contenders",
			c.LockCount, c.WaiterCount, maxContenderCount)
	case c.ClientCount < 0 || c.ClientCount > c.getContenderCount():
		return fmt.Errorf("--clients is %d, expected 1 to the %d contenders", c.ClientCount, c.getContenderCount())
	case c.HostCount < 0 || c.HostCount > c.getClientCount():
		return fmt.Errorf("--hosts is %d, expected 1 to the %d clients", c.HostCount, c.getClientCount())
	case c.HoldTime < 0 || c.JoinTimeout <= 0:
		return fmt.Errorf("--hold %v must not be negative and --join-timeout %v must be positive",
			c.HoldTime, c.JoinTimeout)
	case c.TTL < time.Second || c.TTL%time.Second != 0:
		return fmt.Errorf("--ttl is %v, expected a positive number of whole seconds", c.TTL)
	case !(c.Skew >= 0 && c.Skew <= maxSkew) || c.Skew == 1:
		return fmt.Errorf("--skew is %g, expected a value in [0, %d] other than 1", c.Skew, maxSkew)
	}
	return nil
}
