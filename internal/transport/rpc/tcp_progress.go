package rpc

import "quorate/internal/transport/reactor"

// ReadTCPProgress fails for a Unix socket and for a closed connection.
func (c *ClientConn) ReadTCPProgress() (reactor.TCPProgress, error) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if c.connection.isClosed {
		return reactor.TCPProgress{}, reactor.ErrClosedLocally
	}
	return c.connection.socket.ReadTCPProgress()
}
