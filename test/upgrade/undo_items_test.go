package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestKnownIssueUndoRestoresItemOfVersion5AsData(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := coordinationRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	testutil.RequireResult(c.RunQuorate("queue", "submit", "renders", "--id", "a", "scene"))(t)
	restartAll(c, nil)
	finalizeUpgrade(t, c)
	deletion := testutil.RequireResult(c.NewClient().Delete(testutil.NewContext(t), "renders/items/a"))(t)
	if _, err := c.RunQuorate("undo", "renders/", fmt.Sprint(deletion.Header.Revision), "--yes", "--submit-items"); err == nil {
		if output := testutil.RequireResult(c.RunQuorate("queue", "list"))(t); !strings.Contains(output, "renders") {
			t.Errorf("the queues after a successful undo are %q, expected renders", output)
		}
	}
}
