package auth

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv"
)

func applyChanges(t testing.TB, state *State, changes ...Change) *State {
	t.Helper()
	for _, change := range changes {
		decoded, err := DecodeChange(change.Encode())
		if err == nil {
			state, err = state.ApplyChange(decoded)
		}
		if err != nil {
			t.Fatalf("%s: %v", change.Operation, err)
		}
	}
	return state
}

func buildEnabledState(t testing.TB) *State {
	return applyChanges(t, NewState(),
		Change{Operation: AddUser, User: RootName}, Change{Operation: GrantRole, User: RootName, Role: RootName},
		Change{Operation: AddUser, User: "alice"}, Change{Operation: AddRole, Role: "jobs"}, Change{Operation: GrantRole, User: "alice", Role: "jobs"},
		Change{Operation: GrantPermission, Role: "jobs", Permission: Permission{Type: authpb.Permission_READ, Key: []byte("a"), End: []byte("c")}},
		Change{Operation: Enable, SigningKey: []byte("first key")})
}

func TestIntervalSetMatchesKeyByKeyCheck(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// Each gap between the generated bounds contains one of these keys.
	var allKeys []string
	for letter := 'a'; letter <= 'h'; letter++ {
		allKeys = append(allKeys, string(letter), string(letter)+"\x00", string(letter)+"\x00\x00")
	}
	generateRange := func() Permission {
		for {
			generated := Permission{Type: authpb.Permission_Type(random.IntN(3)), Key: []byte(allKeys[3*random.IntN(8)+random.IntN(2)])}
			generated.End = [][]byte{nil, {0}, []byte(allKeys[3*random.IntN(8)]), []byte(allKeys[3*random.IntN(8)])}[random.IntN(4)]
			if generated.isValid() {
				return generated
			}
		}
	}
	containsKey := func(p Permission, key string) bool {
		return key == string(p.Key) || (key > string(p.Key) && (kv.IsUnbounded(p.End) || key < string(p.End)))
	}
	for range 20000 {
		permissions, request, expected := []Permission{generateRange(), generateRange(), generateRange(), generateRange()}, generateRange(), true
		for _, key := range allKeys {
			isGranted := false
			for _, permission := range permissions {
				isGranted = isGranted || (permission.Type != authpb.Permission_WRITE && containsKey(permission, key))
			}
			expected = expected && (isGranted || !containsKey(request, key))
		}
		copiedCount := random.IntN(len(permissions) + 1)
		union := Access{copied: accessSets(encodePrefixes(permissions[:copiedCount])) + buildAccessSets(permissions[:copiedCount]), shared: new([]accessSets)}
		for role := range slices.Chunk(permissions[copiedCount:], 1+random.IntN(2)) {
			*union.shared = append(*union.shared, buildAccessSets(role))
		}
		if actual := union.CanRead(request.Key, request.End); actual != expected {
			t.Fatalf("permissions %q contain %q: %v, expected %v", permissions, request, actual, expected)
		}
	}
}

func TestChangeLeavesPreviousStateIntact(t *testing.T) {
	previous := buildEnabledState(t)
	encoded := string(previous.Encode())
	for _, change := range []Change{
		{Operation: DeleteRole, Role: "jobs"},
		{Operation: RevokeRole, User: "alice", Role: "jobs"},
		{Operation: RevokePermission, Role: "jobs", Permission: Permission{Key: []byte("a"), End: []byte("c")}},
		{Operation: GrantPermission, Role: "jobs", Permission: Permission{Type: authpb.Permission_WRITE, Key: []byte("a"), End: []byte("c")}},
	} {
		next := applyChanges(t, previous, change)
		if next.Users.Find("alice").CanRead([]byte("b"), nil) {
			t.Errorf("%s: the user kept the permission", change.Operation)
		}
		if !previous.Users.Find("alice").CanRead([]byte("b"), nil) || string(previous.Encode()) != encoded {
			t.Fatalf("%s modified the previous state", change.Operation)
		}
		decoded, err := DecodeState(next.Encode())
		if err != nil || decoded.GetHash() != next.GetHash() || next.GetHash() == previous.GetHash() {
			t.Errorf("%s: the hash does not follow the content, or decoding failed with %v", change.Operation, err)
		}
	}
}

func TestTokenRevocation(t *testing.T) {
	issuer := buildEnabledState(t)
	token := issuer.SignToken(Identity{Name: "alice"}, time.Hour)
	var cachingVerifier TokenVerifier
	if claims, isValid := cachingVerifier.VerifyToken(issuer, token); !isValid || claims.Expiry != time.Hour {
		t.Fatalf("claims of a new token are %+v, valid: %v", claims, isValid)
	}
	for name, test := range map[string]struct {
		changes  []Change
		expected error
	}{
		"unrelated change": {[]Change{{Operation: ChangePassword, User: RootName}}, nil},
		"new password":     {[]Change{{Operation: ChangePassword, User: "alice"}}, rpctypes.ErrGRPCInvalidAuthToken},
		"user deleted":     {[]Change{{Operation: DeleteUser, User: "alice"}}, rpctypes.ErrGRPCInvalidAuthToken},
		"user recreated":   {[]Change{{Operation: DeleteUser, User: "alice"}, {Operation: AddUser, User: "alice"}}, rpctypes.ErrGRPCInvalidAuthToken},
		"auth re-enabled":  {[]Change{{Operation: Disable}, {Operation: Enable, SigningKey: []byte("second key")}}, rpctypes.ErrGRPCInvalidAuthToken},
	} {
		state := applyChanges(t, issuer, test.changes...)
		claims, _ := cachingVerifier.VerifyToken(state, token)
		if _, err := state.ResolveUser(claims.Identity); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

// Whoever has read the signing key can choose any version for a token.
func TestNewSigningKeyInvalidatesCachedTokenOfFutureVersion(t *testing.T) {
	state := buildEnabledState(t)
	signer := *state
	signer.Version += 1000
	token := signer.SignToken(Identity{Name: RootName}, time.Hour)
	var verifier TokenVerifier
	verifier.VerifyToken(state, token)
	state = applyChanges(t, state, Change{Operation: Disable}, Change{Operation: Enable, SigningKey: []byte("second key")})
	claims, isValid := verifier.VerifyToken(state, token)
	if _, err := state.ResolveUser(claims.Identity); isValid && err == nil {
		t.Fatalf("a token of the previous signing key is accepted with the claims %+v", claims)
	}
}

func TestModifiedTokenIsInvalid(t *testing.T) {
	state := buildEnabledState(t)
	data, err := base64.RawURLEncoding.DecodeString(state.SignToken(Identity{Name: "alice"}, time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	var verifier TokenVerifier
	for index := range data {
		data[index] ^= 1
		for _, modified := range [][]byte{data, data[:index]} {
			if _, isValid := verifier.VerifyToken(state, base64.RawURLEncoding.EncodeToString(modified)); isValid {
				t.Fatalf("a token that was modified or truncated at byte %d is valid", index)
			}
		}
		data[index] ^= 1
	}
	if _, isValid := verifier.VerifyToken(NewState(), NewState().SignToken(Identity{Name: RootName}, time.Hour)); isValid {
		t.Fatal("a token that was signed with an empty key is valid")
	}
}

// BenchmarkAuthorizeRead is the work that auth adds to a point read.
func BenchmarkAuthorizeRead(b *testing.B) {
	for _, isCached := range []bool{true, false} {
		b.Run(fmt.Sprint("cached=", isCached), func(b *testing.B) {
			state, verifier := buildEnabledState(b), new(TokenVerifier)
			token, key := state.SignToken(Identity{Name: "alice"}, time.Hour), []byte("b/locks/job-004711")
			b.ReportAllocs()
			for b.Loop() {
				if !isCached {
					verifier.claimsByToken.Delete(token)
				}
				claims, isValid := verifier.VerifyToken(state, token)
				if user, err := state.ResolveUser(claims.Identity); !isValid || err != nil || !user.CanRead(key, nil) {
					b.Fatal("the read was refused")
				}
			}
		})
	}
}

func TestKeyCheckMatchesRangesOfAnyLength(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	generateKey := func() []byte {
		key := make([]byte, 1+random.IntN(3))
		for index := range key {
			key[index] = byte(random.IntN(3) - 1)
		}
		return key
	}
	for range 20000 {
		role, key := &Role{Name: "jobs"}, generateKey()
		var expected [4]bool
		for range 3 {
			if p := (Permission{Type: authpb.Permission_Type(random.IntN(len(expected))), Key: generateKey(), End: generateKey()}); p.isValid() {
				role.Permissions, expected[p.Type] = append(role.Permissions, p), expected[p.Type] || kv.IsKeyInRange(key, p.Key, p.End)
			}
		}
		user := User{Roles: []string{role.Name}}
		BuildState(Settings{}, nil, map[string]*Role{role.Name: role}).compileAccess(&user)
		for access, actual := range []bool{user.CanRead(key, nil), user.CanWrite(key, nil)} {
			if actual != (expected[access] || expected[authpb.Permission_READWRITE]) {
				t.Fatalf("permissions %v grant access %d to %v: %v, expected the opposite", role.Permissions, access, key, actual)
			}
		}
	}
}

func TestPrefixesChangeNoResultForRange(t *testing.T) {
	keys := [][]byte{nil}
	for index := 0; len(keys[index]) < 3; index++ {
		for _, last := range []byte{0, 1, 2, 0xff} {
			keys = append(keys, append(slices.Clone(keys[index]), last))
		}
	}
	for _, prefix := range keys[1:] {
		permission := Permission{Type: authpb.Permission_READ, Key: prefix, End: slices.Clone(prefix)}
		permission.End[len(prefix)-1]++
		permissions := []Permission{permission}
		withPrefixes := Access{copied: accessSets(encodePrefixes(permissions)) + buildAccessSets(permissions)}
		withoutPrefixes := Access{copied: accessSets(encodePrefixes(nil)) + buildAccessSets(permissions)}
		for _, key := range keys[1:] {
			for _, end := range keys {
				actual := withPrefixes.CanRead(key, end)
				if actual != withoutPrefixes.CanRead(key, end) || withPrefixes.CanWrite(key, end) {
					t.Fatalf("%v for the range from %v to %v: CanRead is %v and CanWrite %v, expected the results of the sets",
						permission, key, end, actual, withPrefixes.CanWrite(key, end))
				}
			}
		}
	}
}

// An import keeps the empty ranges that older versions of etcd accepted.
func TestEmptyRangeAffectsNoOtherPermission(t *testing.T) {
	role := &Role{Name: "jobs"}
	for _, bounds := range []string{"df", "mc", "xz"} {
		role.Permissions = append(role.Permissions, Permission{Key: []byte(bounds[:1]), End: []byte(bounds[1:])})
	}
	state := BuildState(Settings{}, map[string]*User{"alice": {Name: "alice", Roles: []string{role.Name}}}, map[string]*Role{role.Name: role})
	for key, expected := range map[string]bool{"c": false, "e": true, "g": false, "m": false, "y": true} {
		if actual := state.Users.Find("alice").CanRead([]byte(key), nil); actual != expected {
			t.Errorf("CanRead(%q) is %t, expected %t", key, actual, expected)
		}
	}
}
