package rpc

import (
	"fmt"
	"net"

	"golang.org/x/net/http2"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/reactor"
)

// The tests are external, because they also use the packages listener and grpcbridge, which import this one.
const (
	MessageHeaderBytes      = messageHeaderBytes
	GRPCContentType         = grpcContentType
	ServerStreamWindowBytes = serverStreamWindowBytes
	MaxDirectOutputBytes    = maxDirectOutputBytes
	BandwidthProbePayload   = bandwidthProbePayload
	ProbeBulkBytes          = probeBulkBytes
	MessageQueueLimitBytes  = messageQueueLimitBytes
	WritablePendingBytes    = writablePendingBytes
	MinVectoredBytes        = minVectoredBytes
)

var (
	EncodeStatelessHeaders = encodeStatelessHeaders
	ResponseHeaderBlock    = responseHeaderBlock
	SuccessTrailerBlock    = successTrailerBlock
	EncodeTrailers         = encodeTrailers
	NewClientConn          = newClientConn
	ErrCanceled            = errCanceled
	ErrDeadlineExceeded    = errDeadlineExceeded
)

type FuzzConnection = *connection

func (c *connection) IsClosed() bool { return c.isClosed }

func (c *connection) CheckReleased() error {
	if c.streams.Count != 0 || c.pendingUnaryBytes != 0 || c.chargedBytes != 0 || c.abandonedCallCount != 0 || c.bufferedInputBytes.Load() != 0 {
		return fmt.Errorf("closed connection has %d streams, %d pending bytes, %d abandoned calls and %d input bytes",
			c.streams.Count, c.pendingUnaryBytes, c.abandonedCallCount, c.bufferedInputBytes.Load())
	}
	return nil
}

func (server *Server) ServeFuzzConnection(socket net.Conn, poller *reactor.Poller) (FuzzConnection, error) {
	c, err := server.newConnection(&reactor.Conn{Conn: socket}, len(http2.ClientPreface), poller)
	if err != nil {
		return nil, err
	}
	server.waitGroup.Add(1)
	c.socket.Notify()
	return &c.connection, nil
}

func (server *Server) GetBufferedInputBytes() int64 { return server.bufferedInputBytes.Load() }

// InspectConnection describes the only connection of server.
func (server *Server) InspectConnection() (isReadPaused, holdsProbeAck bool) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for c := range server.connections {
		c.mutex.Lock()
		isReadPaused, holdsProbeAck = c.isReadPaused, c.heldProbeTime != 0
		c.mutex.Unlock()
	}
	return isReadPaused, holdsProbeAck
}

func (c *ClientConn) GetFuzzConnection() FuzzConnection { return &c.connection.connection }

func (c *ClientConn) SetLastStreamID(streamID uint32) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	c.connection.lastStreamID = streamID
}

func GetQueuedOutputBytes(sender ServerStream) int {
	c := sender.(*stream).connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.GetLength()
}

func NewWaitingReceiver() (Receiver, <-chan struct{}) {
	receiver := &waitingReceiver{done: make(chan struct{})}
	return receiver, receiver.done
}

// BindUnsentBytes returns a function that reads the size of the bytes that wait for the socket of call.
func BindUnsentBytes(call Call) func() int {
	c := call.(*stream).connection
	return func() int {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.unsentBytes
	}
}

// ReportCongestion acts as if the evidence of all connections had passed a threshold.
func (server *Server) ReportCongestion() {
	server.reportCongestion(&server.linkCongestion, &server.linkCongestion.congestionTime, clock.ReadMonotonic())
}
