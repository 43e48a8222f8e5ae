package archive

import (
	"errors"
	"log/slog"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
)

func TestErrorOfStoreSaysNothingAboutReplicas(t *testing.T) {
	archiver := NewArchiver(ArchiverOptions{Endpoints: []string{"a", "b", "c"}, Logger: slog.New(slog.DiscardHandler)})
	for _, code := range []codes.Code{codes.OutOfRange, codes.FailedPrecondition} {
		rotation := archiver.newRotation("archive the log")
		for range 10 {
			testutil.RequireNoError(t, rotation.handleFailure(errors.New("the store is down")))
		}
		for failureCount := 1; failureCount <= 3; failureCount++ {
			err := rotation.handleFailure(replicaError{status.Error(code, "")})
			rotation.failureTime -= maxGapDelay
			if hasGivenUp := err != nil || rotation.isEntryLost(); hasGivenUp != (failureCount == 3) {
				t.Errorf("after %v from %d of 3 replicas, the archiver has given up: %v", code, failureCount, hasGivenUp)
			}
		}
	}
}
