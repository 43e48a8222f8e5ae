package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startLatencyRelay forwards connections to target with roundTrip, and without a limit on the bandwidth.
func startLatencyRelay(t *testing.T, target string, roundTrip time.Duration) (address string) {
	getDelay := func() time.Duration { return roundTrip / 2 }
	return startRelay(t, target, func(_ int, client, server net.Conn) {
		go copyWithDelay(client, server, getDelay)
		copyWithDelay(server, client, getDelay)
	})
}

func copyWithDelay(destination, source net.Conn, getDelay func() time.Duration) {
	type segment struct {
		data         []byte
		deliveryTime time.Time
	}
	segments := make(chan segment, 4096)
	go func() {
		defer close(segments)
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			segments <- segment{bytes.Clone(data), time.Now().Add(getDelay())}
			return len(data), nil
		}), source)
	}()
	for next := range segments {
		time.Sleep(time.Until(next.deliveryTime))
		_, _ = destination.Write(next.data) // The other direction notices a closed connection.
	}
}

// The puts that arrive within one round trip exceed the 16 MiB that one client may have waiting for credit.
func TestFirstWritesOfDistantClientAreNotRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--data-dir", testutil.MakeMemoryDirectory(t)}})
	conn := dialWithoutRetries(t, startLatencyRelay(t, c.StartProxy().ClientAddress, 800*time.Millisecond))
	put := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 100_000)}
	var waitFunctions []func()
	for range 200 {
		waitFunctions = append(waitFunctions, startCall(t, conn, pb.KV_Put_FullMethodName, put, new(pb.PutResponse)))
		time.Sleep(2 * time.Millisecond)
	}
	for _, waitForResponse := range waitFunctions {
		waitForResponse()
	}
}

func putWithTimeout(ctx context.Context, kv pb.KVClient, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
	return err
}

func TestFirstWriteOfDistantClientNeedsUnderTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 900 * time.Millisecond
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--data-dir", testutil.MakeMemoryDirectory(t)}}), newContext(t)
	kv := pb.NewKVClient(dialWithoutRetries(t, startLatencyRelay(t, c.StartProxy().ClientAddress, roundTrip)))
	testutil.RequireResult(kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}))(t)
	testutil.RequireNoError(t, putWithTimeout(ctx, kv, 2*roundTrip))
}
