package auth

import (
	"crypto/sha256"
	"encoding/hex"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Certificate describes a verified client certificate. It is immutable.
type Certificate struct {
	Name string
	// Fingerprint is the result of ComputeFingerprint.
	Fingerprint string
	// NotAfter is the last second, in Unix time, in which the whole chain is valid.
	NotAfter int64
}

// ComputeFingerprint identifies the DER encoding of a SubjectPublicKeyInfo. A revocation thus covers every certificate of a key.
func ComputeFingerprint(publicKeyInfo []byte) string {
	digest := sha256.Sum256(publicKeyInfo)
	return hex.EncodeToString(digest[:])
}

// Revocation bars the certificates of one key.
type Revocation struct {
	Fingerprint string `json:"fingerprint"`
	// Name only tells operators whose key it was. It may be empty.
	Name string `json:"name"`
}

func (r *Revocation) getBytes() int64 { return int64(entryOverheadBytes + len(r.Name)) }

// IsRevoked reports whether the key with fingerprint was revoked.
func (s *State) IsRevoked(fingerprint string) bool { return s.Revocations.Find(fingerprint) != nil }

// CheckValidity returns a PermissionDenied error if the certificate is revoked, or has expired at unixSeconds.
func (c *Certificate) CheckValidity(isRevoked bool, unixSeconds int64) error {
	switch {
	case isRevoked:
		return status.Errorf(codes.PermissionDenied, "quorate: the certificate of %q was revoked", c.Name)
	case unixSeconds > c.NotAfter:
		return status.Errorf(codes.PermissionDenied, "quorate: the certificate of %q has expired", c.Name)
	}
	return nil
}
