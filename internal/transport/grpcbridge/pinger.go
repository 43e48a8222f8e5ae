package grpcbridge

import "quorate/internal/transport/rpc"

// GetPinger implements rpc.GetPinger.
func (c *bridgedCall) GetPinger() *rpc.Pinger {
	return rpc.GetPinger(rpc.GetConfirmer(getOrigin(c.ctx)))
}
