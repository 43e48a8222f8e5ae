package auth

import (
	"errors"
	"fmt"
	"testing"
)

func TestHoldersShareLargeRole(t *testing.T) {
	const holderCount, permissionCount = 200, 500
	role, users := &Role{Name: "fleet"}, map[string]*User{}
	for index := range permissionCount {
		role.Permissions = append(role.Permissions, Permission{Key: fmt.Appendf(nil, "key%03d", index)})
	}
	for index := range holderCount {
		users[fmt.Sprint(index)] = &User{Name: fmt.Sprint(index), Roles: []string{role.Name}}
	}
	state := BuildState(Settings{}, users, map[string]*Role{role.Name: role})
	if state.GetBytes() > 512*(holderCount+permissionCount) {
		t.Errorf("the state has %d bytes, expected at most 512 per holder and per permission", state.GetBytes())
	}
	added := Permission{Key: []byte("added")}
	granted := applyChanges(t, state, Change{Operation: GrantPermission, Role: role.Name, Permission: added})
	revoked := applyChanges(t, granted, Change{Operation: RevokePermission, Role: role.Name, Permission: added})
	if !granted.Users.Find("7").CanRead(added.Key, nil) || granted.Users.Find("7").CanWrite(added.Key, nil) || revoked.Users.Find("7").CanRead(added.Key, nil) {
		t.Error("the access of a holder does not follow its role")
	}
	if granted.GetBytes() <= state.GetBytes() || revoked.GetBytes() != state.GetBytes() {
		t.Errorf("sizes are %d, %d and %d, expected a rise and its reversal", state.GetBytes(), granted.GetBytes(), revoked.GetBytes())
	}
}

func TestFullRoleAcceptsNoPermission(t *testing.T) {
	change := Change{Operation: GrantPermission, Role: "jobs", Permission: Permission{Key: make([]byte, maxEntryBytes/3)}}
	if _, err := applyChanges(t, buildEnabledState(t), change).CheckGrowth(change); !errors.Is(err, errEntryTooLarge) {
		t.Errorf("CheckGrowth returned %v, expected errEntryTooLarge", err)
	}
}
