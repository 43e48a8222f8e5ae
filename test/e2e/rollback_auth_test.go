package e2e

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// waitForProbedRevision returns once the latest status that proxy has received is at revision.
func waitForProbedRevision(t *testing.T, proxy *cluster.Endpoint, revision int64) {
	connection := proxy.NewClient().ActiveConnection()
	cluster.WaitUntil(t, "the proxy has probed the revision", func() error {
		var response emptypb.Empty
		if err := connection.Invoke(t.Context(), wire.ProbeMethod, &emptypb.Empty{}, &response); err != nil {
			return err
		}
		lineage := testutil.RequireResult(wire.DecodeLineage(response.ProtoReflect().GetUnknown()))(t)
		if lineage.Header.Revision < revision {
			return fmt.Errorf("its status has revision %d, expected %d", lineage.Header.Revision, revision)
		}
		return nil
	})
}

func TestRollbackUnderAuthIsReportedByUsersAndProxies(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		witness       string
		revokesTokens bool
	}{{"package", false}, {"package", true}, {"host proxy", false}, {"host proxy", true}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			enableAuth(t, c)
			replica := c.Replicas[0]
			replica.Kill()
			oldDisk := replica.CopyDisk()
			c.StartAll()
			if scenario.revokesTokens {
				// Nothing that the cluster signs from now on is valid in the state of oldDisk.
				arguments := append([]string{"revoke", "tokens", "--user", "root:" + rootPassword}, c.BuildClientFlags(c.GetEndpoints()...)...)
				testutil.RequireResult(cluster.RunQuorate(arguments...))(t)
			}
			lostRevision := putValue(t, newUserClient(t, c.BuildClientConfig(), "alice", alicePassword), "jobs/lost", "")
			var rack *cluster.Endpoint
			if scenario.witness == "package" {
				config := client.Config{Endpoints: c.GetEndpoints(), Username: "alice", Password: alicePassword}
				store := testutil.RequireResult(client.New(config))(t)
				defer store.Close()
				testutil.RequireResult(store.Lock(newTestContext(t), "jobs/lock"))(t)
			} else {
				rack = c.StartProxy()
				waitForProbedRevision(t, c.StartProxyTo([]string{rack.ClientAddress}), lostRevision)
				rack.Kill()
			}
			replica.Kill()
			replica.RestoreDisk(oldDisk)
			replica.RemoveWitness()
			c.StartAll()
			if rack != nil {
				rack.Start()
			}
			replica.WaitForLog("its data was rolled back")
			if metrics := string(replica.FetchPage("/metrics")); strings.Contains(metrics, "quorate_rollback_refusals_total 0\n") {
				t.Errorf("the metrics show no rollback:\n%s", metrics)
			}
		})
	}
}
