package listener

import (
	"net"
	"sync"
)

// channelListener hands accepted connections to a server that requires a net.Listener.
type channelListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newChannelListener() *channelListener {
	return &channelListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *channelListener) deliverConnection(conn net.Conn) error {
	select {
	case l.connections <- conn:
		return nil
	case <-l.closed:
		return net.ErrClosed
	}
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *channelListener) Addr() net.Addr { return &net.TCPAddr{} }
