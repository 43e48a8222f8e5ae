package driver

import (
	"fmt"

	"quorate/internal/transport/reactor"
)

// CheckConnectionCount returns an error if this process's share of totalCount connections exceeds its descriptor limit.
func (r *Run) CheckConnectionCount(totalCount int) error {
	limit := int(reactor.ReadDescriptorLimit())
	if minProcessCount := (totalCount + limit - 1) / limit; r.Options.ProcessCount < minProcessCount {
		return fmt.Errorf("the workload has %d connections, and ulimit -n allows %d per process: "+
			"raise it, or use at least %d processes (--processes of run-local, or --process-count)",
			totalCount, limit, minProcessCount)
	}
	return nil
}

// GetHostEndpointCount returns the number of connections of a client from NewHostClient.
func (r *Run) GetHostEndpointCount() int {
	return len(r.getDialer(r.Options.FirstHost).endpoints.getResponsiveAddresses())
}
