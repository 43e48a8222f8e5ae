package watchsim

import (
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func TestKnownIssueUnrelatedFetchWaitsBehindThousandsOfDeletedKeys(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	checkUnrelatedWatches(t, 2, wire.MaxFeedFetchCount+500, 300<<10)
}
