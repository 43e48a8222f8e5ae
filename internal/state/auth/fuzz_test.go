package auth

import (
	"testing"
	"time"
)

// FuzzVerifyToken requires that no token but the signed one yields valid claims.
func FuzzVerifyToken(f *testing.F) {
	state := BuildState(Settings{IsEnabled: true, Version: 3, SigningKey: []byte("key")}, nil, nil)
	signed := state.SignToken(Identity{Name: "alice"}, time.Hour)
	expected := Claims{Identity: Identity{Name: "alice", CredentialVersion: 3}, Expiry: time.Hour}
	f.Add(signed)
	f.Add(signed[:len(signed)/2])
	f.Fuzz(func(t *testing.T, token string) {
		var verifier TokenVerifier
		if claims, isValid := verifier.VerifyToken(state, token); (isValid && claims != expected) || (!isValid && token == signed) {
			t.Fatalf("token %q has claims %+v and isValid=%v", token, claims, isValid)
		}
	})
}
