package grpcbridge

import (
	"context"

	"quorate/internal/transport/rpc"
)

// GetContext implements rpc.NotifyClientWait.
func (c *bridgedCall) GetContext() context.Context { return c.ctx }

// GetPinger implements rpc.GetPinger.
func (c *bridgedCall) GetPinger() *rpc.Pinger {
	return rpc.GetPinger(rpc.GetConfirmer(getOrigin(c.ctx)))
}
