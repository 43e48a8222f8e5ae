package auth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Operation selects what a Change does.
type Operation string

// The values are part of the log format.
const (
	Enable           Operation = "enable"
	Disable          Operation = "disable"
	AddUser          Operation = "addUser"
	DeleteUser       Operation = "deleteUser"
	ChangePassword   Operation = "changePassword"
	GrantRole        Operation = "grantRole"
	RevokeRole       Operation = "revokeRole"
	AddRole          Operation = "addRole"
	DeleteRole       Operation = "deleteRole"
	GrantPermission  Operation = "grantPermission"
	RevokePermission Operation = "revokePermission"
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
func (s *State) ApplyChange(change Change) (*State, error) {
	if s.isRedundant(change) {
		return s, nil
	}
	next := *s
	next.Users, next.Roles = maps.Clone(s.Users), maps.Clone(s.Roles)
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
	user := s.Users[change.User]
	return (change.Operation == Enable && s.IsEnabled) || (change.Operation == Disable && !s.IsEnabled) ||
		(change.Operation == GrantRole && user != nil && user.HasRole(change.Role))
}

func (s *State) applyInPlace(change Change) error {
	switch change.Operation {
	case Enable:
		return s.enableAuth(change.SigningKey)
	case Disable:
		s.IsEnabled, s.SigningKey = false, nil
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
	switch root := s.Users[RootName]; {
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
	case s.Users[change.User] != nil:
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
	if s.Users[change.User] == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	user := *s.Users[change.User]
	switch change.Operation {
	case DeleteUser:
		replaceEntry(s, s.Users, user.Name, nil)
		return nil
	case ChangePassword:
		user.PasswordVersion = s.Version
		if !user.HasNoPassword {
			user.PasswordHash = change.PasswordHash
		}
	case GrantRole:
		if change.Role != RootName && s.Roles[change.Role] == nil {
			return rpctypes.ErrGRPCRoleNotFound
		}
		user.Roles = append(slices.Clone(user.Roles), change.Role)
		slices.Sort(user.Roles)
	case RevokeRole:
		if !user.HasRole(change.Role) {
			return rpctypes.ErrGRPCRoleNotGranted
		}
		user.Roles = removeName(user.Roles, change.Role)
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
	case s.Roles[name] != nil:
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	replaceEntry(s, s.Roles, name, &Role{Name: name})
	return nil
}

func (s *State) changeRole(change Change) error {
	if (change.Operation == DeleteRole && s.IsEnabled && change.Role == RootName) ||
		(change.Operation == GrantPermission && !change.Permission.isValid()) {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	previous := s.Roles[change.Role]
	if previous == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	role := &Role{Name: change.Role, Permissions: slices.Clone(previous.Permissions)}
	index := slices.IndexFunc(role.Permissions, change.Permission.hasSameRange)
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
	replaceEntry(s, s.Roles, change.Role, role)
	s.updateRoleHolders(change.Role)
	return nil
}

// updateRoleHolders recompiles the users that hold a changed role, and revokes it if it was deleted.
func (s *State) updateRoleHolders(role string) {
	for _, holder := range slices.Collect(maps.Values(s.Users)) {
		if !holder.HasRole(role) {
			continue
		}
		user := *holder
		if s.Roles[role] == nil {
			user.Roles = removeName(user.Roles, role)
		}
		s.putUser(user)
	}
}
