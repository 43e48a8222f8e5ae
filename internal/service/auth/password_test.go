package auth

import "testing"

func TestWrongGuessDisablesPasswordProofsOfItsUser(t *testing.T) {
	hasher := newPasswordHasher(1)
	for index, attempt := range []struct {
		user                string
		isMatch, isAccepted bool
	}{{"alice", true, true}, {"alice", false, false}, {"alice", true, false}, {"bob", true, true}} {
		if isAccepted := hasher.acceptsProof(attempt.user, attempt.isMatch); isAccepted != attempt.isAccepted {
			t.Errorf("acceptsProof is %v for attempt %d, expected %v", isAccepted, index, attempt.isAccepted)
		}
	}
}
