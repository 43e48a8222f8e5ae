package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// startObservedRelay forwards connections to target. It drops the responses for which isForwarded returns false.
func startObservedRelay(t *testing.T, target string, isForwarded func(connectionIndex, byteCount int) bool) (address string) {
	return startRelay(t, target, func(index int, client, server net.Conn) {
		go func() { _, _ = io.Copy(server, client) }()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if !isForwarded(index, len(data)) {
				return len(data), nil
			}
			return client.Write(data)
		}), server)
	})
}

// startRelay connects each client to target, and closes both connections when copyData returns.
func startRelay(t *testing.T, target string, copyData func(connectionIndex int, client, server net.Conn)) (address string) {
	listener := testutil.RequireResult(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	forward := func(index int, client net.Conn) {
		defer client.Close()
		server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		copyData(index, client, server)
	}
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forward(index, client)
		}
	}()
	return listener.Addr().String()
}

func TestIdleWatchOutlastsCompactionDuringFailover(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	rack, direct := c.StartProxy(), c.NewClient()
	idle := c.StartProxyTo([]string{rack.ClientAddress}).NewClient().Watch(ctx, "idle", clientv3.WithCreatedNotify())
	<-idle
	var revision int64
	for range 10 {
		revision = testutil.RequireResult(direct.Put(ctx, "other", ""))(t).Header.Revision
	}
	time.Sleep(3 * time.Second)
	rack.Kill()
	testutil.RequireResult(direct.Compact(ctx, revision))(t)
	rack.Start()
	testutil.RequireResult(direct.Put(ctx, "idle", ""))(t)
	response := <-idle
	testutil.RequireNoError(t, response.Err())
}

func TestSmallProxyFetchesLargeEventOnce(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	var receivedBytes atomic.Int64
	address := startObservedRelay(t, c.StartProxy().ClientAddress, func(_, byteCount int) bool { return receivedBytes.Add(int64(byteCount)) > 0 })
	host := c.StartProxyTo([]string{address}, "--compression", "none")
	host.Kill()
	host.Environment = append(host.Environment, "GOMEMLIMIT=200MiB")
	host.Start()
	host.WaitUntilReady()
	events := host.NewClient().Watch(ctx, "key", clientv3.WithCreatedNotify())
	<-events
	testutil.RequireResult(c.NewClient().Put(ctx, "key", strings.Repeat("x", valueBytes)))(t)
	if <-events; receivedBytes.Load() >= 2*valueBytes {
		t.Errorf("the proxy has received %d bytes, expected one copy of %d", receivedBytes.Load(), valueBytes)
	}
}

func TestProxyLeavesSilentDataConnection(t *testing.T) { checkPutOnSilentConnection(t, 0) }

func TestProxyLeavesSilentConnectionAfterLargeWrite(t *testing.T) {
	checkPutOnSilentConnection(t, 1<<20)
}

// The relay acknowledges the whole put at once, and forwards it for 5 s.
func TestProxyKeepsConnectionThatForwardsLargeWriteSlowly(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	const bytesPerSecond = 200 << 10
	address := startRelay(t, c.StartProxy().ClientAddress, func(_ int, client, server net.Conn) {
		chunks := make(chan []byte, 1<<12)
		go func() {
			defer close(chunks)
			_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
				chunks <- bytes.Clone(data)
				return len(data), nil
			}), client)
		}()
		go func() { _, _ = io.Copy(client, server) }()
		for chunk := range chunks {
			time.Sleep(time.Duration(len(chunk)) * time.Second / bytesPerSecond)
			_, _ = server.Write(chunk) // The proxy notices a closed connection.
		}
	})
	host := c.StartProxyTo([]string{address})
	testutil.RequireResult(host.NewClient().Put(newContext(t), "key", strings.Repeat("x", 1<<20)))(t)
	if strings.Contains(host.ReadLog(), "is silent") {
		t.Error("the proxy took the connection for silent")
	}
}

func checkPutOnSilentConnection(t *testing.T, valueBytes int) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	var addresses []string
	var areSilent [2]atomic.Bool
	for index := range areSilent {
		// The first connection carries the probes.
		addresses = append(addresses, startObservedRelay(t, c.StartProxy().ClientAddress, func(connectionIndex, _ int) bool { return connectionIndex != 1 || !areSilent[index].Load() }))
	}
	host := c.StartProxyTo(addresses, "--rebalance-interval", "1h")
	client := host.NewClient()
	testutil.RequireResult(client.Put(ctx, "key", ""))(t)
	time.Sleep(time.Second)
	for index, address := range addresses {
		areSilent[index].Store(getUpstreamAddress(host) == address)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	testutil.RequireResult(client.Put(ctx, "key", strings.Repeat("x", valueBytes)))(t)
}

// In turn, the 18 connections would take longer than the 5 s after which calls fail.
func TestProxyOpensUpstreamConnectionsConcurrently(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	var pendingCount atomic.Int64
	var isConcurrent atomic.Bool
	address := startRelay(t, c.StartProxy().ClientAddress, func(_ int, client, server net.Conn) {
		if pendingCount.Add(1) > 2 {
			isConcurrent.Store(true)
		}
		time.Sleep(400 * time.Millisecond)
		pendingCount.Add(-1)
		go func() { _, _ = io.Copy(server, client) }()
		_, _ = io.Copy(client, server)
	})
	if c.StartProxyTo([]string{address}, "--cores", "8"); !isConcurrent.Load() {
		t.Error("the proxy opened at most 2 connections at a time, expected more")
	}
}

// A response would otherwise wait behind all events that the connection has accepted.
func TestEventsShareNoConnectionWithResponses(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	var eventCount, responseCount, sharedCount atomic.Int64
	address := startRelay(t, c.StartProxy().ClientAddress, func(_ int, client, server net.Conn) {
		go func() { _, _ = io.Copy(server, client) }()
		var hasEvent, hasResponse bool
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if bytes.Contains(data, []byte("watched value")) {
				hasEvent = true
				eventCount.Add(1)
			}
			if bytes.Contains(data, []byte("previous value")) {
				hasResponse = true
				responseCount.Add(1)
			}
			if hasEvent && hasResponse {
				sharedCount.Add(1)
			}
			return client.Write(data)
		}), server)
	})
	client := c.StartProxyTo([]string{address}, "--compression", "none").NewClient()
	testutil.RequireResult(client.Put(ctx, "key", "previous value"))(t)
	events := client.Watch(ctx, "key", clientv3.WithCreatedNotify())
	<-events
	testutil.RequireResult(client.Get(ctx, "key"))(t)
	testutil.RequireResult(client.Put(ctx, "key", "watched value", clientv3.WithPrevKV()))(t)
	<-events
	if eventCount.Load() == 0 || responseCount.Load() == 0 || sharedCount.Load() != 0 {
		t.Errorf("the relay saw %d events and %d responses, and both on one connection %d times; expected both, but on different connections",
			eventCount.Load(), responseCount.Load(), sharedCount.Load())
	}
}
