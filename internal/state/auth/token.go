package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A token is the unpadded URL-safe base64 encoding of
//
//	format (1 byte) | State.Version (8) | expiry in log time (8) | user name | HMAC-SHA256 (32)
//
// Replicas store no tokens: any of them can verify one with the replicated signing key.
const (
	tokenFormat      = 1
	tokenHeaderBytes = 17
	// maxCachedTokens bounds a TokenVerifier's memory. A full cache is cleared.
	maxCachedTokens = 1 << 17
)

// Claims is the content of a token.
type Claims struct {
	Identity Identity
	Expiry   time.Duration
}

// SignToken returns a token for the named user that is valid until the log time expiry.
func (s *State) SignToken(name string, expiry time.Duration) string {
	content := binary.BigEndian.AppendUint64([]byte{tokenFormat}, s.Version)
	content = append(binary.BigEndian.AppendUint64(content, uint64(expiry)), name...)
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
	if err != nil || len(data) <= tokenHeaderBytes+sha256.Size || data[0] != tokenFormat {
		return Claims{}, nil, nil
	}
	content, signature = data[:len(data)-sha256.Size], data[len(data)-sha256.Size:]
	return Claims{
		Identity: Identity{Name: string(content[tokenHeaderBytes:]), CredentialVersion: binary.BigEndian.Uint64(content[1:])},
		Expiry:   time.Duration(binary.BigEndian.Uint64(content[9:])),
	}, content, signature
}

// TokenVerifier caches the claims of tokens whose signature was valid. The zero
// value is ready for use, and it is safe for concurrent use.
type TokenVerifier struct {
	claimsByToken sync.Map
	cachedCount   atomic.Int64
	// pendingExtensions is the set of the Claims that StartExtension is extending.
	pendingExtensions sync.Map
}

// VerifyToken returns the claims of token and whether its signature is valid and its version is not above
// that of state. The claims of an invalid token are untrusted. Expiry is left to the caller, and revocation to State.ResolveUser.
func (v *TokenVerifier) VerifyToken(state *State, token string) (claims Claims, isValid bool) {
	if cached, isCached := v.claimsByToken.Load(token); isCached {
		return cached.(Claims), true
	}
	claims, content, signature := decodeToken(token)
	// A cached token of a future version would outlive its signing key: no later EnableVersion need exceed it.
	if content == nil || claims.Identity.CredentialVersion > state.Version || len(state.SigningKey) == 0 || !hmac.Equal(signature, state.computeSignature(content)) {
		return claims, false
	}
	if v.cachedCount.Add(1) > maxCachedTokens {
		v.claimsByToken.Clear()
		v.cachedCount.Store(1)
	}
	v.claimsByToken.Store(token, claims)
	return claims, true
}
