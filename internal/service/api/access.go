package api

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// errAuthStateBehind means that this replica's auth state does not accept the caller, but may be out of date.
var errAuthStateBehind = errors.New("the auth state needs a read barrier")

// maxAuthStateAge bounds how far the state that accepts a writer's credentials may be behind the cluster's. Apply checks
// permissions and passwords in log order, but neither the expiry of a token nor the revocation of a certificate.
const maxAuthStateAge = 2 * time.Second

// freshness says how current the local auth state is for a request that has arrived.
type freshness uint8

const (
	stateStale freshness = iota
	// stateRecent is at most maxAuthStateAge behind.
	stateRecent
	// stateConfirmed follows a barrier that started after the request arrived.
	stateConfirmed
)

// sampleFreshness must follow the request's arrival, because the process may have been paused before it.
func (b *Backend) sampleFreshness() freshness {
	if b.replica.HasBarrierWithin(maxAuthStateAge) {
		return stateRecent
	}
	return stateStale
}

// needsBarrier reports whether a command of the caller must wait for a barrier, whatever the local state says of its credentials.
func (f freshness) needsBarrier(info rpc.CallInfo) bool {
	return f == stateStale && (getToken(info) != "" || getConnection(info).GetCertificate() != nil)
}

// identifyCaller returns the caller's identity without a barrier. Its only error is
// errAuthStateBehind: the caller must then take the barrier and use confirmCaller.
func (b *Backend) identifyCaller(info rpc.CallInfo) (auth.Identity, error) {
	// A token that is newer than the state shows that auth was enabled meanwhile.
	if state := b.machine.GetAuthState(); !state.IsEnabled {
		if token := getToken(info); token != "" {
			if claims, _ := b.tokens.VerifyToken(state, token); claims.Identity.CredentialVersion > state.Version {
				return auth.Identity{}, errAuthStateBehind
			}
		}
	}
	identity, err := b.confirmCaller(info)
	if err != nil {
		return auth.Identity{}, errAuthStateBehind
	}
	return identity, nil
}

// identifyWriter returns the identity for a command of the caller. Unless current is stateConfirmed, its only error is errAuthStateBehind.
func (b *Backend) identifyWriter(info rpc.CallInfo, current freshness) (identity auth.Identity, err error) {
	switch {
	case current.needsBarrier(info):
		return identity, errAuthStateBehind
	case current == stateConfirmed:
		identity, err = b.confirmCaller(info)
	default:
		identity, err = b.identifyCaller(info)
	}
	// Auth is disabled in the local state, but may be enabled when the command is applied.
	if err == nil && identity.Name == "" && getToken(info) == "" {
		identity = getCertificateIdentity(info)
	}
	return identity, err
}

// confirmCaller returns the caller's identity or etcd's error. A refusal is final only after a barrier.
// A token takes precedence over the common name of a client certificate, which no proxy or gateway lends to its clients.
func (b *Backend) confirmCaller(info rpc.CallInfo) (auth.Identity, error) {
	resolution, err := b.resolveCaller(info)
	return resolution.Identity, err
}

// resolveCaller is confirmCaller with the user. A proxy's caller keeps the result until the auth state changes.
func (b *Backend) resolveCaller(info rpc.CallInfo) (resolution auth.Resolution, err error) {
	state := b.machine.GetAuthState()
	if err := b.checkConnection(state, info); err != nil || !state.IsEnabled {
		return resolution, err
	}
	caller, isBatched := info.(*batchrpc.Caller)
	if isBatched {
		if cached := caller.GetResolution(); cached != nil && cached.StateVersion == state.Version && b.useToken(cached.Claims) > 0 {
			return *cached, nil
		}
	}
	if token := getToken(info); token != "" {
		claims, isValid := b.tokens.VerifyToken(state, token)
		if !isValid || b.useToken(claims) <= 0 {
			return resolution, rpctypes.ErrGRPCInvalidAuthToken
		}
		resolution.Claims = claims
	} else if resolution.Identity = getCertificateIdentity(info); resolution.Identity.Certificate != nil {
		if err := resolution.Identity.Certificate.CheckValidity(false, clock.GetUnixSeconds()); err != nil {
			return auth.Resolution{}, err
		}
	}
	resolution.StateVersion = state.Version
	if resolution.User, err = state.ResolveUser(resolution.Identity); err == nil && isBatched {
		caller.SetResolution(new(resolution))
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

func getToken(info rpc.CallInfo) string {
	return auth.SelectToken(info.GetMetadata(rpctypes.TokenFieldNameGRPC), info.GetMetadata(rpctypes.TokenFieldNameSwagger))
}

// authorizeRead returns etcd's error unless identity may read the range now.
func (b *Backend) authorizeRead(identity auth.Identity, key, end []byte) error {
	user, err := b.machine.GetAuthState().ResolveUser(identity)
	if err == nil && !user.CanRead(key, end) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// getAuthVersion returns a number that changes with every auth change, before any later write is visible.
func (b *Backend) getAuthVersion() uint64 {
	return b.machine.GetAuthState().Version
}

// authorizeUser admits the call of a generated handler that any user may make.
// It takes the barrier only to refuse, so that status calls work without a quorum.
func (b *Backend) authorizeUser(ctx context.Context) error {
	info := rpc.GetCallInfo(ctx)
	if err := b.admitCall(info); err != nil {
		return err
	}
	_, err := b.identifyCaller(info)
	if err != nil {
		_, err = b.confirmCall(ctx)
	}
	return err
}

// confirmedCaller is a caller that was accepted by the auth state after a barrier.
type confirmedCaller struct {
	identity auth.Identity
	user     *auth.User
	state    *auth.State
}

// waitForBarrier admits the call of a generated handler and takes the read barrier.
func (b *Backend) waitForBarrier(ctx context.Context) error {
	if err := b.admitCall(rpc.GetCallInfo(ctx)); err != nil {
		return err
	}
	return convertError(b.replica.WaitForReadBarrier(ctx))
}

// confirmCall is waitForBarrier followed by the identification of the caller.
func (b *Backend) confirmCall(ctx context.Context) (caller confirmedCaller, err error) {
	if err := b.waitForBarrier(ctx); err != nil {
		return caller, err
	}
	if caller.identity, err = b.confirmCaller(rpc.GetCallInfo(ctx)); err != nil {
		return caller, err
	}
	caller.state = b.machine.GetAuthState()
	caller.user, err = caller.state.ResolveUser(caller.identity)
	return caller, err
}

// confirmRoot is confirmCall for a call that needs the root role. It always takes the barrier, because
// a lagging or restarted replica may not know yet that a role was revoked or that auth was enabled.
func (b *Backend) confirmRoot(ctx context.Context) (confirmedCaller, error) {
	caller, err := b.confirmCall(ctx)
	if err == nil && !caller.user.IsRoot() {
		return caller, rpctypes.ErrGRPCPermissionDenied
	}
	return caller, err
}
