package proxy

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/rpc"
)

const revocationPollInterval = time.Second

var fetchRevocationsMethod = rpc.NewMethod(string(batchrpc.FetchRevocationsMethod))

// revocationCopy holds the cluster's revoked keys. TLS ends at a rack proxy, so only it can close the connections of its hosts.
type revocationCopy struct {
	proxy *Proxy
	// list is nil until a fetch has succeeded. After a failure the copy stays in force.
	list atomic.Pointer[batchrpc.RevocationList]
	// fetchTime is the start of the last successful fetch.
	fetchTime atomic.Int64
	fetches   singleflight.Group
	// isFollowed is set before the proxy serves.
	isFollowed bool
}

// followList keeps the copy current until ctx ends, and returns the function that reads it.
func (c *revocationCopy) followList(ctx context.Context) func() listener.Revocations {
	c.isFollowed = true
	go func() {
		failureLog := rate.Sometimes{Interval: time.Minute}
		for clock.SleepUnlessDone(ctx, revocationPollInterval) {
			if err := c.refreshList(); err != nil && c.isOutdated() && c.proxy.isAvailable() {
				failureLog.Do(func() { c.proxy.options.Logger.Warn("the list of revoked certificates is out of date", "error", err) })
			}
		}
	}()
	return func() listener.Revocations { return c.list.Load() }
}

// waitForList delays the first connection, whose certificate could not be checked. It returns false if ctx ends first.
func (c *revocationCopy) waitForList(ctx context.Context) bool {
	for c.isFollowed && c.list.Load() == nil && c.refreshList() != nil {
		if !clock.SleepUnlessDone(ctx, retryDelay) {
			return false
		}
	}
	return true
}

func (c *revocationCopy) isOutdated() bool {
	return c.list.Load() == nil || clock.ReadMonotonic()-time.Duration(c.fetchTime.Load()) > unavailableTimeout
}

func (c *revocationCopy) checkReady() error {
	if !c.isFollowed || !c.isOutdated() {
		return nil
	}
	if err := c.refreshList(); err != nil {
		return fmt.Errorf("the list of revoked certificates is out of date: %w", err)
	}
	return nil
}

// answerFetch serves a downstream proxy. A relayed call would need one of the slots that clients can hold.
func (c *revocationCopy) answerFetch(_ context.Context, knownHash uint64) (list batchrpc.RevocationList, err error) {
	if err := c.refreshList(); err != nil {
		return list, err
	}
	if list = *c.list.Load(); list.Hash == knownHash {
		list.Fingerprints = nil
	}
	return list, nil
}

// refreshList fetches the list, or waits for the fetch that is running.
func (c *revocationCopy) refreshList() error {
	_, err, _ := c.fetches.Do("", func() (any, error) { return nil, c.fetchList() })
	return err
}

func (c *revocationCopy) fetchList() error {
	ctx, cancel := context.WithTimeout(context.Background(), unavailableTimeout)
	defer cancel()
	startTime, known := clock.ReadMonotonic(), c.list.Load()
	if known == nil {
		known = &batchrpc.RevocationList{}
	}
	list, err := batchrpc.FetchRevocationsMethod.ExchangeMessages(known.Hash, func(request []byte) ([]byte, error) {
		return c.proxy.callControlLink(ctx, fetchRevocationsMethod, request)
	})
	switch {
	// An upstream that lacks the method predates revocations.
	case status.Code(err) == codes.Unimplemented, err == nil && list.Hash == known.Hash:
		c.list.Store(known)
	case err == nil:
		c.list.Store(&list)
	default:
		return err
	}
	c.fetchTime.Store(int64(startTime))
	return nil
}
