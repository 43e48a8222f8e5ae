package clients

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestShutdownDeletesKeysOfThousandsOfCallsBehindSlowLink(t *testing.T) {
	t.Parallel()
	const lockCount, waitersPerLock, responseDelay = 128, 40, 300 * time.Millisecond
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.Context()
	c.ProxyCommandPrefix = []string{"env", "GOMAXPROCS=1"}
	backend := &cluster.Backend{Address: c.StartProxy().ClientAddress}
	proxy := c.StartProxyTo([]string{cluster.StartBalancer(t, backend)})
	direct, proxied := c.NewClient(), proxy.NewClient()
	for position := range 1 + waitersPerLock {
		leaseID := int64(testutil.RequireResult(direct.Grant(ctx, 600))(t).ID)
		for index := range lockCount {
			go func() { _, _ = callLock(ctx, proxied, fmt.Sprint("job", index), leaseID) }()
		}
		cluster.WaitForKeyCount(t, direct, "job", int64(lockCount*(position+1)))
	}
	backend.ResponseDelay.Store(int64(responseDelay))
	proxy.SendSignal(syscall.SIGTERM)
	proxy.WaitForExit()
	if keyCount := testutil.RequireResult(direct.Get(ctx, "job", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count; keyCount != lockCount {
		t.Fatalf("%d keys remain, expected those of the %d holders", keyCount, lockCount)
	}
}
