package auth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Operation selects what a Change does.
type Operation string

// The values are part of the log format.
const (
	Enable            Operation = "enable"
	Disable           Operation = "disable"
	AddUser           Operation = "addUser"
	DeleteUser        Operation = "deleteUser"
	ChangePassword    Operation = "changePassword"
	GrantRole         Operation = "grantRole"
	RevokeRole        Operation = "revokeRole"
	AddRole           Operation = "addRole"
	DeleteRole        Operation = "deleteRole"
	GrantPermission   Operation = "grantPermission"
	RevokePermission  Operation = "revokePermission"
	RevokeCertificate Operation = "revokeCertificate"
	RotateSigningKey  Operation = "rotateSigningKey"
)

// Change is one modification of the state. The proposer hashes the password and draws
// the signing key, so applying a Change is fast and deterministic, and the log holds no password.
type Change struct {
	Operation     Operation  `json:"operation"`
	User          string     `json:"user,omitempty"`
	Role          string     `json:"role,omitempty"`
	PasswordHash  []byte     `json:"passwordHash,omitempty"`
	HasNoPassword bool       `json:"hasNoPassword,omitempty"`
	Permission    Permission `json:"permission,omitzero"`
	SigningKey    []byte     `json:"signingKey,omitempty"`
	Fingerprint   string     `json:"fingerprint,omitempty"`
	// RemovesDuplicates makes a grant or revocation replace every copy of its range, of which an earlier import may have left several.
	// Apply sets it from cluster version 4.
	RemovesDuplicates bool `json:"-"`
}

// Encode returns the change's log form.
func (c Change) Encode() []byte {
	return encodeJSON(&c)
}

// DecodeChange decodes the result of Change.Encode.
func DecodeChange(data []byte) (Change, error) {
	var change Change
	if err := json.Unmarshal(data, &change); err != nil {
		return Change{}, fmt.Errorf("decode auth change: %w", err)
	}
	return change, nil
}

// ApplyChange returns the state after change, or etcd's error. It does not check the caller's permission.
// It may run concurrently with readers of s, but not with itself.
func (s *State) ApplyChange(change Change) (*State, error) {
	if s.isRedundant(change) {
		return s, nil
	}
	next := *s
	next.Users.tree, next.Roles.tree, next.grants = s.Users.tree.Clone(), s.Roles.tree.Clone(), s.grants.Clone()
	next.Version++
	if change.Operation != Enable {
		next.Revision++
	}
	if err := next.applyInPlace(change); err != nil {
		return nil, err
	}
	next.hash ^= computeHash(&s.Settings) ^ computeHash(&next.Settings)
	return &next, nil
}

func (s *State) isRedundant(change Change) bool {
	user := s.Users.Find(change.User)
	return (change.Operation == Enable && s.IsEnabled) || (change.Operation == Disable && !s.IsEnabled) ||
		(change.Operation == RevokeCertificate && s.IsRevoked(change.Fingerprint)) ||
		(change.Operation == GrantRole && user != nil && user.HasRole(change.Role))
}

func (s *State) applyInPlace(change Change) error {
	switch change.Operation {
	case Enable:
		return s.enableAuth(change.SigningKey)
	case Disable:
		s.IsEnabled, s.SigningKey = false, nil
		return nil
	case RotateSigningKey:
		if !s.IsEnabled {
			return rpctypes.ErrGRPCAuthNotEnabled
		}
		return s.enableAuth(change.SigningKey)
	case RevokeCertificate:
		revocation := &Revocation{Fingerprint: change.Fingerprint, Name: change.User}
		s.Revocations.tree = s.Revocations.tree.Clone()
		s.Revocations.replaceEntry(s, change.Fingerprint, revocation)
		s.RevocationHash ^= computeHash(revocation)
		s.endUntraceableTokens()
		return nil
	case AddUser:
		return s.addUser(change)
	case DeleteUser, ChangePassword, GrantRole, RevokeRole:
		return s.changeUser(change)
	case AddRole:
		return s.addRole(change.Role)
	case DeleteRole, GrantPermission, RevokePermission:
		return s.changeRole(change)
	}
	return rpctypes.ErrGRPCInvalidAuthMgmt
}

func (s *State) enableAuth(signingKey []byte) error {
	switch root := s.Users.Find(RootName); {
	case root == nil:
		return rpctypes.ErrGRPCRootUserNotExist
	case !root.IsRoot():
		return rpctypes.ErrGRPCRootRoleNotExist
	}
	s.IsEnabled, s.EnableVersion, s.SigningKey = true, s.Version, signingKey
	return nil
}

func (s *State) addUser(change Change) error {
	switch {
	case change.User == "":
		return rpctypes.ErrGRPCUserEmpty
	case s.Users.Find(change.User) != nil:
		return rpctypes.ErrGRPCUserAlreadyExist
	}
	s.putUser(User{Name: change.User, PasswordHash: change.PasswordHash, HasNoPassword: change.HasNoPassword, PasswordVersion: s.Version})
	return nil
}

func (s *State) changeUser(change Change) error {
	removesRoot := change.Operation == DeleteUser || (change.Operation == RevokeRole && change.Role == RootName)
	if s.IsEnabled && change.User == RootName && removesRoot {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	if s.Users.Find(change.User) == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	user := *s.Users.Find(change.User)
	switch change.Operation {
	case DeleteUser:
		for _, role := range user.Roles {
			s.grants.Delete(roleGrant{role, user.Name})
		}
		s.Users.replaceEntry(s, user.Name, nil)
		return nil
	case ChangePassword:
		user.PasswordVersion = s.Version
		if !user.HasNoPassword {
			user.PasswordHash = change.PasswordHash
		}
	case GrantRole:
		if change.Role != RootName && s.Roles.Find(change.Role) == nil {
			return rpctypes.ErrGRPCRoleNotFound
		}
		user.Roles = append(slices.Clone(user.Roles), change.Role)
		slices.Sort(user.Roles)
		s.grants.ReplaceOrInsert(roleGrant{change.Role, user.Name})
	case RevokeRole:
		if !user.HasRole(change.Role) {
			return rpctypes.ErrGRPCRoleNotGranted
		}
		user.Roles = removeName(user.Roles, change.Role)
		s.grants.Delete(roleGrant{change.Role, user.Name})
	}
	s.putUser(user)
	return nil
}

func removeName(names []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == removed })
}

func (s *State) addRole(name string) error {
	switch {
	case name == "":
		return rpctypes.ErrGRPCRoleEmpty
	case s.Roles.Find(name) != nil:
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	s.Roles.replaceEntry(s, name, &Role{Name: name})
	return nil
}

func (s *State) changeRole(change Change) error {
	if (change.Operation == DeleteRole && s.IsEnabled && change.Role == RootName) ||
		(change.Operation == GrantPermission && !change.Permission.isValid()) {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	previous := s.Roles.Find(change.Role)
	if previous == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	role := &Role{Name: change.Role, Permissions: slices.Clone(previous.Permissions)}
	index := slices.IndexFunc(role.Permissions, change.Permission.hasSameRange)
	if change.RemovesDuplicates && index >= 0 {
		role.Permissions = role.Permissions[:index+1+len(slices.DeleteFunc(role.Permissions[index+1:], change.Permission.hasSameRange))]
	}
	switch {
	case change.Operation == DeleteRole:
		role = nil
	case change.Operation == RevokePermission && index < 0:
		return rpctypes.ErrGRPCPermissionNotGranted
	case change.Operation == RevokePermission:
		role.Permissions = slices.Delete(role.Permissions, index, index+1)
	case index >= 0:
		role.Permissions[index] = change.Permission
	default:
		role.Permissions = append(role.Permissions, change.Permission)
		slices.SortStableFunc(role.Permissions, func(left, right Permission) int { return bytes.Compare(left.Key, right.Key) })
	}
	if role != nil {
		role = compileRole(*role)
	}
	s.Roles.replaceEntry(s, change.Role, role)
	s.updateRoleHolders(change.Role)
	return nil
}

// updateRoleHolders recompiles the users that hold a changed role, and revokes it if it was deleted.
func (s *State) updateRoleHolders(role string) {
	for _, holder := range s.listRoleHolders(role) {
		user := *holder
		if s.Roles.Find(role) == nil {
			user.Roles = removeName(user.Roles, role)
			s.grants.Delete(roleGrant{role, user.Name})
		}
		s.putUser(user)
	}
}
