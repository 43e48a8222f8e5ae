package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/netaddr"
)

const (
	minRetryDelay = 10 * time.Millisecond
	// maxRetryDelay is below any useful TTL.
	maxRetryDelay  = 500 * time.Millisecond
	connectTimeout = 5 * time.Second
	// pingInterval is the shortest that grpc-go allows.
	pingInterval = 10 * time.Second
	// notProposedText is the message of an Unavailable error after which etcd's clients repeat a write.
	notProposedText = "there is no connection available"
)

// connection sends all requests to one endpoint at a time. It holds the auth token itself,
// because etcd's client would log in for each stream, and would spread requests over frozen endpoints.
type connection struct {
	// ctx ends when the client is closed.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	endpoints []*grpc.ClientConn
	route     atomic.Pointer[route]

	login *etcdserverpb.AuthenticateRequest
	// token is nil before a login, and empty while auth is disabled.
	token     atomic.Pointer[string]
	loginSlot *semaphore.Weighted
}

// sendFunc makes one attempt of a request.
type sendFunc func(ctx context.Context, endpoint *grpc.ClientConn) error

func newConnection(config Config) (*connection, error) {
	addresses, isHTTPS, err := netaddr.ParseEndpoints(strings.Join(config.Endpoints, ","))
	if err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	} else if isHTTPS {
		security = credentials.NewTLS(&tls.Config{})
	}
	c := &connection{login: &etcdserverpb.AuthenticateRequest{Name: config.Username, Password: config.Password}, loginSlot: semaphore.NewWeighted(1)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	reconnection := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: connectTimeout}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay = minRetryDelay, maxRetryDelay
	for _, index := range rand.Perm(len(addresses)) {
		target := addresses[index]
		if !strings.HasPrefix(target, "unix:") {
			target = "passthrough:///" + target
		}
		endpoint, err := grpc.NewClient(target, grpc.WithTransportCredentials(security), grpc.WithConnectParams(reconnection),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: connectTimeout}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		if err != nil {
			c.closeEndpoints()
			return nil, fmt.Errorf("endpoint %q: %w", addresses[index], err)
		}
		c.endpoints = append(c.endpoints, endpoint)
	}
	c.route.Store(c.newRoute(0))
	return c, nil
}

func (c *connection) closeEndpoints() {
	c.cancel(ErrClosed)
	for _, endpoint := range c.endpoints {
		endpoint.Close()
	}
}

// Invoke implements grpc.ClientConnInterface for the KV service.
func (c *connection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	isAmbiguous, err := c.sendRequest(ctx, isReadOnly(request), func(ctx context.Context, endpoint *grpc.ClientConn) error {
		var server peer.Peer
		err := endpoint.Invoke(ctx, method, request, response, grpc.Peer(&server))
		if err != nil && server.Addr == nil && (isTransient(err) || ctx.Err() != nil) {
			return status.Errorf(codes.Unavailable, "%s: %s", notProposedText, rpctypes.ErrorDesc(err))
		}
		return err
	})
	if isAmbiguous && !isReadOnly(request) {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// NewStream implements grpc.ClientConnInterface. A stream stays on the endpoint on which it opens.
func (c *connection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	_, err = c.sendRequest(ctx, true, func(attemptCtx context.Context, endpoint *grpc.ClientConn) error {
		callMetadata, _ := metadata.FromOutgoingContext(attemptCtx)
		stream, err = endpoint.NewStream(metadata.NewOutgoingContext(ctx, callMetadata), description, method)
		return err
	})
	return stream, err
}

// sendRequest calls send until it has a final result. Unless isRepeatable, it stops after an attempt that may
// have been applied. isAmbiguous reports whether there was such an attempt, which may also take effect later.
func (c *connection) sendRequest(ctx context.Context, isRepeatable bool, send sendFunc) (isAmbiguous bool, err error) {
	err = c.retryAttempts(ctx, func(r *route) (isFinal bool, err error) {
		defer c.probeWhileWaiting(r)()
		err = c.sendOnRoute(ctx, r, func(ctx context.Context, endpoint *grpc.ClientConn) error {
			err := send(ctx, endpoint)
			isAmbiguous = isAmbiguous || mayBeApplied(err)
			return err
		})
		return isAmbiguous && !isRepeatable, err
	})
	return isAmbiguous, err
}

// retryAttempts calls attempt again after a transient error or a refused token.
func (c *connection) retryAttempts(ctx context.Context, attempt func(*route) (isFinal bool, err error)) error {
	ctx, cancel := joinContexts(ctx, c.ctx)
	defer cancel(nil)
	var lastErr error
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		r := c.route.Load()
		isFinal, err := attempt(r)
		// A server can notice the deadline before ctx does.
		isInterrupted := err != nil && (ctx.Err() != nil || status.Code(err) == codes.DeadlineExceeded)
		if status.Code(err) == codes.Unavailable && !isInterrupted {
			c.startProbe(r)
		}
		switch {
		case isInterrupted && isFinal:
			return cmp.Or(context.Cause(ctx), context.DeadlineExceeded)
		case isInterrupted:
		case isFinal || !isTransient(err) && !c.needsLogin(err):
			return err
		default:
			lastErr = err
		}
		sleepUnlessDone(ctx, delay/2+rand.N(delay/2))
	}
	if lastErr != nil {
		return fmt.Errorf("%w (last attempt: %s)", context.Cause(ctx), rpctypes.ErrorDesc(lastErr))
	}
	return context.Cause(ctx)
}

// sendOnRoute adds the auth token, and cancels send if the client leaves r.
func (c *connection) sendOnRoute(ctx context.Context, r *route, send sendFunc) error {
	ctx, cancel := joinContexts(ctx, r.ctx)
	defer cancel(nil)
	token, err := c.fetchToken(ctx, c.endpoints[r.index])
	if err == nil {
		if *token != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
		}
		err = send(ctx, c.endpoints[r.index])
	}
	if c.needsLogin(err) {
		c.token.CompareAndSwap(token, nil)
	}
	if status.Code(err) == codes.Canceled && r.ctx.Err() != nil {
		return status.Error(codes.Unavailable, "the endpoint stopped answering")
	}
	return err
}

func (c *connection) fetchToken(ctx context.Context, endpoint *grpc.ClientConn) (*string, error) {
	if c.login.Name == "" {
		return new(string), nil
	}
	if err := c.loginSlot.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer c.loginSlot.Release(1)
	if token := c.token.Load(); token != nil {
		return token, nil
	}
	response, err := etcdserverpb.NewAuthClient(endpoint).Authenticate(ctx, c.login)
	if err != nil && !hasText(err, rpctypes.ErrAuthNotEnabled) {
		return nil, err
	}
	token := response.GetToken()
	c.token.Store(&token)
	return &token, nil
}

func (c *connection) needsLogin(err error) bool {
	return c.login.Name != "" && (hasText(err, rpctypes.ErrInvalidAuthToken) || hasText(err, rpctypes.ErrUserEmpty) || hasText(err, rpctypes.ErrAuthOldRevision))
}

// hasText matches by text, because a watch reports an error as a reason, and a refusal may name its limit.
func hasText(err, etcdErr error) bool {
	return err != nil && strings.Contains(err.Error(), etcdErr.Error())
}

func isTransient(err error) bool {
	return status.Code(err) == codes.Unavailable || hasText(err, rpctypes.ErrTooManyRequests)
}

func mayBeApplied(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded, codes.Unknown, codes.Internal:
		return !strings.HasPrefix(rpctypes.ErrorDesc(err), notProposedText)
	default:
		return false
	}
}

func isReadOnly(request any) bool {
	txn, isTxn := request.(*etcdserverpb.TxnRequest)
	if !isTxn {
		_, isRange := request.(*etcdserverpb.RangeRequest)
		return isRange
	}
	for _, branch := range [][]*etcdserverpb.RequestOp{txn.Success, txn.Failure} {
		for _, operation := range branch {
			if operation.GetRequestRange() == nil {
				return false
			}
		}
	}
	return true
}
