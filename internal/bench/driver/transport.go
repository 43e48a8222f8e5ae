package driver

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/echo"
	"quorate/internal/platform/clock"
	"quorate/internal/service/watch"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// ClientKind selects the client stack.
type ClientKind string

// The client stacks.
const (
	// LeanClient is Quorate's own gRPC client.
	LeanClient ClientKind = "lean"
	// BatchClient is LeanClient with the batch protocol of a rack proxy. The hosts of a shard share its connections.
	BatchClient ClientKind = "batch"
	// StockClient is etcd's Go client, with a goroutine per call.
	StockClient ClientKind = "stock"
	// JSONClient posts to the JSON gateway over HTTP/1.1. It has no streams.
	JSONClient ClientKind = "json"
	// EchoClient writes to a bare TCP connection, and has only the method Echo.
	EchoClient ClientKind = "echo"
)

// Method identifies an RPC.
type Method int

// The RPCs that workloads use.
const (
	Range Method = iota
	Put
	Txn
	// ReadTxn is a Txn without puts and deletes.
	ReadTxn
	LeaseGrant
	LeaseRevoke
	LeaseKeepAlive
	Watch
	Lock
	Unlock
	Acquire
	AcquireAny
	Release
	ListContenders
	Submit
	Claim
	Complete
	Arrive
	Add
	// LowLatencyWatch is a Watch whose events a replica does not batch. The stock client sends it as a Watch.
	LowLatencyWatch
	// Echo is not an RPC: the server returns the bytes that it receives.
	Echo
	methodCount
)

var methodPaths = [methodCount]string{
	Range:           etcdserverpb.KV_Range_FullMethodName,
	Put:             etcdserverpb.KV_Put_FullMethodName,
	Txn:             etcdserverpb.KV_Txn_FullMethodName,
	ReadTxn:         etcdserverpb.KV_Txn_FullMethodName,
	LeaseGrant:      etcdserverpb.Lease_LeaseGrant_FullMethodName,
	LeaseRevoke:     etcdserverpb.Lease_LeaseRevoke_FullMethodName,
	LeaseKeepAlive:  etcdserverpb.Lease_LeaseKeepAlive_FullMethodName,
	Watch:           etcdserverpb.Watch_Watch_FullMethodName,
	Lock:            "/v3lockpb.Lock/Lock",
	Echo:            "/echo",
	Unlock:          "/v3lockpb.Lock/Unlock",
	Acquire:         coordinationpb.Coordination_Acquire_FullMethodName,
	Release:         coordinationpb.Coordination_Release_FullMethodName,
	ListContenders:  coordinationpb.Coordination_ListContenders_FullMethodName,
	AcquireAny:      coordinationpb.Coordination_AcquireAny_FullMethodName,
	Submit:          coordinationpb.Coordination_Submit_FullMethodName,
	Claim:           coordinationpb.Coordination_Claim_FullMethodName,
	Complete:        coordinationpb.Coordination_Complete_FullMethodName,
	Arrive:          coordinationpb.Coordination_Arrive_FullMethodName,
	Add:             coordinationpb.Coordination_Add_FullMethodName,
	LowLatencyWatch: etcdserverpb.Watch_Watch_FullMethodName,
}

// transport is one connection of any client stack. No method blocks or runs a callback synchronously, except close.
type transport interface {
	sendCall(flushQueue *rpc.FlushQueue, call *Call)
	openStream(flushQueue *rpc.FlushQueue, method Method, receiver rpc.Receiver) rpc.ClientStream
	// getDone returns a channel that is closed when the connection has failed, or nil if the stack reconnects by itself.
	getDone() <-chan struct{}
	closeConnection()
}

const (
	dialTimeout          = 3 * time.Second
	maxConcurrentDials   = 256
	tokenRefreshInterval = time.Minute
)

// dialer creates the transports of one host, or of all if they share an identity.
type dialer struct {
	options   *Options
	tlsConfig *tls.Config
	endpoints *endpointSet
	// user and password are for a client that logs in by itself.
	user, password string
	// All dialers share dialPermits and batchPool, and those without a token of their own share credentials.
	dialPermits chan struct{}
	batchPool   *batchPool
	credentials *atomic.Pointer[credentials]
}

type credentials struct {
	// caller.Token is empty without authentication.
	caller  batchrpc.Caller
	methods [methodCount]*rpc.Method
}

func (r *Run) createDialers() {
	r.dialer = &dialer{
		options: &r.Options, tlsConfig: r.Options.TLSConfig, endpoints: r.endpoints,
		user: r.Options.User, password: r.Options.Password,
		dialPermits: make(chan struct{}, maxConcurrentDials), batchPool: new(batchPool), credentials: new(atomic.Pointer[credentials]),
	}
	r.dialer.setToken("")
	for _, host := range r.Options.Hosts {
		hostDialer := *r.dialer
		hostDialer.tlsConfig = host.TLSConfig
		if host.Endpoint != "" {
			hostDialer.endpoints = newEndpointSet([]string{host.Endpoint})
		}
		if host.Token != "" {
			hostDialer.credentials = new(atomic.Pointer[credentials])
			hostDialer.setToken(host.Token)
			hostDialer.user = host.User
			hostDialer.password = host.Password
		}
		r.hostDialers = append(r.hostDialers, &hostDialer)
	}
}

// getDialer returns the dialer of hostIndex, or of the nearest host of this process.
func (r *Run) getDialer(hostIndex int) *dialer {
	if len(r.hostDialers) == 0 {
		return r.dialer
	}
	return r.hostDialers[min(max(hostIndex-r.Options.FirstHost, 0), len(r.hostDialers)-1)]
}

func (d *dialer) setToken(token string) {
	updated := &credentials{caller: batchrpc.Caller{Token: token, ClientID: uint64(rand.Uint32())}}
	var pairs []string
	if token != "" {
		pairs = []string{rpctypes.TokenFieldNameGRPC, token}
	}
	for method, path := range methodPaths {
		updated.methods[method] = rpc.NewMethod(path, pairs...)
	}
	pairs = append(pairs, watch.LowLatencyMetadataKey, "true")
	updated.methods[LowLatencyWatch] = rpc.NewMethod(methodPaths[LowLatencyWatch], pairs...)
	d.credentials.Store(updated)
}

func (d *dialer) attachToken(ctx context.Context) context.Context {
	if token := d.credentials.Load().caller.Token; token != "" {
		return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	return ctx
}

// startAuthentication gets one token for all connections, and replaces it before it can expire.
func (r *Run) startAuthentication(ctx context.Context) error {
	if r.Options.User == "" {
		return nil
	}
	if err := r.Control.fetchToken(ctx); err != nil {
		return fmt.Errorf("authenticate as %q: %w", r.Options.User, err)
	}
	r.goroutines.Go(func() {
		for clock.SleepUnlessDone(r.ctx, tokenRefreshInterval) {
			if err := r.Control.fetchToken(r.ctx); err != nil {
				r.Findings.ReportError(err)
			}
		}
	})
	return nil
}

func (d *dialer) dialTransport(ctx context.Context, address string, poller poller, streamWindowBytes int) (transport, error) {
	d.dialPermits <- struct{}{}
	defer func() { <-d.dialPermits }()
	switch d.options.Client {
	case StockClient:
		return newStockTransport(d, address)
	case JSONClient:
		return newJSONTransport(d, address), nil
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if d.options.Client == EchoClient {
		connection, err := poller.(*echo.Poller).Dial(ctx, address)
		return echoTransport{connection}, err
	}
	options := rpc.ClientOptions{TLSConfig: d.tlsConfig, Poller: poller.(*reactor.Poller), StreamWindowBytes: streamWindowBytes}
	if d.options.Client == BatchClient {
		options.PrefetchesStreams = true
		return d.batchPool.dialTransport(ctx, d, address, options)
	}
	connection, err := rpc.Dial(ctx, address, options)
	if err != nil {
		return nil, err
	}
	return &leanTransport{dialer: d, connection: connection}, nil
}

type leanTransport struct {
	dialer     *dialer
	connection *rpc.ClientConn
}

func (t *leanTransport) sendCall(flushQueue *rpc.FlushQueue, call *Call) {
	t.connection.Call(flushQueue, t.dialer.credentials.Load().methods[call.method], call.Request, call)
}

func (t *leanTransport) openStream(flushQueue *rpc.FlushQueue, method Method, receiver rpc.Receiver) rpc.ClientStream {
	return t.connection.OpenStream(flushQueue, t.dialer.credentials.Load().methods[method], receiver)
}

func (t *leanTransport) getDone() <-chan struct{} { return t.connection.Done() }
func (t *leanTransport) closeConnection()         { t.connection.Close() }
