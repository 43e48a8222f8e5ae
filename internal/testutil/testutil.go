// Package testutil holds the assertions that the tests of several packages use.
package testutil

import (
	"context"
	"os"
	"testing"
	"time"
)

const (
	// Timeout bounds a wait in a test. It is long, so that no test depends on the machine's speed.
	Timeout      = 60 * time.Second
	pollInterval = time.Millisecond
)

// NewContext returns a context for all calls of a test. Its timeout only ends a hang, before `go test` would.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*Timeout)
	t.Cleanup(cancel)
	return ctx
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireResult takes the results of a call. Its result returns the first one, or ends the test with the error.
func RequireResult[T any](result T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		RequireNoError(t, err)
		return result
	}
}

// WaitUntil polls condition, which must be cheap, and ends the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", Timeout, description)
		}
	}
}

// MakeMemoryDirectory is t.TempDir on tmpfs, which a witness directory requires.
func MakeMemoryDirectory(t testing.TB) string {
	t.Helper()
	path := RequireResult(os.MkdirTemp("/dev/shm", "quorate-test-"))(t)
	t.Cleanup(func() { RequireNoError(t, os.RemoveAll(path)) })
	return path
}
