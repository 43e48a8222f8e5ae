package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// readLiveBytes returns the replica's heap objects and stacks after two collections, which empty its pools.
func readLiveBytes(t *testing.T, c *cluster.Cluster) (liveBytes int) {
	var profile []byte
	for range 2 {
		profile = c.Replicas[0].FetchPage("/debug/pprof/heap?gc=1&debug=1")
	}
	for _, match := range regexp.MustCompile(`# (?:HeapAlloc|Stack) = (\d+)`).FindAllSubmatch(profile, -1) {
		liveBytes += testutil.RequireResult(strconv.Atoi(string(match[1])))(t)
	}
	return liveBytes
}

func TestIdleConnectionStaysWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	const connectionCount, maxConnectionBytes = 500, 16 << 10
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: []string{"--pprof"}, Environment: []string{"GOMAXPROCS=2"}})
	connectClient := func() *clientv3.Client {
		client := c.NewClient()
		testutil.RequireResult(client.Get(t.Context(), "key"))(t)
		return client
	}
	connectClient()
	initialBytes := readLiveBytes(t, c)
	var clients []*clientv3.Client
	for range connectionCount {
		clients = append(clients, connectClient())
	}
	checkMemory := func(streamDescription string) {
		connectionBytes := (readLiveBytes(t, c) - initialBytes) / connectionCount
		if t.Logf("a connection with %s holds %d bytes", streamDescription, connectionBytes); connectionBytes <= 0 || connectionBytes > maxConnectionBytes {
			t.Errorf("expected at most %d bytes", maxConnectionBytes)
		}
	}
	checkMemory("no stream")
	leaseID := testutil.RequireResult(clients[0].Grant(t.Context(), 600))(t).ID
	for index, client := range clients {
		<-client.Watch(t.Context(), fmt.Sprint(index), clientv3.WithCreatedNotify())
		<-testutil.RequireResult(client.KeepAlive(t.Context(), leaseID))(t)
	}
	checkMemory("a watch and a keepalive stream")
}
