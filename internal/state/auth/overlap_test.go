package auth

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
)

// All bounds are letters, so two users share a key exactly if they share a letter.
func TestSharesWritableKeyMatchesCanWrite(t *testing.T) {
	random, letters := rand.New(rand.NewPCG(1, 2)), []byte("abcdefghij")
	drawRole := func(name string) *Role {
		role := &Role{Name: name}
		for range random.IntN(3) {
			key := letters[random.IntN(len(letters))]
			ends := [][]byte{nil, {0}, {key + 1}, {key + 2}}
			role.Permissions = append(role.Permissions,
				Permission{Type: authpb.Permission_Type(random.IntN(3)), Key: []byte{key}, End: ends[random.IntN(len(ends))]})
		}
		if random.IntN(2) == 0 {
			// The holders of a large role share its sets.
			large := Permission{Type: authpb.Permission_READ, Key: slices.Repeat([]byte("z"), maxCopiedRoleBytes)}
			role.Permissions = append(role.Permissions, large)
		}
		return role
	}
	for iteration := range 2000 {
		roles := map[string]*Role{"1": drawRole("1"), "2": drawRole("2"), "3": drawRole("3")}
		state := BuildState(Settings{}, map[string]*User{
			"first": {Name: "first", Roles: []string{"1", "2"}}, "second": {Name: "second", Roles: []string{"3"}},
			RootName: {Name: RootName, Roles: []string{RootName}},
		}, roles)
		for _, leftName := range state.Users.ListNames() {
			for _, rightName := range state.Users.ListNames() {
				left, right := state.Users.Find(leftName).Access, state.Users.Find(rightName).Access
				expected := slices.ContainsFunc(letters, func(letter byte) bool {
					return left.CanWrite([]byte{letter}, nil) && right.CanWrite([]byte{letter}, nil)
				})
				if left.SharesWritableKey(right) != expected {
					t.Fatalf("iteration %d: the result for %s and %s is %t, expected %t", iteration, leftName, rightName, !expected, expected)
				}
			}
		}
	}
}
