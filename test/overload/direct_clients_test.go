package overload

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// directClients have one connection and one session each.
type directClients []*concurrency.Session

func startDirectClients(t *testing.T, c *cluster.Cluster, clientCount, ttlSeconds int, endpoints ...string) (clients directClients) {
	for index := range clientCount {
		clients = append(clients, testutil.RequireResult(concurrency.NewSession(c.NewClient(endpoints[index%len(endpoints)]), concurrency.WithTTL(ttlSeconds)))(t))
	}
	return clients
}

func (d directClients) sendSmallCall(ctx context.Context, index int) error {
	const callsPerPut = 5
	operation := clientv3.OpGet("config")
	if index%callsPerPut == 0 {
		operation = clientv3.OpPut(fmt.Sprint("data/", index%len(d)), "value")
	}
	_, err := d[index%len(d)].Client().Do(ctx, operation)
	return err
}

func (d directClients) requireLiveSessions(t *testing.T) {
	t.Helper()
	lostCount := 0
	for _, session := range d {
		if session.Ctx().Err() != nil {
			lostCount++
		}
	}
	if lostCount > 0 {
		t.Errorf("%d of %d sessions ended, expected none", lostCount, len(d))
	}
}

// requireBurstIsSurvived offers callRate, of which minSuccessRate must succeed in the second half of the burst.
func (d directClients) requireBurstIsSurvived(t *testing.T, callRate, minSuccessRate float64) {
	const burstDuration = 30 * time.Second
	successRate := offerCalls(t.Context(), callRate, burstDuration, d.sendSmallCall)
	if t.Logf("%.0f of %.0f calls/s succeed", successRate, callRate); successRate < minSuccessRate || successRate > callRate/2 {
		t.Errorf("expected an overload in which at least %.0f calls/s succeed", minSuccessRate)
	}
	d.requireLiveSessions(t)
}

// shapeLink limits each direction of the loopback traffic of address, with a queue of 100 ms that drops packets.
func shapeLink(t *testing.T, address string, bytesPerSecond int) {
	host, port, _ := net.SplitHostPort(address)
	commands := []string{"ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"}
	for index, match := range []string{"dst %s match ip dport %s", "src %s match ip sport %s"} {
		commands = append(commands,
			fmt.Sprintf("tc class add dev lo parent 1: classid 1:%d htb rate %dbps quantum 1514", index+1, bytesPerSecond),
			fmt.Sprintf("tc qdisc add dev lo parent 1:%d bfifo limit %d", index+1, bytesPerSecond/10),
			fmt.Sprintf("tc filter add dev lo parent 1: protocol ip u32 match ip %s 0xffff flowid 1:%d", fmt.Sprintf(match, host, port), index+1))
	}
	if output, err := exec.Command("sh", "-c", strings.Join(commands, " && ")).CombinedOutput(); err != nil {
		t.Fatalf("shape the link, which needs htb and u32 in the kernel: %v: %s", err, output)
	}
}

// Two calls of each client exceed the link's queue, so the call window alone leaves TCP backing off.
func TestSmallCallsOnLinkThatDropsPacketsLoseNoLease(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The link carries about 280 calls a second.
	const clientCount, ttlSeconds, linkBytesPerSecond, callRate, minSuccessRate = 80, 15, 100_000, 1300, 100
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	address := c.StartProxy().ClientAddress
	clients := startDirectClients(t, c, clientCount, ttlSeconds, address)
	testutil.RequireResult(clients[0].Client().Put(t.Context(), "config", strings.Repeat("v", 200)))(t)
	shapeLink(t, address, linkBytesPerSecond)
	clients.requireBurstIsSurvived(t, callRate, minSuccessRate)
}

// It does not run in parallel, because the other tests' clients would stall these for seconds.
func TestLastingBurstFarAboveReplicaCapacityLosesNoLease(t *testing.T) {
	skipWithoutRoot(t)
	const clientCount, ttlSeconds, quotaCores, minSuccessRate = 300, 20, 0.012, 20
	quotaScale := measureQuotaScale(t)
	c := cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=2"}})
	clients := startDirectClients(t, c, clientCount, ttlSeconds, c.GetEndpoints()...)
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores * quotaScale)
	}
	clients.requireBurstIsSurvived(t, maxCPUBurstRate, minSuccessRate)
}
