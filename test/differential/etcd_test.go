package differential

import (
	"context"
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/test/cluster"
)

// startEtcd starts a one-member etcd on a random loopback address and connects to it.
func startEtcd(t *testing.T) *grpc.ClientConn {
	host := cluster.ReserveSubnet(t) + ".1"
	address, peerURL := fmt.Sprintf("%s:%d", host, cluster.ClientPort), fmt.Sprintf("http://%s:%d", host, cluster.PeerPort)
	command := exec.Command(cluster.BuildTool(t, "etcd"), "--data-dir", t.TempDir(), "--unsafe-no-fsync", "--bcrypt-cost", "4",
		"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	conn := dialServer(t, address)
	cluster.WaitUntil(t, "etcd is ready", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("a")})
		return err
	})
	return conn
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
