package driver

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/bench/codec"
	"quorate/internal/platform/clock"
)

// KeyPrefix starts every key that a workload writes.
const KeyPrefix = "bench/"

// ProbeKey is read to test a connection, and never written.
const ProbeKey = KeyPrefix + "probe"

const (
	attemptTimeout = 10 * time.Second
	// A loading transaction stays inside etcd's default limits of 128 operations and 1.5 MiB.
	maxLoadOperations = 128
	maxLoadBytes      = 256 << 10
	loadConcurrency   = 48
)

// Control is a blocking client for setup and final checks. It spreads calls
// over the endpoints and retries them, so its requests must be idempotent.
type Control struct {
	run    *Run
	mutex  sync.Mutex
	client *clientv3.Client
}

// Connect returns the client's connection, and ctx with the authentication token.
func (c *Control) Connect(ctx context.Context) (context.Context, *grpc.ClientConn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addresses := c.run.Options.ControlEndpoints
	if len(addresses) == 0 {
		addresses = c.run.endpoints.getResponsiveAddresses()
	}
	if c.client == nil {
		client, err := NewStockClient(addresses, c.run.Options.TLSConfig)
		if err != nil {
			return nil, nil, err
		}
		c.client = client
	} else if !slices.Equal(addresses, c.client.Endpoints()) {
		c.client.SetEndpoints(addresses...)
	}
	return c.run.dialer.attachToken(ctx), c.client.ActiveConnection(), nil
}

func (c *Control) closeConnection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client != nil {
		_ = c.client.Close()
	}
}

func (c *Control) retryCall(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	ctx, connection, err := c.Connect(ctx)
	if err != nil {
		return err
	}
	return RetryTransientErrors(ctx, func(ctx context.Context) error { return call(ctx, connection) })
}

// RetryTransientErrors repeats call for up to SetupTimeout while it fails with a transient error.
func RetryTransientErrors(ctx context.Context, call func(context.Context) error) error {
	for deadline := clock.ReadMonotonic() + SetupTimeout; ; {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := call(attemptCtx)
		cancel()
		code := status.Code(err)
		isTransient := code == codes.Unavailable || code == codes.DeadlineExceeded || IsRefusal(err)
		if !isTransient || clock.ReadMonotonic() > deadline || !clock.SleepUnlessDone(ctx, minRetryDelay) {
			return err
		}
	}
}

// CallMethod sends the encoded request and returns the encoded response.
func (c *Control) CallMethod(ctx context.Context, method Method, request []byte) (response []byte, err error) {
	err = c.retryCall(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		return connection.Invoke(ctx, methodPaths[method], &request, &response, grpc.ForceCodec(rawCodec{}))
	})
	return response, err
}

// ReadRange makes a linearizable read of keys.
func (c *Control) ReadRange(ctx context.Context, keys codec.Range) (*codec.Response, error) {
	message, err := c.CallMethod(ctx, Range, codec.AppendRange(nil, keys))
	if err != nil {
		return nil, fmt.Errorf("read %q: %w", keys.Key, err)
	}
	response := &codec.Response{}
	return response, response.DecodeRange(message)
}

func (c *Control) fetchToken(ctx context.Context) error {
	request := &etcdserverpb.AuthenticateRequest{Name: c.run.Options.User, Password: c.run.Options.Password}
	return c.retryCall(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		response, err := etcdserverpb.NewAuthClient(connection).Authenticate(ctx, request)
		if err == nil {
			c.run.dialer.setToken(response.Token)
		}
		return err
	})
}

// Dataset is the keys codec.AppendKey(Prefix, i) for i in [0, Count), with self-verifying values.
type Dataset struct {
	Prefix       string
	Count        int
	GetValueSize func(index int) int
}

// PreloadDataset makes sure that dataset exists. A marker key holds the number of keys
// loaded so far, so a later run loads only what is missing. Process 0 loads, and the others wait for it.
func (c *Control) PreloadDataset(ctx context.Context, dataset Dataset) error {
	marker := []byte(KeyPrefix + "loaded/" + dataset.Prefix)
	for {
		response, err := c.ReadRange(ctx, codec.Range{Key: marker})
		if err != nil {
			return err
		}
		loadedCount := 0
		if len(response.KeyValues) > 0 {
			if loadedCount, err = strconv.Atoi(string(response.KeyValues[0].Value)); err != nil {
				return fmt.Errorf("parse value of %q: %w", marker, err)
			}
		}
		if loadedCount >= dataset.Count {
			return nil
		}
		if c.run.Options.ProcessIndex == 0 {
			if err := c.LoadDataset(ctx, dataset, loadedCount); err != nil {
				return err
			}
			_, err := c.CallMethod(ctx, Put, codec.AppendPut(nil, marker, []byte(strconv.Itoa(dataset.Count)), 0))
			return err
		}
		clock.SleepUnlessDone(ctx, probeInterval)
	}
}

// LoadDataset writes the keys of dataset from firstIndex on, in concurrent transactions.
func (c *Control) LoadDataset(ctx context.Context, dataset Dataset, firstIndex int) error {
	startTime := clock.ReadMonotonic()
	var loadedBytes atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for first, logTime := firstIndex, startTime; first < dataset.Count && groupCtx.Err() == nil; {
		start, end, valueBytes := first, first, 0
		for end < min(first+maxLoadOperations, dataset.Count) && valueBytes < maxLoadBytes {
			valueBytes += dataset.GetValueSize(end)
			end++
		}
		first = end
		group.Go(func() error {
			const operationOverheadBytes = 64
			request := make([]byte, 0, valueBytes+(end-start)*operationOverheadBytes)
			var key, value []byte
			for index := start; index < end; index++ {
				key = codec.AppendKey(key[:0], dataset.Prefix, index)
				value = codec.AppendValue(value[:0], key, dataset.GetValueSize(index), 0)
				request = codec.AppendTxnPut(request, codec.Then, key, value, 0)
			}
			loadedBytes.Add(int64(valueBytes + (end-start)*len(key)))
			_, err := c.CallMethod(groupCtx, Txn, request)
			return err
		})
		if now := clock.ReadMonotonic(); now-logTime > 5*time.Second {
			logTime = now
			c.run.Logf("loading %s: %d of %d keys", dataset.Prefix, first, dataset.Count)
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("load %s: %w", dataset.Prefix, err)
	}
	if elapsed := clock.ReadMonotonic() - startTime; elapsed > time.Second/2 {
		c.run.Logf("loaded %s: %d keys, %d MB in %.1f s", dataset.Prefix, dataset.Count-firstIndex, loadedBytes.Load()/1e6, elapsed.Seconds())
	}
	return ctx.Err()
}
