package grpcbridge

import (
	"context"
	"net"
	"sync"
	"syscall"
)

// maxUnchargedCallCount is the number of uncharged calls at which the server stops reading their connection.
const maxUnchargedCallCount = 64

// PausingConn stops reading while too many of its calls are uncharged: not yet admitted, or waiting only to write their status.
// net/http starts a goroutine for each stream before any budget can refuse it, and a client that does not read would retain them all.
// A status needs no flow control credit, so those calls end without further input, at the latest when net/http closes the connection.
type PausingConn struct {
	net.Conn
	mutex              sync.Mutex
	countDecreased     sync.Cond
	unchargedCallCount int
}

type pausingConnKey struct{}

// NewPausingConn wraps the socket of a connection that NewHTTPHandler will serve.
func NewPausingConn(socket net.Conn) *PausingConn {
	c := &PausingConn{Conn: socket}
	c.countDecreased.L = &c.mutex
	return c
}

// WithPausingConn returns a context for the requests of conn, which holds the PausingConn that conn wraps, if any.
func WithPausingConn(ctx context.Context, conn net.Conn) context.Context {
	switch wrapper := conn.(type) {
	case *PausingConn:
		return context.WithValue(ctx, pausingConnKey{}, wrapper)
	case interface{ NetConn() net.Conn }:
		return WithPausingConn(ctx, wrapper.NetConn())
	}
	return ctx
}

// NetConn returns the socket.
func (c *PausingConn) NetConn() net.Conn { return c.Conn }

// SyscallConn implements syscall.Conn.
func (c *PausingConn) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *PausingConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	for c.unchargedCallCount >= maxUnchargedCallCount {
		c.countDecreased.Wait()
	}
	c.mutex.Unlock()
	return c.Conn.Read(buffer)
}

// callCharge is one call's part in the count of a PausingConn. grpc-go's handler can outlive the HTTP request.
type callCharge struct {
	conn *PausingConn
	// conn.mutex guards these two.
	isUncharged, hasEnded bool
}

func (c *callCharge) setUncharged(isUncharged bool) {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	if c.hasEnded || c.isUncharged == isUncharged {
		return
	}
	if c.isUncharged = isUncharged; isUncharged {
		c.conn.unchargedCallCount++
	} else {
		c.conn.removeCallLocked()
	}
}

func (c *callCharge) endCall() {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	if c.hasEnded = true; c.isUncharged {
		c.conn.removeCallLocked()
	}
}

func (c *PausingConn) removeCallLocked() {
	c.unchargedCallCount--
	c.countDecreased.Broadcast()
}
