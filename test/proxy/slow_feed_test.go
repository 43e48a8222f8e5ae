package proxy

import (
	"io"
	"net"
	"strings"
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
	listener := testutil.RequireResult(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	forward := func(index int, client net.Conn) {
		defer client.Close()
		server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(server, client) }()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if !isForwarded(index, len(data)) {
				return len(data), nil
			}
			return client.Write(data)
		}), server)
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

func restartWithLeastMemory(proxy *cluster.Endpoint) {
	proxy.Kill()
	proxy.Environment = append(proxy.Environment, "GOMEMLIMIT=200MiB")
	proxy.Start()
	proxy.WaitUntilReady()
}

func TestSmallRackProxyDeliversLargeEventOnNarrowLink(t *testing.T) {
	t.Parallel()
	const valueBytes, bytesPerSecond = 1400 << 10, 300 << 10
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	rack := c.StartProxy()
	restartWithLeastMemory(rack)
	address := startObservedRelay(t, rack.ClientAddress, func(_, byteCount int) bool {
		time.Sleep(time.Second * time.Duration(byteCount) / bytesPerSecond)
		return true
	})
	events := c.StartProxyTo([]string{address}, "--compression", "none").NewClient().Watch(ctx, "key", clientv3.WithCreatedNotify())
	<-events
	testutil.RequireResult(c.NewClient().Put(ctx, "key", strings.Repeat("x", valueBytes)))(t)
	if response := <-events; len(response.Events) != 1 {
		t.Errorf("the watch has received %d events and the error %v, expected one event", len(response.Events), response.Err())
	}
}
