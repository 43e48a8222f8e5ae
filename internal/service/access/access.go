package access

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/service/node"
	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Control decides who a caller is, from its token or certificate and the replica's auth state.
// Any goroutine may use it.
type Control struct {
	node   *node.Node
	tokens auth.TokenVerifier
}

// NewControl returns the Control of n.
func NewControl(n *node.Node) *Control { return &Control{node: n} }

// ErrStateBehind means that this replica's auth state does not accept the caller, but may be out of date.
var ErrStateBehind = errors.New("the auth state needs a read barrier")

// maxAuthStateAge bounds how far the state that accepts a writer's credentials may be behind the cluster's. Apply checks
// permissions and passwords in log order, but neither the expiry of a token nor the revocation of a certificate.
const maxAuthStateAge = 2 * time.Second

// Freshness says how current the local auth state is for a request that has arrived.
type Freshness uint8

const (
	// StateStale may be behind by any time.
	StateStale Freshness = iota
	// StateRecent is at most maxAuthStateAge behind.
	StateRecent
	// StateConfirmed follows a barrier that started after the request arrived.
	StateConfirmed
)

// SampleFreshness must follow the request's arrival, because the process may have been paused before it.
func (c *Control) SampleFreshness() Freshness {
	if c.node.Replica.HasBarrierWithin(maxAuthStateAge) {
		return StateRecent
	}
	return StateStale
}

// NeedsBarrier reports whether a command of the caller must wait for a barrier, whatever the local state says of its credentials.
func (f Freshness) NeedsBarrier(info rpc.CallInfo) bool {
	return f == StateStale && (GetToken(info) != "" || getConnection(info).GetCertificate() != nil)
}

// IdentifyCaller returns the caller's identity without a barrier. Its only error is
// ErrStateBehind: the caller must then take the barrier and use ConfirmCaller.
func (c *Control) IdentifyCaller(info rpc.CallInfo) (auth.Identity, error) {
	// A token that is newer than the state shows that auth was enabled meanwhile.
	if state := c.node.Machine.GetAuthState(); !state.IsEnabled {
		if token := GetToken(info); token != "" {
			if claims, _ := c.tokens.VerifyToken(state, token); claims.Identity.CredentialVersion > state.Version {
				return auth.Identity{}, ErrStateBehind
			}
		}
	}
	identity, err := c.ConfirmCaller(info)
	if err != nil {
		return auth.Identity{}, ErrStateBehind
	}
	return identity, nil
}

// IdentifyWriter returns the identity for a command of the caller. Unless current is StateConfirmed, its only error is ErrStateBehind.
func (c *Control) IdentifyWriter(info rpc.CallInfo, current Freshness) (identity auth.Identity, err error) {
	switch {
	case current.NeedsBarrier(info):
		return identity, ErrStateBehind
	case current == StateConfirmed:
		identity, err = c.ConfirmCaller(info)
	default:
		identity, err = c.IdentifyCaller(info)
	}
	// Auth is disabled in the local state, but may be enabled when the command is applied.
	if err == nil && identity.Name == "" && GetToken(info) == "" {
		identity = getCertificateIdentity(info)
	}
	return identity, err
}

// ConfirmCaller returns the caller's identity or etcd's error. A refusal is final only after a barrier.
// A token takes precedence over the common name of a client certificate, which no proxy or gateway lends to its clients.
func (c *Control) ConfirmCaller(info rpc.CallInfo) (auth.Identity, error) {
	resolution, err := c.ResolveCaller(info)
	return resolution.Identity, err
}

// ResolveCaller is ConfirmCaller with the user. A proxy's caller and a certificate keep the result
// until the auth state changes.
func (c *Control) ResolveCaller(info rpc.CallInfo) (resolution auth.Resolution, err error) {
	state := c.node.Machine.GetAuthState()
	if err := c.CheckConnection(state, info); err != nil || !state.IsEnabled {
		return resolution, err
	}
	caller, isBatched := info.(*batchrpc.Caller)
	if isBatched {
		if cached := caller.GetResolution(); cached != nil && cached.StateVersion == state.Version && c.useToken(cached.Claims) > 0 {
			return *cached, nil
		}
	}
	if token := GetToken(info); token != "" {
		claims, isValid := c.tokens.VerifyToken(state, token)
		if !isValid || c.useToken(claims) <= 0 {
			return resolution, rpctypes.ErrGRPCInvalidAuthToken
		}
		resolution.Claims = claims
	} else if identity := getCertificateIdentity(info); identity.Certificate != nil {
		return resolveCertificate(state, identity)
	}
	resolution.StateVersion = state.Version
	if resolution.User, err = state.ResolveUser(resolution.Identity); err == nil && isBatched {
		caller.SetResolution(new(resolution))
	}
	return resolution, err
}

// resolveCertificate looks the user of a connection's certificate up once per version of the auth state.
func resolveCertificate(state *auth.State, identity auth.Identity) (resolution auth.Resolution, err error) {
	certificate := identity.Certificate
	if err := certificate.CheckValidity(false, clock.GetUnixSeconds()); err != nil {
		return resolution, err
	}
	if cached := certificate.GetResolution(); cached != nil && cached.StateVersion == state.Version {
		return *cached, nil
	}
	resolution.Identity = identity
	resolution.StateVersion = state.Version
	if resolution.User, err = state.ResolveUser(identity); err == nil {
		certificate.SetResolution(new(resolution))
	}
	return resolution, err
}

// getCertificateIdentity returns the user of the caller's own certificate, or the anonymous identity.
func getCertificateIdentity(info rpc.CallInfo) auth.Identity {
	if certificate := info.GetCertificate(); certificate != nil && !wire.IsRelayedCall(info) {
		return auth.Identity{Name: certificate.Name, Certificate: certificate}
	}
	return auth.Identity{}
}

// GetToken returns the token of a call, or "".
func GetToken(info rpc.CallInfo) string {
	return auth.SelectToken(info.GetMetadata(rpctypes.TokenFieldNameGRPC), info.GetMetadata(rpctypes.TokenFieldNameSwagger))
}

// AuthorizeRead returns etcd's error unless identity may read the range now.
func (c *Control) AuthorizeRead(identity auth.Identity, key, end []byte) error {
	user, err := c.node.Machine.GetAuthState().ResolveUser(identity)
	if err == nil && !user.CanRead(key, end) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// GetAuthVersion returns a number that changes with every auth change, before any later write is visible.
func (c *Control) GetAuthVersion() uint64 {
	return c.node.Machine.GetAuthState().Version
}

// AuthorizeUser admits the call of a generated handler that any user may make.
// It takes the barrier only to refuse, so that status calls work without a quorum.
func (c *Control) AuthorizeUser(ctx context.Context) error {
	info := rpc.GetCallInfo(ctx)
	if err := c.node.AdmitCall(info); err != nil {
		return err
	}
	_, err := c.IdentifyCaller(info)
	if err != nil {
		_, err = c.ConfirmCall(ctx)
	}
	return err
}

// ConfirmedCaller is a caller that was accepted by the auth state after a barrier.
type ConfirmedCaller struct {
	Identity auth.Identity
	User     *auth.User
	State    *auth.State
}

// ConfirmCall is WaitForBarrier followed by the identification of the caller.
func (c *Control) ConfirmCall(ctx context.Context) (caller ConfirmedCaller, err error) {
	if err := c.node.WaitForBarrier(ctx); err != nil {
		return caller, err
	}
	if caller.Identity, err = c.ConfirmCaller(rpc.GetCallInfo(ctx)); err != nil {
		return caller, err
	}
	caller.State = c.node.Machine.GetAuthState()
	caller.User, err = caller.State.ResolveUser(caller.Identity)
	return caller, err
}

// ConfirmRoot is ConfirmCall for a call that needs the root role. It always takes the barrier, because
// a lagging or restarted replica may not know yet that a role was revoked or that auth was enabled.
func (c *Control) ConfirmRoot(ctx context.Context) (ConfirmedCaller, error) {
	caller, err := c.ConfirmCall(ctx)
	if err == nil && !caller.User.IsRoot() {
		return caller, rpctypes.ErrGRPCPermissionDenied
	}
	return caller, err
}

// AuthorizeDiagnosticCall is AuthorizeUser, except that an unverified
// replica answers too: operators ask it what it is waiting for.
func (c *Control) AuthorizeDiagnosticCall(ctx context.Context) error {
	if c.node.Replica.IsVerified() {
		return c.AuthorizeUser(ctx)
	}
	_, err := c.ConfirmCaller(rpc.GetCallInfo(ctx))
	return err
}

// CheckRootAccess returns nil if auth is disabled or the caller has the root role. It uses
// the local auth state, so that diagnostics work without a quorum.
func (c *Control) CheckRootAccess(info rpc.CallInfo) error {
	caller, err := c.ResolveCaller(info)
	if err == nil && caller.User != nil && !caller.User.IsRoot() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// MaySkipBarrier is false for a serializable read that a proxy sends outside a batch. It must see that proxy's
// writes, and the proxy passes a large response on before it could compare the revision.
// A read that states the revision of those writes may skip the barrier if storeRevision has reached it.
func MaySkipBarrier(info rpc.CallInfo, storeRevision int64) bool {
	if !info.HasMetadata(wire.ProxiedMetadataKey) {
		return true
	}
	minRevision, exists := wire.GetMinRevision(info)
	return exists && storeRevision >= minRevision
}
