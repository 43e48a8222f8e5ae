package upgrade

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The previous release would refuse a longer transaction in apply, and so diverge.
func TestRaisedRequestLimitsNeedFinalizedUpgrade(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	replica.Arguments = append(replica.Arguments, "--max-txn-ops=256")
	restartAll(c, nil)
	c.ProxyCommandPrefix = nil
	clients := []*clientv3.Client{replica.NewClient(), c.StartProxy().NewClient()}
	puts := make([]clientv3.Op, 256)
	for index := range puts {
		puts[index] = clientv3.OpPut(fmt.Sprint(index), "value")
	}
	for _, client := range clients {
		_, err := client.Txn(testutil.NewContext(t)).Then(puts...).Commit()
		if err == nil || !strings.Contains(err.Error(), "upgrade finalize") {
			t.Errorf("the error is %v, expected the advice to finalize", err)
		}
	}
	finalizeUpgrade(t, c)
	for _, client := range clients {
		testutil.RequireResult(client.Txn(testutil.NewContext(t)).Then(puts...).Commit())(t)
	}
}
