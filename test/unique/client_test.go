package unique

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"
)

const (
	callTimeout          = 2 * time.Second
	writersPerConnection = 3
	// One in socketFaultInterval socket writes is split, and half of those end the connection.
	socketFaultInterval = 100
)

type outcome int8

const (
	acknowledged outcome = iota
	refused
	timedOut
	canceled
	failed
	outcomeCount
)

var outcomeNames = [outcomeCount]string{"acknowledged", "refused", "timed out", "canceled", "failed"}

// request is the record of one Put call.
type request struct {
	// revision is set if the outcome is acknowledged.
	revision int64
	// attemptCount is the number of streams that grpc-go opened for the call.
	attemptCount int32
	outcome      outcome
}

// writer sends one put at a time. requests is indexed by sequence number.
type writer struct {
	index    int
	requests []request
}

// workload is a population of stock clients, each with one connection at a time.
type workload struct {
	endpoints       []string
	tlsConfig       *tls.Config
	connectionCount atomic.Int64
}

// runClient moves to a random endpoint whenever runConnection returns.
func (w *workload) runClient(ctx context.Context, writers []writer) error {
	for ctx.Err() == nil {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{w.endpoints[rand.IntN(len(w.endpoints))]}, TLS: w.tlsConfig, Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(w.dialFaultySocket), grpc.WithStatsHandler(attemptCounter{})},
		})
		if err != nil {
			return err
		}
		runConnection(ctx, client, writers)
	}
	return nil
}

// runConnection closes client, with the other writers' calls in flight, after one in four failed puts.
func runConnection(ctx context.Context, client *clientv3.Client, writers []writer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	for index := range writers {
		calls.Go(func() {
			for ctx.Err() == nil {
				if writers[index].sendPut(client) != acknowledged && rand.IntN(4) == 0 {
					cancel()
				}
			}
		})
	}
	// The watch and the reads share the server's streams and buffers with the puts.
	calls.Go(func() {
		key := formatKey(writers[0].index, 0)
		for range client.Watch(ctx, key) {
			readCtx, cancelRead := context.WithTimeout(ctx, drawShortDelay())
			_, _ = client.Get(readCtx, key)
			cancelRead()
		}
	})
	<-ctx.Done()
	_ = client.Close()
	calls.Wait()
}

// drawShortDelay is log-uniform from 30 µs to 1 s, so that it ends in every phase of a call at any load.
func drawShortDelay() time.Duration {
	lowerBound := 30 * time.Microsecond << rand.IntN(15)
	return lowerBound + rand.N(lowerBound)
}

func (w *writer) sendPut(client *clientv3.Client) outcome {
	var attemptCount atomic.Int32
	timeout, draw := callTimeout, rand.IntN(16)
	if draw == 0 {
		timeout = drawShortDelay()
	}
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), attemptCounter{}, &attemptCount), timeout)
	defer cancel()
	if draw == 1 {
		defer time.AfterFunc(drawShortDelay(), cancel).Stop()
	}
	sequence := len(w.requests)
	response, err := client.Put(ctx, formatKey(w.index, sequence), string(buildValue(w.index, sequence)))
	record := request{outcome: failed, attemptCount: attemptCount.Load()}
	switch {
	case err == nil:
		record.outcome, record.revision = acknowledged, response.Header.Revision
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		record.outcome = refused
	case errors.Is(err, context.DeadlineExceeded):
		record.outcome = timedOut
	case errors.Is(err, context.Canceled):
		record.outcome = canceled
	}
	w.requests = append(w.requests, record)
	return record.outcome
}

// attemptCounter counts the retries of grpc-go and of clientv3. It is also the context key of a call's counter.
type attemptCounter struct{}

func (attemptCounter) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isHeader := event.(*stats.OutHeader); isHeader {
		if count, isPut := ctx.Value(attemptCounter{}).(*atomic.Int32); isPut {
			count.Add(1)
		}
	}
}

func (attemptCounter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (attemptCounter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (attemptCounter) HandleConn(context.Context, stats.ConnStats)                       {}

func (w *workload) dialFaultySocket(ctx context.Context, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	w.connectionCount.Add(1)
	// Half of the connections end with a reset, and the others with FIN.
	return faultySocket{connection}, connection.(*net.TCPConn).SetLinger(-rand.IntN(2))
}

// faultySocket stalls or closes at a random byte of a write, as a saturated network does.
type faultySocket struct{ net.Conn }

func (s faultySocket) Write(data []byte) (int, error) {
	if len(data) == 0 || rand.IntN(socketFaultInterval) != 0 {
		return s.Conn.Write(data)
	}
	prefixLength, err := s.Conn.Write(data[:rand.IntN(len(data))])
	if err != nil {
		return prefixLength, err
	}
	time.Sleep(drawShortDelay())
	if rand.IntN(2) == 0 {
		_ = s.Close()
	}
	suffixLength, err := s.Conn.Write(data[prefixLength:])
	return prefixLength + suffixLength, err
}
