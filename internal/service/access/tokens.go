package access

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// useToken returns the remaining lifetime of a verified token, which is not positive if it has expired.
// A use in the second half of the lifetime starts a new one, through the log, so that every replica honors it.
func (c *Control) useToken(claims auth.Claims) time.Duration {
	logTime, threshold := c.node.Machine.GetLogTime(), c.node.Options.TokenTTL/2
	certificate := claims.Identity.Certificate
	if hasExpired(certificate) {
		return 0
	}
	// The token of a certificate is never extended: its holder must show that it still has the key.
	if claims.Expiry-logTime > threshold || certificate != nil {
		return claims.Expiry - logTime
	}
	remaining := c.node.Machine.GetTokenExpiry(claims) - logTime
	if remaining <= 0 || remaining > threshold {
		return remaining
	}
	if _, err := c.node.Machine.GetAuthState().ResolveUser(claims.Identity); err == nil && c.tokens.StartExtension(claims) {
		go c.extendToken(claims)
	}
	return remaining
}

func hasExpired(certificate *auth.Certificate) bool {
	return certificate != nil && clock.GetUnixSeconds() > certificate.NotAfter
}

func (c *Control) extendToken(claims auth.Claims) {
	defer c.tokens.FinishExtension(claims)
	// Apply extends even an expired token, and the local log time may be old. After a failure, the token's next use tries again.
	if c.node.Replica.WaitForReadBarrier(context.Background()) == nil && c.node.Machine.GetTokenExpiry(claims) > c.node.Machine.GetLogTime() {
		_, _ = c.node.Replica.ProposeAndWait(context.Background(), fsm.BuildTokenExtensionCommand(claims, c.node.Options.TokenTTL))
	}
}

// renewToken implements wire.RenewTokenMethod.
func (c *Control) renewToken(ctx context.Context, _ *emptypb.Empty) (*durationpb.Duration, error) {
	if err := c.AuthorizeUser(ctx); err != nil {
		return nil, err
	}
	state := c.node.Machine.GetAuthState()
	if claims, isValid := c.tokens.VerifyToken(state, GetToken(rpc.GetCallInfo(ctx))); isValid && state.IsEnabled {
		return durationpb.New(c.useToken(claims)), nil
	}
	return &durationpb.Duration{}, nil
}

// IssueRootToken returns a token for the replica's own in-process calls. It must not leave the process.
func (c *Control) IssueRootToken() string {
	return c.node.Machine.GetAuthState().SignToken(auth.Identity{Name: auth.RootName}, c.node.Machine.GetLogTime()+c.node.Options.TokenTTL)
}

// VerifyReceipt returns etcd's error unless receipt proves a put of key at revision, and otherwise that revision.
// A revision of 0 stands for the create revision, because a rewritten key may hold the lock for another call. See wire.ReceiptField.
func (c *Control) VerifyReceipt(ctx context.Context, receipt, key []byte, revision int64) (int64, error) {
	if err := c.node.WaitForBarrier(ctx); err != nil {
		return 0, err
	}
	if revision == 0 {
		latest, _, _ := c.node.Machine.GetStore().GetLatest(key)
		revision = latest.CreateRevision
	}
	if !c.node.Machine.VerifyReceipt(receipt, key, revision) {
		return 0, rpctypes.ErrGRPCPermissionDenied
	}
	return revision, nil
}

// GetUserName returns the name of the caller of a generated handler, which is empty while auth is disabled.
func (c *Control) GetUserName(ctx context.Context) (string, error) {
	caller, err := c.ConfirmCall(ctx)
	return caller.Identity.Name, err
}

// RegisterMethods adds the methods that extend tokens and issue renewal tokens to router.
func (c *Control) RegisterMethods(router *rpc.Router) {
	rpc.RegisterMethod(router, wire.RenewTokenMethod, c.renewToken)
	rpc.RegisterMethod(router, wire.IssueRenewalTokenMethod, c.issueRenewalToken)
}

// ConfirmWatcher is ConfirmCaller, but also accepts an expired token with its proof.
// It leaves the revocation of that token to AuthorizeRead.
func (c *Control) ConfirmWatcher(info rpc.CallInfo, proof wire.TokenProof) (auth.Identity, error) {
	identity, err := c.ConfirmCaller(info)
	if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		state, token := c.node.Machine.GetAuthState(), GetToken(info)
		if state.VerifyTokenProof(proof, token) {
			if claims, isValid := c.tokens.VerifyToken(state, token); isValid {
				return claims.Identity, nil
			}
		}
	}
	return identity, err
}
