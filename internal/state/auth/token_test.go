package auth

import (
	"testing"
	"time"
)

// Whoever has read the signing key can choose any claims.
func TestNoTokenOutlivesItsSigningKey(t *testing.T) {
	issuer := buildEnabledState(t)
	rotated := applyChanges(t, issuer, Change{Operation: RotateSigningKey, SigningKey: []byte("second key")})
	for _, version := range []uint64{0, issuer.Version} {
		forger := *issuer
		forger.Version = version
		token := forger.SignToken(Identity{Name: RootName}, time.Hour)
		var verifier TokenVerifier
		if _, isValid := verifier.VerifyToken(issuer, token); isValid != (version != 0) {
			t.Errorf("validity of a token of version %d is %v", version, isValid)
		}
		if _, isValid := verifier.VerifyToken(rotated, token); isValid {
			t.Errorf("a token of version %d is valid under the next signing key", version)
		}
	}
}
