package e2e

import (
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestEmptyRestoreWaitsForExtensionOfGivenTTL(t *testing.T) {
	t.Parallel()
	output := testutil.RequireResult(cluster.RunQuorate("snapshot", "restore", "--empty", "--former-cluster-id", "1",
		"--restore-delay", "7s", "--data-dir", t.TempDir()+"/data"))(t)
	if !strings.Contains(output, "21s") {
		t.Errorf("the output is %q, expected a delay of 21s", output)
	}
}
