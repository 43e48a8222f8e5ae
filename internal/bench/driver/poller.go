package driver

import (
	"time"

	"quorate/internal/bench/echo"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// poller is what a pacer waits in. It may run the callbacks of the shard's connections meanwhile.
type poller interface {
	Poll(flushQueue *rpc.FlushQueue, timeout time.Duration)
	Close()
}

func newPoller(client ClientKind) (poller, error) {
	switch client {
	case LeanClient, BatchClient:
		return reactor.NewPoller()
	case EchoClient:
		return echo.NewPoller()
	}
	return sleepingPoller{}, nil
}

// sleepingPoller serves the clients that run on goroutines of their own. It leaves the
// processor to them, at the price of up to a millisecond of send lag in an idle process.
type sleepingPoller struct{}

func (sleepingPoller) Poll(_ *rpc.FlushQueue, timeout time.Duration) {
	time.Sleep(max(timeout, time.Microsecond))
}

func (sleepingPoller) Close() {}

type echoTransport struct {
	connection *echo.Connection
}

func (t echoTransport) sendCall(flushQueue *rpc.FlushQueue, call *Call) {
	t.connection.Call(flushQueue, call.Request, call)
}

func (echoTransport) openStream(*rpc.FlushQueue, Method, rpc.Receiver) rpc.ClientStream {
	panic("the echo client has no streams")
}

func (t echoTransport) getDone() <-chan struct{} { return t.connection.Done }
func (t echoTransport) closeConnection()         { t.connection.Close() }
