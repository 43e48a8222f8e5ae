package overload

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// limitResponseLink limits what address sends. Its queue counts packets, so a full one drops acknowledgments too.
func limitResponseLink(t *testing.T, address string, bytesPerSecond, queuePacketCount int) {
	host, port, _ := net.SplitHostPort(address)
	commands := []string{
		"ip link set lo mtu 9000 gso_max_size 9000",
		"tc qdisc add dev lo root handle 1: htb",
		fmt.Sprintf("tc class add dev lo parent 1: classid 1:1 htb rate %dbps burst 128k quantum 60000", bytesPerSecond),
		fmt.Sprintf("tc qdisc add dev lo parent 1:1 pfifo limit %d", queuePacketCount),
		fmt.Sprintf("tc filter add dev lo parent 1: protocol ip u32 match ip src %s match ip sport %s 0xffff flowid 1:1", host, port),
	}
	if output, err := exec.Command("sh", "-c", strings.Join(commands, " && ")).CombinedOutput(); err != nil {
		t.Fatalf("limit the link, which needs htb and u32 in the kernel: %v: %s", err, output)
	}
}

// The events of all hosts exceed the link from their only rack proxy. See journal/full-proxy-link.md.
func TestKnownIssueFullLinkBetweenProxiesFailsWrites(t *testing.T) {
	testutil.ExpectFailure(t)
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	const hostCount, linkBytesPerSecond, queuePacketCount = 20, 6_250_000, 20
	const eventBytes, eventRate, putRate, duration = 8000, 70, 200, 25 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	rackAddress := c.StartProxy().ClientAddress
	var clients []*clientv3.Client
	var hosts []*cluster.Endpoint
	for range hostCount {
		host := c.StartProxyTo([]string{rackAddress})
		client := testutil.RequireResult(clientv3.New(c.BuildClientConfig(host.ClientAddress)))(t)
		t.Cleanup(func() { client.Close() })
		responses := client.Watch(t.Context(), "events", clientv3.WithCreatedNotify())
		<-responses
		go func() {
			for range responses {
			}
		}()
		clients = append(clients, client)
		hosts = append(hosts, host)
	}
	limitResponseLink(t, rackAddress, linkBytesPerSecond, queuePacketCount)
	writer := c.NewClient()
	var calls sync.WaitGroup
	calls.Go(func() {
		offerCalls(t.Context(), eventRate, duration, func(ctx context.Context, _ int) error {
			// The feed compresses its events.
			value := make([]byte, eventBytes)
			_, _ = rand.Read(value)
			_, err := writer.Put(ctx, "events", string(value))
			return err
		})
	})
	var failureCount atomic.Int64
	ticker := time.NewTicker(time.Second / putRate)
	defer ticker.Stop()
	const putCount = putRate * int(duration/time.Second)
	for index := range putCount {
		<-ticker.C
		calls.Go(func() {
			_, err := clients[index%hostCount].Put(t.Context(), "key", "value")
			if err != nil && !driver.IsRefusal(err) && failureCount.Add(1)%500 == 1 {
				t.Logf("put %d: %v", index, err)
			}
		})
	}
	calls.Wait()
	closeCount := 0
	for _, host := range hosts {
		closeCount += strings.Count(host.ReadLog(), "connection to the upstream ended")
	}
	t.Logf("the hosts lost their upstream %d times", closeCount)
	if count := failureCount.Load(); count > 0 {
		t.Errorf("%d of %d puts failed, expected only successes and refusals", count, putCount)
	}
}
