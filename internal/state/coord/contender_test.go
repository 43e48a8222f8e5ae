package coord

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"quorate/internal/state/auth"
	"quorate/internal/testutil"
)

// buildAccess returns the access of a user with one permission.
func buildAccess(t *testing.T, permissionType authpb.Permission_Type, key, end string) auth.Access {
	permission := auth.Permission{Type: permissionType, Key: []byte(key), End: []byte(end)}
	state := auth.NewState()
	for _, change := range []auth.Change{
		{Operation: auth.AddUser, User: "alice"},
		{Operation: auth.AddRole, Role: "jobs"},
		{Operation: auth.GrantRole, User: "alice", Role: "jobs"},
		{Operation: auth.GrantPermission, Role: "jobs", Permission: permission},
	} {
		state = testutil.RequireResult(state.ApplyChange(change))(t)
	}
	return state.Users.Find("alice").Access
}

func TestQueueRequiresReadAndWriteOfItsWholePrefix(t *testing.T) {
	names := []string{"", "/", "0", "a/", "a/b", "\x00", "\xff", "a\xff\xff"}
	// CanUseQueue's buffer has room for both bounds up to 127 bytes, and for the first one up to 255.
	for _, length := range []int{126, 127, 128, 254, 255, 256, 257, 4096} {
		names = append(names, strings.Repeat("n", length))
	}
	for _, name := range names {
		for index, c := range []struct {
			permissionType       authpb.Permission_Type
			keySuffix, endSuffix string
			expected             bool
		}{
			{authpb.Permission_READWRITE, "/", "0", true},
			{authpb.Permission_READ, "/", "0", false},
			{authpb.Permission_WRITE, "/", "0", false},
			{authpb.Permission_READWRITE, "/\x00", "0", false},
			{authpb.Permission_READWRITE, "/", "/\x00", false},
			{authpb.Permission_READWRITE, "/", "/\xff\xff", false},
			{authpb.Permission_READWRITE, "0", "1", false},
		} {
			access := buildAccess(t, c.permissionType, name+c.keySuffix, name+c.endSuffix)
			if actual := CanUseQueue(access, []byte(name)); actual != c.expected {
				t.Errorf("case %d: name %.10q of %d bytes has the result %t, expected %t",
					index, name, len(name), actual, c.expected)
			}
		}
	}
}

func TestQueuePermissionCheckAllocatesNothing(t *testing.T) {
	access := buildAccess(t, authpb.Permission_READWRITE, "jobs/", "jobs0")
	name := []byte("jobs/build")
	if count := testing.AllocsPerRun(10, func() { CanUseQueue(access, name) }); count != 0 {
		t.Errorf("CanUseQueue made %v allocations, expected 0", count)
	}
}
