package access

import (
	"context"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
)

// A renewal token gives a keepalive stream in a proxy the rights of one on a replica: it renews leases until
// its user's credentials change. It is renewalTokenPrefix and a token that has expired for every other use.
const (
	renewalTokenPrefix = "renewal:"
	renewalTokenExpiry = time.Nanosecond
)

// issueRenewalToken implements wire.IssueRenewalTokenMethod.
func (c *Control) issueRenewalToken(ctx context.Context, _ *emptypb.Empty) (*wrapperspb.StringValue, error) {
	caller, err := c.ConfirmCall(ctx)
	if err != nil || caller.Identity.Name == "" {
		return &wrapperspb.StringValue{}, err
	}
	return wrapperspb.String(renewalTokenPrefix + caller.State.SignToken(caller.Identity, renewalTokenExpiry)), nil
}

// VerifyRenewalToken caches its result like ResolveCaller, which rejects those claims as expired.
func (c *Control) VerifyRenewalToken(caller *batchrpc.Caller) (identity auth.Identity, isValid bool) {
	state := c.node.Machine.GetAuthState()
	token, hasPrefix := strings.CutPrefix(caller.Token, renewalTokenPrefix)
	if !hasPrefix || !state.IsEnabled || c.CheckConnection(state, caller) != nil {
		return identity, false
	}
	resolution := caller.GetResolution()
	if resolution == nil || resolution.StateVersion != state.Version {
		claims, isValid := c.tokens.VerifyToken(state, token)
		user, err := state.ResolveUser(claims.Identity)
		if !isValid || claims.Expiry != renewalTokenExpiry || err != nil {
			return identity, false
		}
		resolution = &auth.Resolution{Claims: claims, StateVersion: state.Version, User: user}
		caller.SetResolution(resolution)
	}
	return resolution.Identity, !hasExpired(resolution.Identity.Certificate)
}
