package proxy

import (
	"context"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

var reportOverloadMethod = rpc.NewMethod(batchrpc.ReportOverloadMethod)

// reportOverload makes the cluster extend leases and defer their expiry. Only a proxy of the first tier reports, because
// one starved host must not delay the expiries of a whole fleet.
func (p *Proxy) reportOverload(ctx context.Context) {
	if p.status.Load().Tier != batchrpc.ReplicaTier {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	// The next sample repeats a report that has failed. A replica of release 0.5 lacks the method.
	_, _ = p.callControlLink(ctx, reportOverloadMethod, nil)
}
