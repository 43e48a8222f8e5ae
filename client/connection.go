package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/transport/certs"
	"quorate/internal/transport/netaddr"
)

const (
	minRetryDelay = 10 * time.Millisecond
	// maxRetryDelay is below any useful TTL.
	maxRetryDelay      = 500 * time.Millisecond
	restoreDelayJitter = time.Second
)

// connection sends all requests on one link at a time. It holds the auth token itself,
// because etcd's client would log in for each stream, and would spread requests over frozen endpoints.
type connection struct {
	// ctx ends when the client is closed.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	selector *selector
	login    *etcdserverpb.AuthenticateRequest
}

// sendFunc makes one attempt of a request.
type sendFunc func(ctx context.Context, l *link) error

func newConnection(config Config) (*connection, error) {
	addresses, isHTTPS, err := netaddr.ParseEndpoints(strings.Join(config.Endpoints, ","))
	if err != nil {
		return nil, err
	}
	buildCredentials := insecure.NewCredentials
	switch files := (certs.Files{Certificate: config.CertFile, Key: config.KeyFile, TrustedCA: config.CAFile}); {
	case files.IsEnabled() && config.TLS != nil:
		return nil, errors.New("both TLS and one of CAFile, CertFile and KeyFile are set, expected one form")
	case files.IsEnabled():
		loadConfig, err := certs.NewClientLoader(files)
		if err != nil {
			return nil, err
		}
		buildCredentials = func() credentials.TransportCredentials {
			// After an error, tlsConfig is the last valid one.
			tlsConfig, _ := loadConfig()
			return credentials.NewTLS(tlsConfig)
		}
	case config.TLS != nil || isHTTPS:
		buildCredentials = func() credentials.TransportCredentials { return credentials.NewTLS(cmp.Or(config.TLS, &tls.Config{})) }
	}
	c := &connection{login: &etcdserverpb.AuthenticateRequest{Name: config.Username, Password: config.Password}}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.selector = startSelector(c.ctx, addresses, buildCredentials)
	return c, nil
}

// Invoke implements grpc.ClientConnInterface.
func (c *connection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	canRepeat := isRepeatable(request)
	if !canRepeat && isNumberable(request) {
		return c.sendNumberedWrite(ctx, method, request, response)
	}
	isRestarted := false
	return c.sendRequest(ctx, canRepeat, func(ctx context.Context, l *link) error {
		if isRestarted {
			l.restartedCallCount.Add(1)
			defer l.restartedCallCount.Add(-1)
		} else if canRepeat {
			// Unlike a write, a read need not wait for the link that the client has left.
			var cancel context.CancelCauseFunc
			ctx, cancel = joinContexts(ctx, l.ctx)
			defer cancel(nil)
		}
		err := l.Invoke(ctx, method, request, response)
		isRestarted = status.Code(err) == codes.Canceled
		return err
	})
}

// NewStream implements grpc.ClientConnInterface. A stream stays on the link on which it opens.
func (c *connection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	if method == etcdserverpb.KV_RangeStream_FullMethodName {
		return &rangeStream{connection: c, ctx: ctx, description: description}, nil
	}
	err = c.sendRequest(ctx, true, func(attemptCtx context.Context, l *link) error {
		callMetadata, _ := metadata.FromOutgoingContext(attemptCtx)
		stream, err = l.NewStream(metadata.NewOutgoingContext(ctx, callMetadata), description, method)
		return err
	})
	return stream, err
}

// waitForCluster waits for a link, and returns its cluster.
func (c *connection) waitForCluster(ctx context.Context) (current *cluster, err error) {
	err = c.retryAttempts(ctx, true, func(_ context.Context, l *link) error {
		current = l.cluster
		return nil
	})
	return current, err
}

// sendRequest is retryAttempts for a request that is answered promptly, so that a delay is a reason to look for another link.
func (c *connection) sendRequest(ctx context.Context, isRepeatable bool, send sendFunc) error {
	return c.retryAttempts(ctx, isRepeatable, func(ctx context.Context, l *link) error {
		defer c.selector.searchWhileWaiting(ctx)()
		return send(ctx, l)
	})
}

// retryAttempts calls send again after a transient error. Unless isRepeatable, it returns
// ErrOutcomeUnknown after the first attempt that may have been executed.
func (c *connection) retryAttempts(ctx context.Context, isRepeatable bool, send sendFunc) error {
	ctx, cancel := joinContexts(ctx, c.ctx)
	defer cancel(nil)
	boundCluster := c.getBoundCluster(ctx)
	var lastErr error
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		l := c.selector.current.Load()
		if boundCluster != nil && l.cluster != boundCluster {
			return ErrClusterChanged
		}
		if err := l.cluster.checkRollback(); err != nil {
			// The search may find a cluster that was restored since.
			l.isBroken.Store(true)
			c.selector.requestSearch()
			return err
		}
		err := c.sendAttempt(ctx, l, send)
		restoreDelay := time.Duration(coordinationpb.GetFailure(err).GetRetryDelayMilliseconds()) * time.Millisecond
		// A server can notice the deadline before ctx does.
		isInterrupted := err != nil && (ctx.Err() != nil || status.Code(err) == codes.DeadlineExceeded)
		if !isInterrupted && restoreDelay == 0 && (l.isBroken.Load() || status.Code(err) == codes.Unavailable) {
			c.selector.budget.recordOutage()
			c.selector.requestSearch()
		} else if err == nil {
			c.selector.budget.recordSuccess()
		}
		switch isUnknown := !isRepeatable && err != nil && outcome.Classify(err) != outcome.NotExecuted; {
		case isUnknown && isInterrupted:
			return newOutcomeError(cmp.Or(ctx.Err(), context.DeadlineExceeded), context.Cause(ctx))
		case isUnknown && status.Code(err) == codes.Canceled:
			// etcd's KV replaces an error that wraps this status by that of a context that ends meanwhile.
			return newOutcomeError(context.Canceled, err)
		case isUnknown:
			return newOutcomeError(err, nil)
		case isInterrupted:
		case !isTransient(err):
			return err
		default:
			lastErr = err
		}
		select {
		case <-ctx.Done():
		case <-l.ctx.Done():
		case <-time.After(chooseRetryDelay(delay, restoreDelay)):
		}
	}
	if coordinationpb.GetFailure(lastErr) != nil {
		return fmt.Errorf("%w (last attempt: %w)", context.Cause(ctx), lastErr)
	}
	if lastErr != nil {
		return fmt.Errorf("%w (last attempt: %s)", context.Cause(ctx), rpctypes.ErrorDesc(lastErr))
	}
	return context.Cause(ctx)
}

// chooseRetryDelay spreads the retries of all clients, which would otherwise arrive together after a restore delay.
func chooseRetryDelay(backoff, restoreDelay time.Duration) time.Duration {
	if restoreDelay > 0 {
		return restoreDelay + rand.N(restoreDelayJitter)
	}
	return backoff/2 + rand.N(backoff/2)
}

// sendAttempt calls send with the auth token.
func (c *connection) sendAttempt(ctx context.Context, l *link, send sendFunc) error {
	if l.isBroken.Load() {
		return newRefusalError(rpctypes.ErrorDesc(*c.selector.lastErr.Load()))
	}
	if err := l.requireIdentity(ctx); err != nil {
		return err
	}
	if clusterID := l.cluster.id.Load(); clusterID != 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, outcome.ClusterIDMetadataKey, strconv.FormatUint(clusterID, 16))
	}
	token, err := c.fetchToken(ctx, l)
	if outcome.IsOtherCluster(err) {
		l.isBroken.Store(true)
	}
	if !isDefinite(err) {
		return newRefusalError(rpctypes.ErrorDesc(err))
	} else if err != nil {
		return err
	}
	if *token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
	}
	switch err = send(ctx, l); {
	case outcome.IsOtherCluster(err):
		l.isBroken.Store(true)
	case c.login.Name != "" && hasStatus(err, outcome.TokenErrors...):
		l.cluster.token.CompareAndSwap(token, nil)
		return newRefusalError(rpctypes.ErrorDesc(err))
	case c.login.Name != "" && *token == "" && hasStatus(err, rpctypes.ErrGRPCPermissionDenied):
		// Auth has been enabled, and the server took the user from the client's certificate.
		l.cluster.token.CompareAndSwap(token, nil)
		if token, loginErr := c.fetchToken(ctx, l); loginErr != nil || *token != "" {
			return newRefusalError(rpctypes.ErrorDesc(err))
		}
	case status.Code(err) == codes.Canceled && l.ctx.Err() != nil:
		return errLinkLeft
	}
	return err
}

func (c *connection) fetchToken(ctx context.Context, l *link) (*string, error) {
	if c.login.Name == "" {
		return new(string), nil
	}
	if token := l.cluster.token.Load(); token != nil {
		return token, nil
	}
	if err := l.loginSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.loginSlot.Release(1)
	if token := l.cluster.token.Load(); token != nil {
		return token, nil
	}
	defer c.selector.searchWhileWaiting(ctx)()
	response, err := etcdserverpb.NewAuthClient(l).Authenticate(ctx, c.login)
	if err != nil && !hasStatus(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return nil, err
	}
	token := response.GetToken()
	l.cluster.token.Store(&token)
	return &token, nil
}

// isLoginSkipped takes the context of an attempt, and reports whether it lacks a token although a user is configured.
func (c *connection) isLoginSkipped(ctx context.Context) bool {
	if c.login.Name == "" {
		return false
	}
	callMetadata, _ := metadata.FromOutgoingContext(ctx)
	return len(callMetadata.Get(rpctypes.TokenFieldNameGRPC)) == 0
}
