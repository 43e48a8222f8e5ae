package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The replica that answers a Break can fail before it learns of the commit.
func TestEveryReplicaLogsBreak(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{}), testutil.NewContext(t)
	client := c.Replicas[0].NewClient()
	coordination := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	request := &coordinationpb.AcquireRequest{Name: []byte("job"),
		Lease: int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)}
	token := testutil.RequireResult(coordination.Acquire(ctx, request))(t).Contender.Token
	testutil.RequireResult(coordination.Break(ctx,
		&coordinationpb.BreakRequest{Name: request.Name, Token: token, Immediately: true}))(t)
	pattern := regexp.MustCompile(fmt.Sprintf(`action=lock.break .*lock=job token=%d immediately=true`, token))
	for _, replica := range c.Replicas {
		replica.WaitForLog("action=lock.break")
		if lines := pattern.FindAllString(replica.ReadLog(), -1); len(lines) != 1 {
			t.Errorf("the audit lines of %s are %q, expected one", replica.ClientAddress, lines)
		}
	}
}
