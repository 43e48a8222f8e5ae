// Package auth holds the replicated users, roles and permissions, and signs tokens.
//
// A State is immutable. A change produces a new State that shares the unchanged
// users and roles, so a permission check takes no lock and a snapshot copies nothing.
package auth

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"unique"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// RootName is the name of the user that must exist while auth is enabled, and of the role that may do everything.
const RootName = "root"

// Identity is a caller whose token or certificate was verified. The zero value is an anonymous caller.
type Identity struct {
	Name string
	// CredentialVersion is the State.Version at which a token was issued, or 0 for a certificate.
	CredentialVersion uint64
	// Certificate is the caller's, or the one that was exchanged for its token. It is nil for a password, and in the log.
	Certificate *Certificate
}

// User is an immutable account.
type User struct {
	Name          string   `json:"name"`
	PasswordHash  []byte   `json:"passwordHash,omitempty"`
	HasNoPassword bool     `json:"hasNoPassword,omitempty"`
	Roles         []string `json:"roles,omitempty"` // sorted
	// PasswordVersion is the State.Version that created the user or set its password. Older tokens are invalid.
	PasswordVersion uint64 `json:"passwordVersion"`

	Access `json:"-"`
	// internedSets lets users with equal permissions share their cache lines.
	internedSets unique.Handle[accessSets]
}

// unrestrictedUser stands for every caller while auth is disabled.
var unrestrictedUser = &User{Access: Access{copied: rootSets}}

// HasRole reports whether the role was granted to the user.
func (u *User) HasRole(role string) bool {
	_, isFound := slices.BinarySearch(u.Roles, role)
	return isFound
}

// Role is an immutable set of permissions.
type Role struct {
	Name        string       `json:"name"`
	Permissions []Permission `json:"permissions,omitempty"` // sorted by key

	// sharedSets is empty for a small role.
	sharedSets accessSets
}

// Settings is the part of a State besides users and roles.
type Settings struct {
	IsEnabled bool `json:"isEnabled"`
	// Version grows with every change.
	Version uint64 `json:"version"`
	// Revision is etcd's auth revision, which enabling does not raise.
	Revision uint64 `json:"revision"`
	// EnableVersion is the Version that last enabled auth or replaced SigningKey, or FirstTraceableVersion. Older tokens are invalid.
	EnableVersion uint64 `json:"enableVersion"`
	// SigningKey authenticates tokens.
	SigningKey []byte `json:"signingKey,omitempty"`
	// RevocationHash is the XOR of the hashes of all revocations.
	RevocationHash uint64 `json:"revocationHash,omitempty"`
	// Tokens below FirstTraceableVersion may have been issued for a certificate without naming it, so any revocation ends them.
	FirstTraceableVersion uint64 `json:"firstTraceableVersion,omitempty"`
}

// State is the whole auth state. Its JSON encoding is part of the snapshot format.
type State struct {
	Settings
	Users Directory[*User] `json:"users"`
	Roles Directory[*Role] `json:"roles"`
	// Revocations is keyed by fingerprint. It also applies while auth is disabled.
	Revocations Directory[*Revocation] `json:"revocations,omitzero"`

	// grants indexes the users by their roles.
	grants *btree.BTreeG[roleGrant]
	// hash is the XOR of the hashes of Settings and of every user and role.
	hash uint64
	// byteCount is the sum of getBytes over all users and roles.
	byteCount int64
	// changedBytes is the same sum over all that were added or removed on the way to this state.
	changedBytes int64
}

// NewState returns the state of a new cluster, with auth disabled.
func NewState() *State {
	return BuildState(Settings{Revision: 1}, nil, nil)
}

// DecodeState decodes the result of Encode.
func DecodeState(data []byte) (*State, error) {
	var decoded struct {
		Settings
		Users       map[string]*User      `json:"users"`
		Roles       map[string]*Role      `json:"roles"`
		Revocations map[string]Revocation `json:"revocations"`
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return nil, fmt.Errorf("decode auth state: %w", err)
	}
	if slices.Contains(slices.Collect(maps.Values(decoded.Users)), nil) ||
		slices.Contains(slices.Collect(maps.Values(decoded.Roles)), nil) {
		return nil, fmt.Errorf("decode auth state of version %d: a user or role is null", decoded.Version)
	}
	state := BuildState(decoded.Settings, decoded.Users, decoded.Roles)
	for fingerprint, revocation := range decoded.Revocations {
		state.Revocations.replaceEntry(state, fingerprint, &revocation)
	}
	return state, nil
}

// BuildState returns the state with the given content.
func BuildState(settings Settings, users map[string]*User, roles map[string]*Role) *State {
	state := &State{Settings: settings, Users: newDirectory[*User](), Roles: newDirectory[*Role](), Revocations: newDirectory[*Revocation](),
		grants: newGrantIndex(), hash: computeHash(&settings)}
	for name, role := range roles {
		state.Roles.replaceEntry(state, name, compileRole(*role))
	}
	for _, user := range users {
		state.putUser(*user)
		for _, role := range user.Roles {
			state.grants.ReplaceOrInsert(roleGrant{role, user.Name})
		}
	}
	return state
}

// ReplaceSigningKey returns the state with another key for tokens, if it has one.
func (s *State) ReplaceSigningKey(signingKey []byte) *State {
	next := *s
	if s.IsEnabled {
		next.SigningKey = signingKey
		next.hash ^= computeHash(&s.Settings) ^ computeHash(&next.Settings)
	}
	return &next
}

// Encode returns the state's snapshot form.
func (s *State) Encode() []byte {
	return encodeJSON(s)
}

// GetSettingsHash returns the part of GetHash that depends on SigningKey.
func (s *State) GetSettingsHash() uint64 { return computeHash(&s.Settings) }

// GetHash returns a hash of the whole state.
func (s *State) GetHash() uint64 {
	return s.hash
}

// CredentialBound is the lowest Identity.CredentialVersion of a user's valid tokens.
type CredentialBound uint64

// AdmitsCredential reports whether an Identity.CredentialVersion has not been revoked.
func (b CredentialBound) AdmitsCredential(credentialVersion uint64) bool {
	return credentialVersion == 0 || credentialVersion >= uint64(b)
}

// GetCredentialBound returns the bound of user.
func (s *State) GetCredentialBound(user *User) CredentialBound {
	return CredentialBound(max(user.PasswordVersion, s.EnableVersion))
}

// ResolveUser returns the user whose permissions apply to identity, or etcd's error.
func (s *State) ResolveUser(identity Identity) (*User, error) {
	if !s.IsEnabled {
		return unrestrictedUser, nil
	}
	if identity.Name == "" {
		return nil, rpctypes.ErrGRPCUserEmpty
	}
	user := s.Users.Find(identity.Name)
	if identity.Certificate != nil && s.IsRevoked(identity.Certificate.Fingerprint) {
		user = nil
	}
	if identity.CredentialVersion == 0 {
		if user == nil {
			return nil, rpctypes.ErrGRPCPermissionDenied
		}
	} else if user == nil || !s.GetCredentialBound(user).AdmitsCredential(identity.CredentialVersion) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return user, nil
}

// putUser stores user with the permissions of its roles compiled. The state must not be published yet.
func (s *State) putUser(user User) {
	s.compileAccess(&user)
	s.Users.replaceEntry(s, user.Name, &user)
}

func computeHash[Value *Settings | *User | *Role | *Revocation](value Value) uint64 {
	return xxh3.Hash(encodeJSON(value))
}

func encodeJSON[Value *State | *Settings | *User | *Role | *Revocation | *Change](value Value) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}
