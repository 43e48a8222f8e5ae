package rpc

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/cacheline"

	"golang.org/x/net/http2"
)

// serverStreamWindowBytes bounds what a paused stream still receives.
// The window of a larger message is granted when its prefix arrives.
const serverStreamWindowBytes = 256 << 10

// nativeBackend serves HTTP/2 connections on the shared pollers.
type nativeBackend struct {
	router                 *Router
	logger                 *slog.Logger
	limits                 connectionLimits
	descriptorLimit        descriptorLimit
	maxStreamCount         int
	maxQueuedResponseBytes int
	lastFailure            atomic.Pointer[encodedFailure]
	queuedResponseBytes    atomic.Int64
	_                      cacheline.Padding
	bufferedInputBytes     atomic.Int64

	mutex          sync.Mutex
	connections    map[*connection]struct{}
	isShuttingDown bool
	waitGroup      sync.WaitGroup
}

func newNativeBackend(router *Router, options ServerOptions) *nativeBackend {
	return &nativeBackend{
		router: router,
		logger: options.Logger,
		limits: connectionLimits{
			maxMessageBytes:           options.MaxMessageBytes,
			streamWindowBytes:         serverStreamWindowBytes,
			maxBufferedInputBytes:     options.MaxBufferedRequestBytes,
			maxControlFramesPerSecond: options.MaxControlFramesPerSecond,
			keepaliveInterval:         options.KeepaliveInterval,
			keepaliveTimeout:          options.KeepaliveTimeout,
		},
		descriptorLimit:        readDescriptorLimit(),
		maxStreamCount:         options.MaxConcurrentStreams,
		maxQueuedResponseBytes: options.MaxQueuedResponseBytes,
		connections:            make(map[*connection]struct{}),
	}
}

func (b *nativeBackend) serveConnection(accepted *handshakenSocket) error {
	c, err := b.newConnection(accepted, nil)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.isShuttingDown {
		c.releaseSocketLocked()
		return net.ErrClosed
	}
	// The connection has a duplicate of the accepted descriptor, whose number may be higher.
	if !b.descriptorLimit.allowsDescriptor(c.descriptor) {
		c.releaseSocketLocked()
		return errNoDescriptor
	}
	b.connections[&c.connection] = struct{}{}
	b.waitGroup.Add(1)
	c.notifyPollerLocked()
	return nil
}

// newConnection returns a connection that its poller does not know yet. A nil poller selects a shared one.
func (b *nativeBackend) newConnection(accepted *handshakenSocket, poller *Poller) (*serverConnection, error) {
	c := &serverConnection{}
	if err := c.initializeConnection(accepted, c, &b.limits, poller); err != nil {
		return nil, err
	}
	c.server = b
	c.missingPreface = http2.ClientPreface[len(accepted.prefix):]
	c.appendPrefaceLocked(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(b.maxStreamCount)})
	return c, nil
}

func (b *nativeBackend) removeConnection(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.connections, c)
	b.waitGroup.Done()
}

func (b *nativeBackend) shutDown(ctx context.Context) {
	updateConnections := func(updateLocked func(*connection)) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isShuttingDown = true
		for c := range b.connections {
			c.mutex.Lock()
			updateLocked(c)
			c.mutex.Unlock()
		}
	}
	updateConnections(func(c *connection) {
		c.isShutdownRequested = true
		c.notifyPollerLocked()
	})
	defer context.AfterFunc(ctx, func() {
		updateConnections(func(c *connection) { c.requestCloseLocked(errClosedLocally) })
	})()
	b.waitGroup.Wait()
}

// startServerShutdownLocked sends GOAWAY and ends the streaming calls. Only the poller calls it.
func (c *connection) startServerShutdownLocked(batch *Batch) {
	c.isDraining = true
	c.appendGoAwayLocked(http2.ErrCodeNo, "")
	c.scheduleFlushLocked(batch)
	for s := range c.streams.iterateStreams() {
		if s.endsOnShutdown && !s.isSendClosed {
			c.finishStreamLocked(batch, s, errShuttingDown)
		}
	}
}
