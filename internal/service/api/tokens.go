package api

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

// useToken returns the remaining lifetime of a verified token, which is not positive if it has expired.
// A use in the second half of the lifetime starts a new one, through the log, so that every replica honors it.
func (b *Backend) useToken(claims auth.Claims) time.Duration {
	logTime, threshold := b.machine.GetLogTime(), b.options.TokenTTL/2
	certificate := claims.Identity.Certificate
	if hasExpired(certificate) {
		return 0
	}
	// The token of a certificate is never extended: its holder must show that it still has the key.
	if claims.Expiry-logTime > threshold || certificate != nil {
		return claims.Expiry - logTime
	}
	remaining := b.machine.GetTokenExpiry(claims) - logTime
	if remaining <= 0 || remaining > threshold {
		return remaining
	}
	if _, err := b.machine.GetAuthState().ResolveUser(claims.Identity); err == nil && b.tokens.StartExtension(claims) {
		go b.extendToken(claims)
	}
	return remaining
}

func hasExpired(certificate *auth.Certificate) bool {
	return certificate != nil && clock.GetUnixSeconds() > certificate.NotAfter
}

func (b *Backend) extendToken(claims auth.Claims) {
	defer b.tokens.FinishExtension(claims)
	// Apply extends even an expired token, and the local log time may be old. After a failure, the token's next use tries again.
	if b.replica.WaitForReadBarrier(context.Background()) == nil && b.machine.GetTokenExpiry(claims) > b.machine.GetLogTime() {
		_, _ = b.replica.ProposeAndWait(context.Background(), fsm.BuildTokenExtensionCommand(claims, b.options.TokenTTL))
	}
}

// renewToken implements wire.RenewTokenMethod.
func (b *Backend) renewToken(ctx context.Context, _ *emptypb.Empty) (*durationpb.Duration, error) {
	if err := b.authorizeUser(ctx); err != nil {
		return nil, err
	}
	state := b.machine.GetAuthState()
	if claims, isValid := b.tokens.VerifyToken(state, getToken(rpc.GetCallInfo(ctx))); isValid && state.IsEnabled {
		return durationpb.New(b.useToken(claims)), nil
	}
	return &durationpb.Duration{}, nil
}

// IssueRootToken returns a token for the replica's own in-process calls. It must not leave the process.
func (b *Backend) IssueRootToken() string {
	return b.machine.GetAuthState().SignToken(auth.Identity{Name: auth.RootName}, b.machine.GetLogTime()+b.options.TokenTTL)
}

// VerifyReceipt returns etcd's error unless receipt proves a put of key at revision, and otherwise that revision.
// A revision of 0 stands for the create revision, because a rewritten key may hold the lock for another call. See wire.ReceiptField.
func (b *Backend) VerifyReceipt(ctx context.Context, receipt, key []byte, revision int64) (int64, error) {
	if err := b.waitForBarrier(ctx); err != nil {
		return 0, err
	}
	if revision == 0 {
		latest, _, _ := b.machine.GetStore().GetLatest(key)
		revision = latest.CreateRevision
	}
	if !b.machine.VerifyReceipt(receipt, key, revision) {
		return 0, rpctypes.ErrGRPCPermissionDenied
	}
	return revision, nil
}

// GetUserName returns the name of the caller of a generated handler, which is empty while auth is disabled.
func (b *Backend) GetUserName(ctx context.Context) (string, error) {
	caller, err := b.confirmCall(ctx)
	return caller.identity.Name, err
}
