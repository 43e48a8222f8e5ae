package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

// callOrigin is the part of a call's description that only generated handlers need.
type callOrigin interface {
	getRemoteAddress() net.Addr
	getRemainingTime() (remaining time.Duration, hasDeadline bool)
}

var lastConnectionID atomic.Uint64

// callDescription is an immutable CallInfo that does not depend on a connection.
type callDescription struct {
	metadata      metadata.MD
	tlsState      *tls.ConnectionState
	connectionID  uint64
	remoteAddress net.Addr
}

// NewCallInfo describes a call that arrived by another protocol, such as HTTP/1.1.
// Both arguments may be nil.
func NewCallInfo(callMetadata metadata.MD, tlsState *tls.ConnectionState) CallInfo {
	return &callDescription{metadata: callMetadata, tlsState: tlsState, connectionID: lastConnectionID.Add(1)}
}

func copyCallInfo(info CallInfo) *callDescription {
	description := &callDescription{metadata: metadata.MD{}, tlsState: info.GetTLSState(), connectionID: info.GetConnectionID()}
	info.VisitMetadata(func(key, value string) { description.metadata.Append(key, value) })
	return description
}

func (d *callDescription) GetMetadata(key string) string {
	if values := d.metadata[key]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (d *callDescription) HasMetadata(key string) bool { return len(d.metadata[key]) > 0 }

func (d *callDescription) VisitMetadata(visit func(key, value string)) {
	for key, values := range d.metadata {
		if classifyHeader(key) != headerMetadata {
			continue
		}
		for _, value := range values {
			visit(key, value)
		}
	}
}

func (d *callDescription) GetTLSState() *tls.ConnectionState { return d.tlsState }

func (d *callDescription) GetConnectionID() uint64 { return d.connectionID }

func (d *callDescription) getRemoteAddress() net.Addr { return d.remoteAddress }

type callInfoKey struct{}

// WithCallInfo returns a context whose calls through NewLocalConn carry info's TLS state and metadata.
func WithCallInfo(ctx context.Context, info CallInfo) context.Context {
	return context.WithValue(ctx, callInfoKey{}, info)
}

// GetCallInfo returns the CallInfo of a generated handler's context, or the one given to
// WithCallInfo. For any other context it returns one without metadata and TLS state.
func GetCallInfo(ctx context.Context) CallInfo {
	if info, exists := ctx.Value(callInfoKey{}).(CallInfo); exists {
		return info
	}
	return NewCallInfo(nil, nil)
}

// newCallContext builds the context that a generated handler expects from grpc-go.
func newCallContext(info CallInfo) (context.Context, context.CancelFunc) {
	description := copyCallInfo(info)
	ctx := metadata.NewIncomingContext(WithCallInfo(context.Background(), description), description.metadata)
	origin, hasOrigin := info.(callOrigin)
	if !hasOrigin {
		return context.WithCancel(ctx)
	}
	callPeer := &peer.Peer{Addr: origin.getRemoteAddress()}
	if description.tlsState != nil {
		callPeer.AuthInfo = credentials.TLSInfo{State: *description.tlsState}
	}
	ctx = peer.NewContext(ctx, callPeer)
	if remaining, hasDeadline := origin.getRemainingTime(); hasDeadline {
		return context.WithTimeout(ctx, remaining)
	}
	return context.WithCancel(ctx)
}
