package replica

import (
	"testing"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
)

func TestReplicaAnswersNoClientBelowMinServedVersion(t *testing.T) {
	config := newTestConfig()
	config.InitialMembership[0].InitialVersion = uint32(fsm.VersionQuotas)
	config.MinServedVersion = fsm.VersionContenders
	r := startReplica(t, config)
	if r.IsVerified() {
		t.Fatal("IsVerified is true at cluster version 3, expected false")
	}
	testutil.RequireNoError(t, r.Propose(fsm.BuildVersionCommand(fsm.VersionContenders), PriorityNormal, nil))
	r.stepUntilIdle()
	if !r.IsVerified() {
		t.Fatal("IsVerified is false at cluster version 4, expected true")
	}
}
