package differential

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/test/cluster"
)

// startEtcd starts a one-member etcd on a random loopback address and connects to it.
func startEtcd(t *testing.T) *grpc.ClientConn {
	return dialServer(t, cluster.StartEtcd(t))
}

// dialServer returns a plain connection, without the retries and error conversion of etcd's client.
func dialServer(t *testing.T, address string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: cluster.Timeout,
	}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}
