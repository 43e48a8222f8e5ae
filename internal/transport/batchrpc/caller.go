package batchrpc

import (
	"crypto/tls"
	"sync/atomic"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/transport/rpc"
)

// Caller is the origin of a request. A stream carries it once, and then names it by a handle. It is an rpc.CallInfo.
type Caller struct {
	Token string
	// Host names the machine of the client, as the first proxy reports it. The receiver applies wire.ResolveOriginHost.
	Host string
	// ClientID distinguishes the clients of the sender, so that overload refuses the heaviest one first.
	// The receiver makes it unique among its connections.
	ClientID       uint64
	RequiresLeader bool
	// RequiresBarrier makes serializable reads linearizable.
	RequiresBarrier bool
	// Connection is the stream on which the caller arrived, which the receiver sets. Its certificate gives the caller no identity.
	Connection rpc.CallInfo
	// resolution is a *auth.Resolution. An atomic.Pointer could not be copied, as senders do with a Caller.
	resolution unsafe.Pointer
}

// GetResolution returns the argument of the last SetResolution, or nil. Both are safe for concurrent use.
func (c *Caller) GetResolution() *auth.Resolution {
	return (*auth.Resolution)(atomic.LoadPointer(&c.resolution))
}

// SetResolution lets a replica cache the result of verifying Token.
func (c *Caller) SetResolution(resolution *auth.Resolution) {
	atomic.StorePointer(&c.resolution, unsafe.Pointer(resolution))
}

func (c *Caller) getTableBytes() int { return len(c.Token) + len(c.Host) + callerOverheadBytes }

// GetMetadata implements rpc.CallInfo.
func (c *Caller) GetMetadata(key string) string {
	switch {
	case key == rpctypes.TokenFieldNameGRPC:
		return c.Token
	case key == rpctypes.MetadataRequireLeaderKey && c.RequiresLeader:
		return rpctypes.MetadataHasLeader
	}
	return ""
}

// HasMetadata implements rpc.CallInfo.
func (c *Caller) HasMetadata(key string) bool { return c.GetMetadata(key) != "" }

// VisitMetadata implements rpc.CallInfo.
func (c *Caller) VisitMetadata(visit func(key, value string)) {
	for _, key := range []string{rpctypes.TokenFieldNameGRPC, rpctypes.MetadataRequireLeaderKey} {
		if value := c.GetMetadata(key); value != "" {
			visit(key, value)
		}
	}
}

// GetCertificate implements rpc.CallInfo. It is nil, like the TLS state.
func (*Caller) GetCertificate() *auth.Certificate { return nil }

// GetTLSState implements rpc.CallInfo. It is nil, because a proxy's certificate is not its clients'.
func (*Caller) GetTLSState() *tls.ConnectionState { return nil }

// GetConnectionID implements rpc.CallInfo.
func (c *Caller) GetConnectionID() uint64 { return c.ClientID }

// GetRemoteHost implements rpc.CallInfo.
func (c *Caller) GetRemoteHost() string { return c.Host }
