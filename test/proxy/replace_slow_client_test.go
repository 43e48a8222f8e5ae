package proxy

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// slowReadConnection delays the result of each Read by 600 ms.
type slowReadConnection struct{ net.Conn }

func (c slowReadConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(600 * time.Millisecond)
	return c.Conn.Read(buffer)
}

func TestReplacementWaitsForWriteOfSlowClient(t *testing.T) {
	ctx, c := newContext(t), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	directory := testutil.RequireResult(os.MkdirTemp("", "socket"))(t)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	proxy := c.StartProxy()
	proxy.Kill()
	proxy.ClientAddress = "unix:" + directory + "/s"
	proxy.Arguments = append(proxy.Arguments, "--listen", proxy.ClientAddress)
	proxy.Start()
	testutil.RequireResult(proxy.NewClient().Get(ctx, "key"))(t)
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "unix", directory+"/s")
		return slowReadConnection{connection}, err
	}
	connection := testutil.RequireResult(grpc.NewClient(proxy.ClientAddress, grpc.WithContextDialer(dialSocket), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer connection.Close()
	client, request := pb.NewKVClient(connection), &pb.PutRequest{Key: []byte("key")}
	// The first Put is the control without --replace.
	testutil.RequireResult(client.Put(ctx, request))(t)
	result := make(chan error, 1)
	go func() {
		_, err := client.Put(ctx, request)
		result <- err
	}()
	time.Sleep(50 * time.Millisecond)
	successor := cluster.NewProcess(t, "successor", append(proxy.Arguments, "--replace")...)
	successor.Environment = proxy.Environment
	successor.Start()
	if err := <-result; err != nil {
		t.Errorf("the Put during --replace returned %v, expected success", err)
	}
}
