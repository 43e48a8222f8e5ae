package auth

import (
	"context"
	"crypto/rand"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/audit"
	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// These methods need the root role.
const (
	// RevokeCertificateMethod bars a key from all client ports, and invalidates the tokens that were obtained with it.
	RevokeCertificateMethod rpc.JSONMethod[auth.Revocation, struct{}] = "/quorate.v1.Auth/RevokeCertificate"
	// ListRevocationsMethod returns the revoked keys.
	ListRevocationsMethod rpc.JSONMethod[struct{}, []auth.Revocation] = "/quorate.v1.Auth/ListRevocations"
	// RotateSigningKeyMethod invalidates all tokens while auth stays enabled.
	RotateSigningKeyMethod rpc.JSONMethod[struct{}, struct{}] = "/quorate.v1.Auth/RotateSigningKey"
)

// ErrSelfRevocation refuses the revocation of the certificate with which the caller has connected, to a replica or to a proxy.
var ErrSelfRevocation = status.Error(codes.FailedPrecondition, "quorate: a certificate cannot revoke itself: connect with another one")

// FingerprintPattern matches the results of auth.ComputeFingerprint.
var FingerprintPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func (s *authService) registerRevocation(router *rpc.Router) {
	RevokeCertificateMethod.RegisterHandler(router, s.revokeCertificate)
	ListRevocationsMethod.RegisterHandler(router, s.listRevocations)
	RotateSigningKeyMethod.RegisterHandler(router, s.rotateSigningKey)
	batchrpc.FetchRevocationsMethod.RegisterHandler(router, s.fetchRevocations)
}

const signingKeyBytes = 32

func (s *authService) generateSigningKey() []byte {
	signingKey := make([]byte, signingKeyBytes)
	_, _ = rand.Read(signingKey) // It never returns an error.
	return signingKey
}

func (s *authService) rotateSigningKey(ctx context.Context, _ struct{}) (response struct{}, err error) {
	_, err = s.proposeChange(ctx, auth.Change{Operation: auth.RotateSigningKey, SigningKey: s.generateSigningKey()}, nil)
	return response, err
}

func (s *authService) revokeCertificate(ctx context.Context, request auth.Revocation) (response struct{}, err error) {
	if !FingerprintPattern.MatchString(request.Fingerprint) {
		return response, status.Errorf(codes.InvalidArgument, "quorate: fingerprint is %q, expected 64 hexadecimal digits", audit.TruncateText(request.Fingerprint))
	}
	// A revocation is permanent, and this may be the only certificate of the root role.
	info := rpc.GetCallInfo(ctx)
	identity, _ := s.access.ConfirmCaller(info)
	for _, own := range []*auth.Certificate{info.GetCertificate(), identity.Certificate} {
		if own != nil && own.Fingerprint == request.Fingerprint {
			return response, ErrSelfRevocation
		}
	}
	_, err = s.proposeChange(ctx, auth.Change{Operation: auth.RevokeCertificate, User: audit.TruncateText(request.Name), Fingerprint: request.Fingerprint}, nil)
	return response, err
}

func (s *authService) listRevocations(ctx context.Context, _ struct{}) ([]auth.Revocation, error) {
	caller, err := s.access.ConfirmRoot(ctx)
	if err != nil {
		return nil, err
	}
	revocations := []auth.Revocation{}
	for _, fingerprint := range caller.State.Revocations.ListNames() {
		revocations = append(revocations, *caller.State.Revocations.Find(fingerprint))
	}
	return revocations, nil
}

// fetchRevocations takes the barrier, so that a lagging replica takes no revocation back.
func (s *authService) fetchRevocations(ctx context.Context, knownHash uint64) (list batchrpc.RevocationList, err error) {
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return list, err
	}
	state := s.node.Machine.GetAuthState()
	if list.Hash = state.RevocationHash; list.Hash != knownHash {
		list.Fingerprints = state.Revocations.ListNames()
	}
	return list, nil
}
