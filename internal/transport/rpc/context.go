package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"quorate/internal/state/auth"
	"quorate/internal/transport/http2"
)

// callOrigin is the part of a call's description that only generated handlers need.
type callOrigin interface {
	GetRemoteAddress() net.Addr
	GetRemainingTime() (remaining time.Duration, hasDeadline bool)
}

// GetRemainingTime returns the time until the call's deadline.
func GetRemainingTime(info CallInfo) (remaining time.Duration, hasDeadline bool) {
	if call, canExpire := info.(interface{ GetRemainingTime() (time.Duration, bool) }); canExpire {
		return call.GetRemainingTime()
	}
	return 0, false
}

// ShortenRetransmissionTimeout is for a StreamHandler whose client has a ClientOptions.AcknowledgmentTimeout.
func ShortenRetransmissionTimeout(transport ServerStream) {
	if s, hasSocket := transport.(*stream); hasSocket {
		s.connection.socket.ShortenRetransmissionTimeout()
	}
}

// RequiresLeader reports whether the client has asked for an error instead of a wait while its server has no leader.
func RequiresLeader(info CallInfo) bool {
	return info.GetMetadata(rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
}

// HasExpired reports whether the call has a deadline that has passed. Its cancellation may not have arrived yet.
func HasExpired(info CallInfo) bool {
	remaining, hasDeadline := GetRemainingTime(info)
	return hasDeadline && remaining <= 0
}

var lastConnectionID atomic.Uint64

// Peer describes the other end of a connection. It is immutable.
type Peer struct {
	connectionID  uint64
	certificate   *auth.Certificate
	tlsState      *tls.ConnectionState
	remoteAddress net.Addr
	remoteHost    string
	// processID is the result of GetProcessID.
	processID int32
}

// NewPeer describes a new connection. Both arguments may be nil.
func NewPeer(remoteAddress net.Addr, tlsState *tls.ConnectionState) Peer {
	described := Peer{certificate: DescribeCertificate(tlsState), connectionID: lastConnectionID.Add(1), tlsState: tlsState, remoteAddress: remoteAddress}
	if address, isTCP := remoteAddress.(*net.TCPAddr); isTCP {
		described.remoteHost = address.IP.String()
	}
	return described
}

// DescribeCertificate returns the verified certificate of tlsState's other end. Both may be nil.
func DescribeCertificate(tlsState *tls.ConnectionState) *auth.Certificate {
	if tlsState == nil || len(tlsState.VerifiedChains) == 0 {
		return nil
	}
	leaf := tlsState.VerifiedChains[0][0]
	described := &auth.Certificate{Name: leaf.Subject.CommonName, Fingerprint: auth.ComputeFingerprint(leaf.RawSubjectPublicKeyInfo)}
	for _, chain := range tlsState.VerifiedChains {
		firstToExpire := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		described.NotAfter = max(described.NotAfter, firstToExpire.NotAfter.Unix())
	}
	return described
}

// GetTLSState implements CallInfo.
func (p *Peer) GetTLSState() *tls.ConnectionState { return p.tlsState }

// GetCertificate implements CallInfo.
func (p *Peer) GetCertificate() *auth.Certificate { return p.certificate }

// GetConnectionID implements CallInfo.
func (p *Peer) GetConnectionID() uint64 { return p.connectionID }

// GetRemoteHost implements CallInfo.
func (p *Peer) GetRemoteHost() string { return p.remoteHost }

// GetRemoteAddress returns the argument of NewPeer.
func (p *Peer) GetRemoteAddress() net.Addr { return p.remoteAddress }

// CallDescription is an immutable CallInfo that does not depend on a connection.
type CallDescription struct {
	Peer
	Metadata metadata.MD
}

// NewCallInfo describes a call without a connection. Both arguments may be nil.
func NewCallInfo(callMetadata metadata.MD, tlsState *tls.ConnectionState) CallInfo {
	return &CallDescription{NewPeer(nil, tlsState), callMetadata}
}

// CopyCallInfo returns a copy that outlives the call.
func CopyCallInfo(info CallInfo) *CallDescription {
	description := &CallDescription{Peer{
		connectionID: info.GetConnectionID(), certificate: info.GetCertificate(), tlsState: info.GetTLSState(), remoteHost: info.GetRemoteHost(),
		processID: GetProcessID(info),
	}, metadata.MD{}}
	info.VisitMetadata(func(key, value string) { description.Metadata.Append(key, value) })
	return description
}

// GetMetadata implements CallInfo.
func (d *CallDescription) GetMetadata(key string) string {
	if values := d.Metadata[key]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// HasMetadata implements CallInfo.
func (d *CallDescription) HasMetadata(key string) bool { return len(d.Metadata[key]) > 0 }

// VisitMetadata implements CallInfo.
func (d *CallDescription) VisitMetadata(visit func(key, value string)) {
	for key, values := range d.Metadata {
		if http2.ClassifyHeader(key) != http2.HeaderMetadata {
			continue
		}
		for _, value := range values {
			visit(key, value)
		}
	}
}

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
	description := CopyCallInfo(info)
	ctx := metadata.NewIncomingContext(WithCallInfo(context.Background(), description), description.Metadata)
	origin, hasOrigin := info.(callOrigin)
	if !hasOrigin {
		return context.WithCancel(ctx)
	}
	callPeer := &peer.Peer{Addr: origin.GetRemoteAddress()}
	if description.tlsState != nil {
		callPeer.AuthInfo = credentials.TLSInfo{State: *description.tlsState}
	}
	ctx = peer.NewContext(ctx, callPeer)
	if remaining, hasDeadline := origin.GetRemainingTime(); hasDeadline {
		return context.WithTimeout(ctx, remaining)
	}
	return context.WithCancel(ctx)
}

// NewUnaryContext returns the context of a generated handler for the call of a raw one. confirmer must stand in
// for call, also after its completion.
func NewUnaryContext(call Call, confirmer Confirmer) (context.Context, context.CancelFunc) {
	ctx, cancel := newCallContext(call)
	call.NotifyAbandoned(contextCanceler(cancel))
	return context.WithValue(ctx, confirmerKey{}, confirmer), cancel
}

type contextCanceler context.CancelFunc

func (cancel contextCanceler) Cancel() { cancel() }
