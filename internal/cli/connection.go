package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/service/node"
	"quorate/internal/transport/certs"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/rpc"
)

const (
	// keepAliveInterval is the shortest ping interval that grpc-go allows.
	keepAliveInterval = 10 * time.Second
	keepAliveTimeout  = 3 * time.Second
	// maxReconnectDelay is below any useful TTL. grpc-go's default is two minutes.
	maxReconnectDelay = 500 * time.Millisecond
)

// connectionOptions holds the flags of every command that connects to a cluster.
type connectionOptions struct {
	endpoints string
	caFile    string
	certFile  string
	keyFile   string
	user      string
	password  string
	// userFlag and passwordFlag are the flags from which user and password come.
	userFlag, passwordFlag *pflag.Flag
	// timeout limits one request, not the command.
	timeout time.Duration
	isJSON  bool
	// lastFailure is the reason of the latest attempt that reached no working replica. etcd's
	// client retries such attempts, and in the end reports only that the deadline has passed.
	lastFailure *atomic.Pointer[string]
	// hasUnansweredWrite means that the latest write of etcd's client was sent, and got no definite answer.
	hasUnansweredWrite *atomic.Bool
}

// addConnectionFlags adds the connection flags and --json to command and its subcommands.
func addConnectionFlags(command *cobra.Command) *connectionOptions {
	options := &connectionOptions{lastFailure: new(atomic.Pointer[string]), hasUnansweredWrite: new(atomic.Bool)}
	flags := command.PersistentFlags()
	options.addTransportFlags(flags, "127.0.0.1:"+netaddr.DefaultClientPort)
	flags.StringVar(&options.user, "user", "", "user `name`, or name:password")
	flags.StringVar(&options.password, "password", "", "password of --user; prefer QUORATE_PASSWORD or the prompt")
	options.userFlag, options.passwordFlag = flags.Lookup("user"), flags.Lookup("password")
	flags.DurationVar(&options.timeout, "timeout", 5*time.Second, "timeout of each request")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return options
}

// addTransportFlags adds the flags that loadTransport reads.
func (o *connectionOptions) addTransportFlags(flags *pflag.FlagSet, defaultEndpoints string) {
	flags.StringVar(&o.endpoints, "endpoints", defaultEndpoints, "client addresses of the replicas, separated by commas or spaces")
	flags.StringVar(&o.caFile, "cacert", "", "PEM `file` of the CA that signed the replicas' certificates; enables TLS")
	flags.StringVar(&o.certFile, "cert", "", "PEM `file` of the client certificate; enables TLS")
	flags.StringVar(&o.keyFile, "key", "", "PEM `file` of the client certificate's private key")
}

// loadTransport returns the endpoints as HOST:PORT, and a loader of their TLS configuration or nil for plaintext.
func (o *connectionOptions) loadTransport() (addresses []string, loadTLSConfig func() (*tls.Config, error), err error) {
	addresses, isHTTPS, err := netaddr.ParseEndpoints(o.endpoints)
	if files := (certs.Files{Certificate: o.certFile, Key: o.keyFile, TrustedCA: o.caFile}); err == nil && (isHTTPS || files.IsEnabled()) {
		loadTLSConfig, err = certs.NewClientLoader(files)
	}
	return addresses, loadTLSConfig, err
}

// resolvePassword completes o.password from --user name:password or a terminal prompt.
// With --password on the command line, a colon is part of the name.
func (o *connectionOptions) resolvePassword() error {
	if name, password, hasPassword := strings.Cut(o.user, ":"); hasPassword && (o.password == "" || isFromEnvironment(o.passwordFlag) && !isFromEnvironment(o.userFlag)) {
		o.user, o.password, o.passwordFlag = name, password, o.userFlag
		return nil
	}
	if o.user == "" || o.password != "" {
		return nil
	}
	if !isInputTerminal() {
		return fmt.Errorf("user %q has no password: set QUORATE_PASSWORD", o.user)
	}
	password, err := promptForPassword(fmt.Sprintf("Password for %s: ", o.user))
	o.password = password
	return err
}

// prepareConnection checks --timeout and completes the password.
func (o *connectionOptions) prepareConnection() error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration such as 5s", o.timeout)
	}
	return o.resolvePassword()
}

// openLibraryClient returns a client for a command that runs for long, which the caller must close. Unlike
// etcd's, it leaves a slow server, notices another cluster, and reads the TLS files for each connection.
func (o *connectionOptions) openLibraryClient(ttl time.Duration) (*client.Client, error) {
	if err := o.prepareConnection(); err != nil {
		return nil, err
	}
	return client.New(o.buildLibraryConfig(ttl))
}

// buildLibraryConfig must follow prepareConnection.
func (o *connectionOptions) buildLibraryConfig(ttl time.Duration) client.Config {
	return client.Config{
		Endpoints: []string{o.endpoints}, CAFile: o.caFile, CertFile: o.certFile, KeyFile: o.keyFile, Username: o.user, Password: o.password, TTL: ttl,
	}
}

// runWithLibraryClient is runWithClient for the result of openLibraryClient. All requests of command go to one cluster.
func (o *connectionOptions) runWithLibraryClient(command *cobra.Command, run func(store *client.Client) error) error {
	store, err := o.openLibraryClient(0)
	if err != nil {
		return err
	}
	defer store.Close()
	command.SetContext(store.BindToCluster(command.Context()))
	return o.explainError(run(store))
}

// openClient returns a client that the caller must close. The client outlives ctx,
// so that a command can release what it holds after a signal.
func (o *connectionOptions) openClient(ctx context.Context) (*clientv3.Client, error) {
	addresses, loadTLSConfig, err := o.loadTransport()
	var tlsConfig *tls.Config
	if err == nil && loadTLSConfig != nil {
		tlsConfig, err = loadTLSConfig()
	}
	if err == nil {
		err = o.prepareConnection()
	}
	if err != nil {
		return nil, err
	}
	reconnection := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: o.timeout}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay = retryInterval, maxReconnectDelay
	return clientv3.New(clientv3.Config{
		DialOptions:          []grpc.DialOption{grpc.WithConnectParams(reconnection), grpc.WithChainUnaryInterceptor(o.recordFailure)},
		Context:              context.WithoutCancel(ctx),
		Endpoints:            addresses,
		TLS:                  tlsConfig,
		Username:             o.user,
		Password:             o.password,
		DialTimeout:          o.timeout,
		DialKeepAliveTime:    keepAliveInterval,
		DialKeepAliveTimeout: keepAliveTimeout,
		Logger:               zap.NewNop(),
	})
}

// readMethodPattern matches the full names of the unary methods that change nothing.
var readMethodPattern = regexp.MustCompile(`/(Range|Authenticate|Describe|Lease(Leases|TimeToLive)|(List|Measure)\w*|\w*(Get|List|Status))$`)

// recordFailure is a grpc.UnaryClientInterceptor that maintains lastFailure and hasUnansweredWrite.
func (o *connectionOptions) recordFailure(
	ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	// The address stays nil if no connection was chosen.
	var server peer.Peer
	err := invoke(ctx, method, request, response, conn, append(slices.Clip(options), grpc.Peer(&server))...)
	if server.Addr != nil && !readMethodPattern.MatchString(method) {
		code := status.Code(err)
		o.hasUnansweredWrite.Store(code == codes.DeadlineExceeded || code == codes.Canceled || code == codes.Unavailable)
	}
	message := status.Convert(err).Message()
	if reason, wasNotConnected := strings.CutPrefix(message, "latest balancer error: "); wasNotConnected || isUnavailable(err) {
		o.lastFailure.Store(&reason)
	} else if err == nil {
		o.lastFailure.Store(nil)
	}
	return err
}

// runWithClient calls run with an open client, and adds advice to the error that it returns.
func (o *connectionOptions) runWithClient(ctx context.Context, run func(client *clientv3.Client) error) error {
	store, err := o.openClient(ctx)
	if err != nil {
		return o.explainError(err)
	}
	defer store.Close()
	if err = run(store); err != nil && o.hasUnansweredWrite.Load() {
		err = fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	return o.explainError(err)
}

// newRequestContext returns a context for one request, limited by --timeout.
func (o *connectionOptions) newRequestContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, o.timeout)
}

// explainError adds the user's next action to the errors that have one.
func (o *connectionOptions) explainError(err error) error {
	if err == nil {
		return nil
	}
	var advice string
	switch typedErr := rpctypes.Error(err); {
	case coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_RESTORE_DELAY:
		advice = "nothing was written: try again after the delay, which `quorate status` counts down"
	case errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded:
		advice = fmt.Sprintf("no answer from %s within %v: check --endpoints and the TLS flags, and that a majority of the replicas runs", o.endpoints, o.timeout)
		if reason := o.lastFailure.Load(); reason != nil {
			advice += "\n  last attempt: " + *reason
		}
	case errors.Is(typedErr, rpctypes.ErrUserEmpty):
		advice = "authentication is enabled: pass --user, or --cert and --key"
	case errors.Is(typedErr, rpctypes.ErrAuthFailed):
		advice = "check --user and QUORATE_PASSWORD"
	case errors.Is(typedErr, rpctypes.ErrPermissionDenied):
		advice = "grant the user a role that permits this operation"
	case errors.Is(typedErr, rpctypes.ErrCompacted):
		advice = "the revision has left the history: read the current revision instead"
	case errors.Is(typedErr, rpctypes.ErrTooManyRequests):
		advice = "the cluster is overloaded and did not apply the request: retry later"
	case errors.Is(err, node.ErrUnverified):
		advice = "the replica has not joined its cluster or caught up with it: `quorate status` says what it waits for"
	case isUnavailable(err):
		advice = "the replica cannot serve: `quorate status` with all replicas in --endpoints shows whether a majority runs"
	default:
		return err
	}
	return fmt.Errorf("%w\n  %s", err, advice)
}

// isUnavailable reports whether err is gRPC's Unavailable, as a status or as clientv3's typed error.
func isUnavailable(err error) bool {
	if etcdErr, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		return etcdErr.Code() == codes.Unavailable
	}
	return status.Code(err) == codes.Unavailable
}

// callMethod connects and makes one call.
func callMethod[Request, Response any](command *cobra.Command, options *connectionOptions, method rpc.JSONMethod[Request, Response], request Request) (response Response, err error) {
	err = options.runWithClient(command.Context(), func(client *clientv3.Client) (err error) {
		ctx, cancel := options.newRequestContext(command.Context())
		defer cancel()
		response, err = method.SendRequest(ctx, client.ActiveConnection(), request)
		return err
	})
	return response, err
}
