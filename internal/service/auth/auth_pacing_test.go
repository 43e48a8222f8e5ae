package auth

import (
	"context"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestLargeAuthChangesAreSerialAndLeavePauses(t *testing.T) {
	t.Parallel()
	const changeDuration = 50 * time.Millisecond
	pacer := newChangePacer()
	finishChange := testutil.RequireResult(pacer.beginChange(t.Context()))(t)
	ctx, cancel := context.WithTimeout(t.Context(), changeDuration)
	defer cancel()
	if _, err := pacer.beginChange(ctx); err == nil {
		t.Fatal("a second change began during the first")
	}
	finishTime := time.Now()
	finishChange()
	testutil.RequireResult(pacer.beginChange(testutil.NewContext(t)))(t)
	if pause := time.Since(finishTime); pause < 3*changeDuration {
		t.Errorf("the pause is %v, expected at least %v", pause, 3*changeDuration)
	}
}
