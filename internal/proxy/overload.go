package proxy

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

var reportOverloadMethod = rpc.NewMethod(batchrpc.ReportOverloadMethod)

var deniedReportLog = rate.Sometimes{Interval: time.Minute}

// reportOverload makes the cluster extend leases and defer their expiry. Only a proxy of the first tier reports, because
// one starved host must not delay the expiries of a whole fleet.
func (p *Proxy) reportOverload(ctx context.Context) {
	if p.status.Load().Tier != batchrpc.ReplicaTier {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	// The next sample repeats a report that has failed. A replica of release 0.5 lacks the method.
	if _, err := p.callControlLink(ctx, reportOverloadMethod, nil); status.Code(err) == codes.PermissionDenied {
		deniedReportLog.Do(func() {
			p.options.Logger.Warn("this proxy is overloaded, but needs a client certificate to have leases extended")
		})
	}
}
