package peer

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

// A receiver that does not read leaves the sender's kernel with unsent bytes, as a partition does.
func TestClosedConnectionDiscardsUnsentFrames(t *testing.T) {
	t.Parallel()
	listener := listenOnLoopback(t)
	conn, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	receiver, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer receiver.Close()
	c := newConnection(t.Context(), conn)
	testutil.RequireNoError(t, c.socket.attachConn(c.ctx, &c.stream))
	c.sendFrame(kindData, make([]byte, maxQueuedBytes/2))
	c.cancel(errors.New("nothing received"))
	testutil.WaitUntil(t, "the socket is closed", func() bool { return c.socket.runIfOpen(func() error { return nil }) != nil })
	if byteCount, err := io.Copy(io.Discard, receiver); !errors.Is(err, unix.ECONNRESET) {
		t.Fatalf("receiver read %d bytes with error %v, expected a reset instead of the rest of the sender's buffer", byteCount, err)
	}
}

func TestResetConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, false, nil)
	previous := first.findActiveConnection(2)
	if first.ResetConnection(2); previous.ctx.Err() == nil {
		t.Fatal("the connection is still open after ResetConnection")
	}
	first.waitForDelivery(t, second, "after the reset")
}
