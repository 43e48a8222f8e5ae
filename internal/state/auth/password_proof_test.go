package auth

import (
	"encoding/base64"
	"testing"
	"time"
)

func TestPasswordProofHoldsOnlyForItsUserPasswordAndKey(t *testing.T) {
	issuer := buildEnabledState(t)
	token := issuer.SignPasswordToken(issuer.Users.Find("alice"), "secret", time.Hour)
	forger := *issuer
	forger.SigningKey = []byte("another key")
	changeState := func(changes ...Change) *State { return applyChanges(t, issuer, changes...) }
	for name, testCase := range map[string]struct {
		state                 *State
		token, user, password string
		hasProof, isMatch     bool
	}{
		"same password":  {issuer, token, "alice", "secret", true, true},
		"wrong password": {issuer, token, "alice", "guess", true, false},
		"another user":   {issuer, token, RootName, "secret", false, false},
		"no token":       {issuer, "", "alice", "secret", false, false},
		"no proof":       {issuer, issuer.SignToken(Identity{Name: "alice"}, time.Hour), "alice", "", false, false},
		"expired token": {
			issuer, issuer.SignPasswordToken(issuer.Users.Find("alice"), "secret", 0), "alice", "secret", true, true,
		},
		"forged token": {
			issuer, forger.SignPasswordToken(issuer.Users.Find("alice"), "guess", time.Hour), "alice", "guess", false, false,
		},
		"unrelated change": {changeState(Change{Operation: AddUser, User: "bob"}), token, "alice", "secret", true, true},
		"changed password": {
			changeState(Change{Operation: ChangePassword, User: "alice"}), token, "alice", "secret", false, false,
		},
		"recreated user": {
			changeState(Change{Operation: DeleteUser, User: "alice"}, Change{Operation: AddUser, User: "alice"}),
			token, "alice", "secret", false, false,
		},
		"revoked tokens": {
			changeState(Change{Operation: RotateSigningKey, SigningKey: []byte("second key")}),
			token, "alice", "secret", false, false,
		},
	} {
		user := testCase.state.Users.Find(testCase.user)
		hasProof, isMatch := testCase.state.ComparePasswordProof(testCase.token, user, testCase.password)
		if hasProof != testCase.hasProof || isMatch != testCase.isMatch {
			t.Errorf("%s: hasProof is %v and isMatch is %v, expected %v and %v",
				name, hasProof, isMatch, testCase.hasProof, testCase.isMatch)
		}
	}
}

func TestPasswordTokenHasClaimsOfPlainToken(t *testing.T) {
	state := buildEnabledState(t)
	token := state.SignPasswordToken(state.Users.Find("alice"), "secret", time.Hour)
	var verifier TokenVerifier
	expected := Claims{Identity: Identity{Name: "alice", CredentialVersion: state.Version}, Expiry: time.Hour}
	if claims, isValid := verifier.VerifyToken(state, token); !isValid || claims != expected {
		t.Fatalf("claims are %+v with validity %v, expected %+v", claims, isValid, expected)
	}
	data, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		t.Fatal(err)
	}
	for length := range data {
		if _, isValid := verifier.VerifyToken(state, base64.RawURLEncoding.EncodeToString(data[:length])); isValid {
			t.Errorf("the first %d bytes of a token are valid", length)
		}
	}
}
