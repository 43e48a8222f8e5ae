package fsm

import (
	"testing"

	"quorate/internal/state/auth"
)

func TestPermissionChangeReplacesDuplicateRangesFromVersion4(t *testing.T) {
	for _, test := range []struct {
		version       Version
		operation     auth.Operation
		expectedCount int
	}{{VersionQuotas, auth.RevokePermission, 2}, {VersionContenders, auth.RevokePermission, 1}, {VersionContenders, auth.GrantPermission, 2}} {
		m, permission := newTestMachine(t), auth.Permission{Key: []byte("a")}
		m.RaiseVersion(test.version)
		role := &auth.Role{Name: "imported", Permissions: []auth.Permission{permission, permission, {Key: []byte("b")}}}
		m.ReplaceAuthState(auth.BuildState(auth.Settings{Version: 1}, nil, map[string]*auth.Role{role.Name: role}))
		if err := m.applyAuthChange(auth.Change{Operation: test.operation, Role: role.Name, Permission: permission}.Encode()); err != nil {
			t.Fatal(err)
		}
		if permissions := m.GetAuthState().Roles.Find(role.Name).Permissions; len(permissions) != test.expectedCount {
			t.Errorf("%+v: the permissions are %v", test, permissions)
		}
	}
}
