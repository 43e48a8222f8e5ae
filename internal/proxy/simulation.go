package proxy

import (
	"context"
	"time"

	"quorate/internal/proxy/route"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// Simulation replaces the clock, the scheduler, the randomness and the dialing of a Proxy, for a deterministic test.
type Simulation struct {
	// Executors has one for each core.
	Executors  []rpc.Executor
	StartTime  time.Duration
	DrawRandom func() uint64
	// Connect opens and probes the control connection and one for each core.
	Connect func(address string, done func(conns []SimulatedConn, status *batchrpc.Status, latency time.Duration, err error))
}

// SimulatedConn is a connection of a Simulation.
type SimulatedConn interface {
	upstreamConn
	// NotifyClosed makes the end of the connection call onClose.
	NotifyClosed(onClose func())
}

// StartProxy is New and Run without a goroutine. The proxy uses options.Endpoints as they are, and discovers no others.
func (s *Simulation) StartProxy(router *rpc.Router, options Options) *Proxy {
	p := newProxy(context.Background(), router, options, s.Executors, s.StartTime, s.DrawRandom)
	r := p.routing
	r.startConnection = func(
		target route.Endpoint, _ statusFilter, done func(*rpc.FlushQueue, *upstreamLinks, time.Duration, error),
	) {
		s.Connect(target.Address, func(conns []SimulatedConn, status *batchrpc.Status, latency time.Duration, err error) {
			links := new(upstreamLinks)
			r.postInput(func(flushQueue *rpc.FlushQueue) { done(flushQueue, links, latency, err) })
			for index, conn := range conns {
				l := newLink(conn, r.executor)
				if l.status = status; index == 0 {
					links.control = l
				} else {
					links.data = append(links.data, l)
				}
				conn.NotifyClosed(func() { r.postInput(func(flushQueue *rpc.FlushQueue) { r.handleClose(flushQueue, links) }) })
			}
		})
	}
	var endpoints []route.Endpoint
	for _, address := range options.Endpoints {
		endpoints = append(endpoints, route.Endpoint{Name: address, Address: address})
	}
	r.postInput(func(*rpc.FlushQueue) { r.router.SetEndpoints(endpoints) })
	return p
}
