package grpcbridge

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

const (
	// A notice is outageNoticeFlag, which starts no gRPC prefix, a code of four bytes and a message.
	outageNoticeFlag     = 0x80
	messagePrefixBytes   = 5
	outageNoticeInterval = 5 * time.Second
)

type outageNoticesKey struct{}

// WithOutageNotices returns a context whose streams through NewLocalConn stay open at ReportOutage. It must come from WithResponseParts.
func WithOutageNotices(ctx context.Context) context.Context {
	return context.WithValue(ctx, outageNoticesKey{}, true)
}

// ReportOutage implements rpc.OutageObserver. It omits the notice of a stream that has a backlog or a recent one.
func (c *bridgedCall) ReportOutage(flushQueue *rpc.FlushQueue, err error) (staysOpen bool) {
	if c.ctx.Value(outageNoticesKey{}) == nil {
		return false
	}
	if now := clock.ReadMonotonic(); now >= c.nextNoticeTime && !c.isInsideMessage && c.responses.GetByteCount() == 0 {
		c.nextNoticeTime = now + outageNoticeInterval
		outage := status.Convert(err)
		c.responses.PushMessage(flushQueue, append(binary.BigEndian.AppendUint32([]byte{outageNoticeFlag}, uint32(outage.Code())), outage.Message()...))
	}
	return true
}

// DecodeOutageNotice returns nil if part, which follows a complete message, starts another message.
func DecodeOutageNotice(part []byte) *status.Status {
	if part[0] != outageNoticeFlag {
		return nil
	}
	return status.New(codes.Code(binary.BigEndian.Uint32(part[1:])), string(part[messagePrefixBytes:]))
}
