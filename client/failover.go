package client

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// probeDelay is how long a request waits before its endpoint is probed, and a probe before the next endpoint is.
	probeDelay = 250 * time.Millisecond
	// moveDelay lets the current endpoint answer after another has, because an election stalls all of them alike.
	moveDelay    = 100 * time.Millisecond
	probeTimeout = 3 * time.Second
)

// route is one period of using one endpoint.
type route struct {
	index int
	// ctx ends when the client leaves the endpoint.
	ctx       context.Context
	cancel    context.CancelFunc
	isProbing atomic.Bool
}

func (c *connection) newRoute(index int) *route {
	r := &route{index: index}
	r.ctx, r.cancel = context.WithCancel(c.ctx)
	return r
}

// probeWhileWaiting probes r at every probeDelay until the returned function is called.
func (c *connection) probeWhileWaiting(r *route) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	timer := time.AfterFunc(probeDelay, func() {
		for isWaiting := true; isWaiting; isWaiting = sleepUnlessDone(ctx, probeDelay) {
			c.startProbe(r)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// startProbe leaves r if another endpoint answers a linearizable read and that of r does not.
// So neither a slow request nor a slow cluster causes a move.
func (c *connection) startProbe(r *route) {
	if len(c.endpoints) == 1 || r.isProbing.Swap(true) {
		return
	}
	go func() {
		defer r.isProbing.Store(false)
		if index := c.findServingEndpoint(r); index != r.index {
			c.route.Store(c.newRoute(index))
			r.cancel()
		}
	}()
}

// findServingEndpoint returns r.index if no endpoint answers.
func (c *connection) findServingEndpoint(r *route) int {
	ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
	defer cancel()
	const failed = -1
	results := make(chan int, len(c.endpoints))
	servingIndex := r.index
	for startedCount, failedCount := 0, 0; failedCount < len(c.endpoints) && ctx.Err() == nil; {
		if startedCount < len(c.endpoints) && servingIndex == r.index {
			index := (r.index + startedCount) % len(c.endpoints)
			startedCount++
			go func() {
				// An auth error follows the read barrier, so the probe needs no token.
				_, err := etcdserverpb.NewKVClient(c.endpoints[index]).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}, CountOnly: true})
				if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded || ctx.Err() != nil {
					index = failed
				}
				results <- index
			}()
		}
		select {
		case index := <-results:
			switch {
			case index == r.index:
				return index
			case index == failed:
				failedCount++
			case servingIndex == r.index:
				servingIndex = index
				time.AfterFunc(moveDelay, cancel)
			}
		case <-time.After(probeDelay):
		case <-ctx.Done():
		}
	}
	return servingIndex
}
