package auth

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A token is the unpadded URL-safe base64 encoding of
//
//	format (1 byte) | State.Version (8) | expiry in log time (8) | user name | HMAC-SHA256 (32)
//
// In certificateTokenFormat, Certificate.NotAfter (8) and the fingerprint (32) precede the user name.
// With passwordProofFlag in the version, a password proof (16) follows the user name.
// Replicas store no tokens: any of them can verify one with the replicated signing key.
const (
	tokenFormat            = 1
	certificateTokenFormat = 3
	tokenHeaderBytes       = 17
	certificateBytes       = 8 + sha256.Size
	// maxCachedTokens bounds a TokenVerifier's memory. A full cache is cleared.
	maxCachedTokens = 1 << 17
)

// Claims is the content of a token.
type Claims struct {
	Identity Identity
	Expiry   time.Duration
}

// SignToken returns a token for the name and certificate of identity that is valid until the log time expiry.
// Releases before cluster version 3 cannot verify a token with a certificate.
func (s *State) SignToken(identity Identity, expiry time.Duration) string {
	content := encodeTokenHeader(s.Version, expiry)
	if certificate := identity.Certificate; certificate != nil {
		content[0] = certificateTokenFormat
		// A fingerprint is always hexadecimal.
		content, _ = hex.AppendDecode(binary.BigEndian.AppendUint64(content, uint64(certificate.NotAfter)), []byte(certificate.Fingerprint))
	}
	return s.signTokenContent(append(content, identity.Name...))
}

func encodeTokenHeader(version uint64, expiry time.Duration) []byte {
	header := binary.BigEndian.AppendUint64([]byte{tokenFormat}, version)
	return binary.BigEndian.AppendUint64(header, uint64(expiry))
}

func (s *State) signTokenContent(content []byte) string {
	return base64.RawURLEncoding.EncodeToString(append(content, s.computeSignature(content)...))
}

func (s *State) computeSignature(content []byte) []byte {
	signer := hmac.New(sha256.New, s.SigningKey)
	signer.Write(content)
	return signer.Sum(nil)
}

// SelectToken returns a call's token, given the values of its token and authorization metadata.
func SelectToken(token, authorization string) string {
	return strings.TrimPrefix(cmp.Or(token, authorization), "Bearer ")
}

// decodeToken returns zero values if token is malformed.
func decodeToken(token string) (claims Claims, content, signature []byte) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err != nil || len(data) <= tokenHeaderBytes+sha256.Size {
		return Claims{}, nil, nil
	}
	content, signature = data[:len(data)-sha256.Size], data[len(data)-sha256.Size:]
	identity := Identity{CredentialVersion: binary.BigEndian.Uint64(content[1:]) &^ passwordProofFlag}
	switch body, _ := splitPasswordProof(content); {
	case identity.CredentialVersion == 0 || len(body) == 0:
		// Version 0 marks a certificate, which no password change or new key ends.
		return Claims{}, nil, nil
	case content[0] == tokenFormat:
		identity.Name = string(body)
	case content[0] == certificateTokenFormat && len(body) > certificateBytes:
		identity.Name = string(body[certificateBytes:])
		identity.Certificate = &Certificate{Name: identity.Name, NotAfter: int64(binary.BigEndian.Uint64(body)), Fingerprint: hex.EncodeToString(body[8:certificateBytes])}
	default:
		return Claims{}, nil, nil
	}
	return Claims{Identity: identity, Expiry: time.Duration(binary.BigEndian.Uint64(content[9:]))}, content, signature
}

// isAuthentic checks the results of decodeToken.
func (s *State) isAuthentic(claims Claims, content, signature []byte) bool {
	// An open stream with a token of a future version would outlive the signing key: no later EnableVersion need exceed it.
	return content != nil && claims.Identity.CredentialVersion <= s.Version &&
		len(s.SigningKey) > 0 && hmac.Equal(signature, s.computeSignature(content))
}

// PeekClaims returns the unverified claims of token, which are zero if it is malformed.
func PeekClaims(token string) Claims {
	claims, _, _ := decodeToken(token)
	return claims
}

// PeekUserName returns the unverified name in token, or "" if token is malformed.
func PeekUserName(token string) string { return PeekClaims(token).Identity.Name }

// TokenVerifier caches the claims of tokens whose signature was valid. The zero
// value is ready for use, and it is safe for concurrent use.
type TokenVerifier struct {
	claimsByToken sync.Map
	cachedCount   atomic.Int64
	// pendingExtensions is the set of the Claims that StartExtension is extending.
	pendingExtensions sync.Map
}

// verifiedToken is a value of TokenVerifier.claimsByToken.
type verifiedToken struct {
	claims     Claims
	signingKey []byte
}

// VerifyToken returns the claims of token and whether its signature is valid and its version is not above
// that of state. The claims of an invalid token are untrusted. Expiry is left to the caller, and revocation to State.ResolveUser.
func (v *TokenVerifier) VerifyToken(state *State, token string) (claims Claims, isValid bool) {
	if cached, isCached := v.claimsByToken.Load(token); isCached && bytes.Equal(cached.(*verifiedToken).signingKey, state.SigningKey) {
		return cached.(*verifiedToken).claims, true
	}
	claims, content, signature := decodeToken(token)
	if !state.isAuthentic(claims, content, signature) {
		return claims, false
	}
	if v.cachedCount.Add(1) > maxCachedTokens {
		v.claimsByToken.Clear()
		v.cachedCount.Store(1)
	}
	v.claimsByToken.Store(token, &verifiedToken{claims, state.SigningKey})
	return claims, true
}
