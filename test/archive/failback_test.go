package archive

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// After a failback, the site that the proxy has last used is a standby again, whose empty replicas accept connections.
func TestProxyLeavesSiteWhoseReplicasWaitForCluster(t *testing.T) {
	t.Parallel()
	formerSite, nextSite := cluster.Start(t, cluster.Options{}), cluster.New(t, cluster.Options{ReplicaCount: 1})
	proxy := formerSite.StartProxy("--standby-endpoints", nextSite.Replicas[0].ClientAddress)
	path := filepath.Join(t.TempDir(), "backup")
	testutil.RequireResult(formerSite.RunQuorate("snapshot", "save", path))(t)
	for _, replica := range formerSite.Replicas {
		replica.Kill()
		replica.WipeDisk()
	}
	proxy.Stop()
	for _, replica := range formerSite.Replicas[1:] {
		replica.Start()
		cluster.WaitUntil(t, "the empty replica accepts connections", func() error {
			if err := replica.CheckReady(); err == nil || !strings.Contains(err.Error(), "waiting to join") {
				return fmt.Errorf("its readiness is %v", err) //nolint:errorlint // err may be nil.
			}
			return nil
		})
	}
	nextSite.Restore(path)
	nextSite.StartAll()
	proxy.Start()
	proxy.WaitUntilReady()
	testutil.RequireResult(proxy.NewClient().Put(testutil.NewContext(t), "key", "value"))(t)
}

// The racks of the lost site still accept connections, and know no other site.
func TestHostProxyLeavesRacksWhoseSiteIsLost(t *testing.T) {
	t.Parallel()
	formerSite, nextSite := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.New(t, cluster.Options{ReplicaCount: 1})
	path := filepath.Join(t.TempDir(), "backup")
	testutil.RequireResult(formerSite.RunQuorate("snapshot", "save", path))(t)
	nextSite.Restore(path)
	nextSite.StartAll()
	formerRack, nextRack := formerSite.StartProxy(), nextSite.StartProxy()
	host := formerSite.StartProxyTo([]string{formerRack.ClientAddress}, "--standby-endpoints", nextRack.ClientAddress)
	client, ctx := host.NewClient(), testutil.NewContext(t)
	formerSite.Replicas[0].Kill()
	cluster.WaitUntil(t, "the host proxy follows the restored cluster", func() error {
		_, err := client.Put(ctx, "key", "value")
		return err
	})
	cluster.WaitForKeyCount(t, nextSite.NewClient(), "key", 1)
}
