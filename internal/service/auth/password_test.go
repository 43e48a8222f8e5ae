package auth

import (
	"context"
	"testing"

	"golang.org/x/crypto/bcrypt"

	"quorate/internal/state/auth"
	"quorate/internal/testutil"
)

func TestWrongGuessDisablesProofOfItsTokenUntilBcryptHasCheckedIt(t *testing.T) {
	hasher := newPasswordHasher(1)
	user := &auth.User{Name: "alice"}
	user.PasswordHash = testutil.RequireResult(bcrypt.GenerateFromPassword([]byte("correct"), bcrypt.MinCost))(t)
	stolen, other := auth.Claims{Expiry: 1}, auth.Claims{Expiry: 2}
	for index, attempt := range []struct {
		token                     auth.Claims
		password                  string
		isAccepted, reachesBcrypt bool
	}{
		{stolen, "correct", true, false},
		{stolen, "first guess", false, false},
		{stolen, "correct", false, false},
		{other, "correct", true, false},
		// Another guess, whose check is cached afterwards, does not replace the unchecked one.
		{stolen, "second guess", false, true},
		{stolen, "second guess", false, false},
		{stolen, "correct", false, false},
		{stolen, "first guess", false, true},
		{stolen, "correct", true, false},
		{stolen, "third guess", false, false},
		{stolen, "correct", false, false},
	} {
		isAccepted := hasher.acceptsProof(attempt.token, user, attempt.password, attempt.password == "correct")
		if isAccepted != attempt.isAccepted {
			t.Errorf("acceptsProof is %v for attempt %d, expected %v", isAccepted, index, attempt.isAccepted)
		}
		ctx := newAttemptContext(t.Context(), 1)
		if attempt.reachesBcrypt && hasher.checkPassword(ctx, user.Name, user.PasswordHash, attempt.password) == nil {
			t.Errorf("the wrong password of attempt %d was accepted", index)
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
