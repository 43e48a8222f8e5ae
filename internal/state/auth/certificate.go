package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"sync/atomic"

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

	// resolution caches the user of a connection's certificate.
	resolution atomic.Pointer[Resolution]
}

// GetResolution returns the argument of the last SetResolution, or nil. c may be nil.
func (c *Certificate) GetResolution() *Resolution {
	if c == nil {
		return nil
	}
	return c.resolution.Load()
}

// SetResolution lets a replica cache the user whom c identifies. Any goroutine may call it.
func (c *Certificate) SetResolution(resolution *Resolution) { c.resolution.Store(resolution) }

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

// MarkTokensUntraceable returns the state after an upgrade to cluster version 4. A token from before
// version 3 does not name its certificate, use extends it without end, and no state says when that version began.
func (s *State) MarkTokensUntraceable() *State {
	if !s.IsEnabled {
		return s
	}
	next := *s
	next.Version++
	if next.FirstTraceableVersion = next.Version; next.RevocationHash != 0 {
		next.endUntraceableTokens()
	}
	next.hash ^= computeHash(&s.Settings) ^ computeHash(&next.Settings)
	return &next
}

func (s *State) endUntraceableTokens() {
	s.EnableVersion, s.FirstTraceableVersion = max(s.EnableVersion, s.FirstTraceableVersion), 0
}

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

// AddRevocations returns s with the revocations of later, which may be nil.
func (s *State) AddRevocations(later *State) (_ *State, err error) {
	if later == nil {
		return s, nil
	}
	for _, fingerprint := range later.Revocations.ListNames() {
		change := Change{Operation: RevokeCertificate, Fingerprint: fingerprint, User: later.Revocations.Find(fingerprint).Name}
		if s, err = s.ApplyChange(change); err != nil {
			return nil, err
		}
	}
	return s, nil
}
