// Package driver is the machinery under every workload: paced shards, connections
// that survive replica failures, the measurement window and a blocking client for setup.
package driver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// Options are the settings that all workloads share.
type Options struct {
	Endpoints []string
	// TLSConfig is nil for plaintext.
	TLSConfig      *tls.Config
	User, Password string
	Client         ClientKind

	Warmup, Duration time.Duration
	// StartTime is when the warm-up begins. If it is zero, that is when setup ends.
	StartTime time.Time
	// StartBarrier, if set, names keys through which all processes wait for each other before the warm-up.
	StartBarrier string
	// DrainTimeout bounds the wait for outstanding requests, and again for undelivered events, after the load ends.
	DrainTimeout time.Duration
	// FailoverTimeout is how long an endpoint may stay silent while another answers. Zero disables the probes.
	FailoverTimeout time.Duration
	// MaxOutstanding bounds the unanswered open-loop requests. Zero allows two seconds of offered load.
	MaxOutstanding int

	Seed                       uint64
	ShardCount                 int
	ProcessIndex, ProcessCount int

	// ServerPIDs and ProxyPIDs are local processes whose CPU time and memory are measured.
	ServerPIDs, ProxyPIDs []int
	// Progress receives setup messages and one line per second.
	Progress io.Writer
}

func (o *Options) validateOptions() error {
	switch {
	case len(o.Endpoints) == 0:
		return errors.New("no endpoints")
	case o.Duration <= 0 || o.Warmup < 0:
		return fmt.Errorf("duration %v must be positive and warm-up %v must not be negative", o.Duration, o.Warmup)
	case o.ShardCount < 1:
		return fmt.Errorf("shard count is %d, expected at least 1", o.ShardCount)
	case o.ProcessIndex < 0 || o.ProcessIndex >= o.ProcessCount:
		return fmt.Errorf("process index is %d, expected at least 0 and below the process count %d", o.ProcessIndex, o.ProcessCount)
	case !slices.Contains([]ClientKind{LeanClient, StockClient, JSONClient, EchoClient}, o.Client):
		return fmt.Errorf("client is %q, expected %s, %s or %s", o.Client, LeanClient, StockClient, JSONClient)
	}
	return nil
}
