package peer

import (
	"context"
	"net"
	"time"

	"quorate/internal/raft"
	"quorate/internal/transport/reactor"
)

// dialTCP starts another attempt every half Options.Timeout, which sends a SYN sooner than the kernel would
// repeat a lost one. The earlier attempts stay open, because a round trip may take longer than that.
func (t *Transport) dialTCP(address string, target raft.MemberID) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	dialer := net.Dialer{Timeout: t.options.Timeout * 3 / 2, Control: reactor.SetCongestionControl}
	if l := (*t.links.Load())[target]; l != nil && l.needsSmallSegments() {
		dialer.Control = configureSmallSegments
	}
	for {
		go func() {
			conn, err := dialer.DialContext(ctx, "tcp", address)
			if err == nil {
				if err = t.checkListeningUser(conn); err != nil {
					conn.Close()
				}
			}
			select {
			case outcomes <- outcome{conn, err}:
			case <-returned:
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case first := <-outcomes:
			return first.conn, first.err
		case <-time.After(t.options.Timeout / 2):
		}
	}
}
