// Package driver is the machinery under every workload: paced shards, connections
// that survive replica failures, the measurement window and a blocking client for setup.
package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/internal/bench/report"
	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/memory"
)

// Options are the settings that all workloads share.
type Options struct {
	// Threads binds the shards to cores. It may be nil.
	Threads *eventloop.Threads
	// SharesCores means that proxies run on the cores of this process, so the shards sleep instead of polling.
	SharesCores bool
	Endpoints   []string
	// ControlEndpoints, if set, serve setup and the final checks instead of Endpoints.
	ControlEndpoints []string
	// Hosts is empty, or describes this process's hosts, the first of which has the index FirstHost.
	Hosts     []Host
	FirstHost int
	// Topology and IdleEcho are copied to the result.
	Topology string
	IdleEcho *report.Distribution

	// TLSConfig is nil for plaintext.
	TLSConfig      *tls.Config
	User, Password string
	Client         ClientKind

	Warmup, Duration time.Duration
	// StartTime is when the warm-up begins. If it is zero, that is when setup ends.
	StartTime time.Time
	// StartBarrier, if set, names keys through which all processes wait for each other before the warm-up.
	StartBarrier string
	// MergesResults makes the processes also wait for each other at the end, and each return the merged result.
	MergesResults bool
	// DrainTimeout bounds the wait for outstanding requests, and again for undelivered events, after the load ends.
	DrainTimeout time.Duration
	// FailoverTimeout is how long an endpoint may stay silent while another answers. Zero disables the probes.
	FailoverTimeout time.Duration
	// MaxOutstanding bounds the unanswered open-loop requests. Zero allows two seconds of offered load.
	MaxOutstanding int

	Seed                       uint64
	ShardCount                 int
	ProcessIndex, ProcessCount int

	// These are local processes whose CPU time and memory are measured.
	ServerPIDs, ProxyPIDs, HostProxyPIDs []int
	Observers                            []Observer
	// RestartProxies is a rolling restart of the proxies that this process started. It is nil without any.
	RestartProxies func(context.Context) error
	// HeapReservation is made resident before the load, as far as the heap can grow during it.
	HeapReservation memory.Reservation
	// Progress receives setup messages and one line per second.
	Progress io.Writer
}

// Host is how one simulated machine connects.
type Host struct {
	// Endpoint, if set, is the host's own proxy. Each worker then has a connection, which never moves.
	Endpoint string
	// TLSConfig is nil for plaintext.
	TLSConfig *tls.Config
	// Token, if set, replaces that of Options.User.
	Token string
	// User and Password are set if Token was issued for them.
	User, Password string
}

// Observer runs during the measurement, at whose end ctx ends. Of result it may set only Servers. Its error is reported, but not counted.
type Observer func(ctx context.Context, result *report.Result) error

// HasHostProxies reports whether each host has its own endpoint.
func (o *Options) HasHostProxies() bool {
	return len(o.Hosts) > 0 && o.Hosts[0].Endpoint != ""
}

// GetProcessShare returns the part [first, end) of count items that belongs to a process.
func GetProcessShare(count, processIndex, processCount int) (first, end int) {
	return count * processIndex / processCount, count * (processIndex + 1) / processCount
}

// Validate checks the options.
func (o *Options) Validate() error {
	switch {
	case len(o.Endpoints) == 0:
		return errors.New("no endpoints")
	case o.Duration <= 0 || o.Warmup < 0:
		return fmt.Errorf("duration %v must be positive and warm-up %v must not be negative", o.Duration, o.Warmup)
	case o.MergesResults && o.StartBarrier == "":
		return errors.New("--merge needs --start-barrier")
	case o.ShardCount < 1:
		return fmt.Errorf("shard count is %d, expected at least 1", o.ShardCount)
	case o.ProcessIndex < 0 || o.ProcessIndex >= o.ProcessCount:
		return fmt.Errorf("process index is %d, expected at least 0 and below the process count %d", o.ProcessIndex, o.ProcessCount)
	case !slices.Contains([]ClientKind{LeanClient, BatchClient, StockClient, JSONClient, EchoClient}, o.Client):
		return fmt.Errorf("client is %q, expected %s, %s, %s or %s", o.Client, LeanClient, BatchClient, StockClient, JSONClient)
	}
	return nil
}
