package auth

import (
	"context"
	"testing"

	"golang.org/x/crypto/bcrypt"

	"quorate/internal/testutil"
)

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

// A guesser that cancels each unanswered call would otherwise try passwords at the rate of its calls.
func TestCanceledGuessMakesCachedPasswordOfItsHostWait(t *testing.T) {
	const guesserHostIndex, otherHostIndex = 1, 2
	hasher := newPasswordHasher(1)
	passwordHash := testutil.RequireResult(bcrypt.GenerateFromPassword([]byte("correct"), bcrypt.MinCost))(t)
	// With a free slot the attempt reaches bcrypt. Without one, only the cache can answer it.
	isAccepted := func(hostIndex int, password string, freeSlotCount int) bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if freeSlotCount == 0 {
			cancel()
		}
		hasher.queue.mutex.Lock()
		hasher.queue.freeSlotCount = freeSlotCount
		hasher.queue.mutex.Unlock()
		return hasher.checkPassword(newAttemptContext(ctx, hostIndex), "alice", passwordHash, password) == nil
	}
	for index, attempt := range []struct {
		hostIndex     int
		password      string
		freeSlotCount int
		isAccepted    bool
	}{
		{guesserHostIndex, "correct", 0, false},
		// Another host's hash also checks that canceled attempt.
		{otherHostIndex, "correct", 1, true},
		{guesserHostIndex, "correct", 0, true},
		{guesserHostIndex, "first guess", 0, false},
		{guesserHostIndex, "correct", 0, false},
		{otherHostIndex, "correct", 0, true},
		{guesserHostIndex, "correct", 1, true},
		{guesserHostIndex, "correct", 0, false},
		{guesserHostIndex, "second guess", 1, false},
		{guesserHostIndex, "correct", 0, true},
	} {
		if actual := isAccepted(attempt.hostIndex, attempt.password, attempt.freeSlotCount); actual != attempt.isAccepted {
			t.Errorf("isAccepted is %v for attempt %d, expected %v", actual, index, attempt.isAccepted)
		}
	}
}
