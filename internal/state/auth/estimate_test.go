package auth

import (
	"fmt"
	"testing"
)

func TestOnlyChangesOfSharedRolesAreEstimatedAsLarge(t *testing.T) {
	const maxBytes = 64 << 10
	state, changes := NewState(), []Change{{Operation: AddRole, Role: "shared"}, {Operation: AddRole, Role: "unused"}}
	for index := range 1000 {
		changes = append(changes, Change{Operation: AddUser, User: fmt.Sprint(index)}, Change{Operation: GrantRole, User: fmt.Sprint(index), Role: "shared"})
	}
	for _, change := range changes {
		var err error
		if state, err = state.ApplyChange(change); err != nil {
			t.Fatal(err)
		}
	}
	for _, change := range []Change{{Operation: AddUser, User: "new"}, {Operation: GrantRole, User: "1", Role: "shared"}, {Operation: GrantPermission, Role: "unused"}} {
		if byteCount := state.EstimateChangedBytes(change, maxBytes); byteCount > 1<<10 {
			t.Errorf("estimate of %s is %d, expected at most 1 KiB", change.Operation, byteCount)
		}
	}
	for _, operation := range []Operation{GrantPermission, RevokePermission, DeleteRole} {
		if byteCount := state.EstimateChangedBytes(Change{Operation: operation, Role: "shared"}, maxBytes); byteCount < maxBytes || byteCount > maxBytes+1<<10 {
			t.Errorf("estimate of %s is %d, expected it to stop at maxBytes %d", operation, byteCount, maxBytes)
		}
	}
}
