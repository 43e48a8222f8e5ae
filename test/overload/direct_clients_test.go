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
	"google.golang.org/grpc"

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

// Two calls of each client exceed the link's queue, so a call window alone leaves TCP backing off (journal/link-congestion.md).
func TestSmallCallsOnLinkThatDropsPacketsLoseNoLease(t *testing.T) { overloadLinkWithSmallCalls(t) }

// Clients with the user agent of gRPC's C-core get no stream limit, and so no pacing.
func TestKnownIssueSmallCallsOfCCoreClientsOnFullLinkEndSessions(t *testing.T) {
	testutil.ExpectFailure(t)
	overloadLinkWithSmallCalls(t, grpc.WithUserAgent("grpc-python/1.83.1 grpc-c/56.0.0"))
}

func overloadLinkWithSmallCalls(t *testing.T, dialOptions ...grpc.DialOption) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The link carries about 300 calls a second.
	const clientCount, ttlSeconds, linkBytesPerSecond, callRate = 80, 10, 100_000, 900
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	address := c.StartProxy().ClientAddress
	config := c.BuildClientConfig(address)
	config.DialOptions = append(config.DialOptions, dialOptions...)
	var clients directClients
	for range clientCount {
		client := testutil.RequireResult(clientv3.New(config))(t)
		t.Cleanup(func() { client.Close() })
		clients = append(clients, testutil.RequireResult(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds)))(t))
	}
	testutil.RequireResult(clients[0].Client().Put(t.Context(), "config", strings.Repeat("v", 200)))(t)
	shapeLink(t, address, linkBytesPerSecond)
	t.Logf("%.0f of %d calls/s succeed", offerCalls(t.Context(), callRate, 30*time.Second, clients.sendSmallCall), callRate)
	clients.requireLiveSessions(t)
}

func TestKnownIssueRackProxyUnderSmallQuotaLosesGoodput(t *testing.T) {
	testutil.ExpectFailure(t)
	skipWithoutRoot(t)
	const clientCount, ttlSeconds, quotaCores, overloadFactor = 300, 10, 0.025, 3
	quotaScale := measureQuotaScale(t, 1)
	c := cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=2"}})
	rackProxy := c.StartProxy()
	clients := startDirectClients(t, c, clientCount, ttlSeconds, rackProxy.ClientAddress)
	rackProxy.LimitCPU(quotaCores * quotaScale)
	capacity := measureCapacity(t.Context(), clientCount, clients.sendSmallCall)
	if successRate := offerCalls(t.Context(), overloadFactor*capacity, 20*time.Second, clients.sendSmallCall); successRate < 0.8*capacity {
		t.Errorf("%.0f calls/s succeed in the burst, expected at least 80%% of the capacity of %.0f", successRate, capacity)
	}
}
