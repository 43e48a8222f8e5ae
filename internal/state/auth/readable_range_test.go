package auth

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
)

func TestFindReadableRange(t *testing.T) {
	state := BuildState(Settings{}, nil, map[string]*Role{
		"small": compileRole(Role{Permissions: []Permission{
			{authpb.Permission_READ, []byte("b"), []byte("c")},
			{authpb.Permission_READWRITE, []byte("c"), []byte("d")},
			{authpb.Permission_WRITE, []byte("d"), []byte("e")},
		}}),
		"large": compileRole(Role{Permissions: []Permission{
			{authpb.Permission_READ, []byte("x"), []byte{0}},
			{authpb.Permission_WRITE, make([]byte, maxCopiedRoleBytes+1), nil},
		}}),
	})
	user := &User{Roles: []string{"large", "small"}}
	state.compileAccess(user)
	for key, expected := range map[string][2]string{"a": {}, "b": {"b", "d"}, "c1": {"b", "d"}, "d": {}, "y": {"x", "\x00"}} {
		if begin, end := user.FindReadableRange(key); [2]string{begin, end} != expected {
			t.Errorf("FindReadableRange(%q) = %q, %q, expected %q", key, begin, end, expected)
		}
	}
}
