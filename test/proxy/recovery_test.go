package proxy

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestProxyServesAfterTrustOfDiskThatLacksItsWrite(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	replica, client := c.Replicas[0], c.StartProxy().NewClient()
	testutil.RequireResult(client.Put(ctx, "key", "kept"))(t)
	replica.Stop()
	disk := replica.CopyDisk()
	c.StartAll()
	// A lost revision would make the proxy leave the cluster. A grant has none, but takes a number of the session.
	testutil.RequireResult(client.Grant(ctx, 600))(t)
	replica.Kill()
	replica.RemoveWitness()
	replica.RestoreDisk(disk)
	testutil.RequireResult(cluster.RunQuorate("recover", "trust-disk", "--data-dir", replica.DataDirectory))(t)
	c.StartAll()
	cluster.WaitUntil(t, "a put through the proxy succeeds", func() error {
		putCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, err := client.Put(putCtx, "key", "new")
		return err
	})
	testutil.RequireResult(client.Get(ctx, "key"))(t)
}

func TestProxyThatStartsDuringDrainOfPredecessorCanBeReplaced(t *testing.T) {
	t.Parallel()
	c, socketPath := cluster.Start(t, cluster.Options{ReplicaCount: 1}), filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	first := replaceProxy(t, cluster.NewProcess(t, "host", "proxy", "--listen", "unix:"+socketPath, "--endpoints", c.GetEndpoints()[0]))
	dialProxy := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}
	// An open JSON watch keeps a proxy draining.
	request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, "http://localhost/v3/watch", strings.NewReader(`{"create_request":{"key":"YQ=="}}`)))(t)
	response, err := (&http.Transport{DialContext: dialProxy}).RoundTrip(request)
	testutil.RequireNoError(t, err)
	first.SendSignal(syscall.SIGTERM)
	testutil.WaitUntil(t, "the first proxy has closed its listener", func() bool {
		conn, err := dialProxy(t.Context(), "", "")
		return err != nil || conn.Close() != nil
	})
	second := replaceProxy(t, first)
	response.Body.Close()
	first.WaitForExit()
	replaceProxy(t, second)
}
