package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/memory"
	"quorate/internal/service/archive"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/netaddr"
)

// archiverTimeout replaces the default of --timeout, because the archive falls behind while it waits for a frozen replica.
const archiverTimeout = 2 * time.Second

func newArchiveRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Copy the committed log and base snapshots to an archive, until stopped",
		Long: "Copy the committed log and base snapshots to an archive, until stopped. With auth, it needs the role\n" +
			"quorate-backup. It keeps no local state, and several archivers may share one archive.",
		Args: cobra.NoArgs,
	}
	location := addArchiveFlag(command)
	connection := addConnectionFlags(command)
	connection.timeout = archiverTimeout
	timeoutFlag := command.PersistentFlags().Lookup("timeout")
	timeoutFlag.DefValue = archiverTimeout.String()
	timeoutFlag.Usage = "silence of a replica after which the log continues from another"
	_ = command.PersistentFlags().MarkHidden("json") // The flag exists.
	var options archive.ArchiverOptions
	var logging logFlags
	var allowedHosts []string
	flags := command.Flags()
	flags.DurationVar(&options.BaseInterval, "base-interval", time.Hour, "time between base snapshots; a restore replays up to this much log")
	flags.DurationVar(&options.Retention, "retention", 24*time.Hour, "age up to which every state stays restorable")
	metricsAddress := flags.String("listen-metrics", "", "`address` that serves /metrics and /livez, without TLS")
	addAllowedHostsFlag(flags, &allowedHosts)
	logging.addFlags(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.BaseInterval < time.Second || options.Retention < time.Second {
			return fmt.Errorf("--base-interval is %v and --retention is %v, expected at least 1s each",
				options.BaseInterval, options.Retention)
		}
		if options.Store, err = location.openStore(); err != nil {
			return err
		}
		endpoints, loadTLSConfig, err := connection.loadTransport()
		if err != nil {
			return err
		}
		if err := connection.prepareConnection(); err != nil {
			return err
		}
		options.Endpoints = endpoints
		options.HasPassword = connection.user != ""
		options.Timeout = connection.timeout
		options.Logger = logging.buildLogger(command)
		options.ReadWallTime = clock.ReadWallTime
		options.Connect = func(ctx context.Context, endpoint string, observeBytes func(int)) (*grpc.ClientConn, error) {
			return connection.connectToEndpoint(ctx, endpoint, loadTLSConfig, observeBytes)
		}
		archiver := archive.NewArchiver(options)
		var metricsListener net.Listener
		if *metricsAddress != "" {
			if metricsListener, err = net.Listen("tcp", netaddr.StripScheme(*metricsAddress)); err != nil {
				return fmt.Errorf("--listen-metrics: %w", err)
			}
		}
		defer serveMetrics(metricsListener, append(allowedHosts, *metricsAddress), archiver.RegisterMetrics).Close()
		go memory.TuneCollector(command.Context())
		options.Logger.Info("archiving", "archive", location.location, "endpoints", endpoints)
		return connection.explainError(archiver.Run(command.Context()))
	}
	return command
}

// serveMetrics serves /livez and /metrics, unless metricsListener is nil.
func serveMetrics(metricsListener net.Listener, allowedHosts []string, registerMetrics func(prometheus.Registerer)) io.Closer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerMetrics(registry)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := listener.StartHealthServer(metricsListener)
	server.SetHandler(mux, allowedHosts)
	return server
}

// connectToEndpoint returns a connection whose streams carry the user's token. Unlike etcd's client, it does not
// wait for an endpoint that is down, and it reads the TLS files again. loadTLSConfig is nil for plaintext.
func (o *connectionOptions) connectToEndpoint(
	ctx context.Context, endpoint string, loadTLSConfig func() (*tls.Config, error), observeBytes func(int),
) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if loadTLSConfig != nil {
		// During a rotation of the files, this is the last valid configuration.
		tlsConfig, _ := loadTLSConfig()
		transport = credentials.NewTLS(tlsConfig)
	}
	transport = observedCredentials{transport, observeBytes}
	var token string
	addToken := func(
		ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string,
		openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		if token != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
		}
		return openStream(ctx, description, conn, method, options...)
	}
	conn, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(transport), grpc.WithStreamInterceptor(addToken))
	if err != nil || o.user == "" {
		return conn, err
	}
	response, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: o.user, Password: o.password})
	if err != nil && rpctypes.ErrorDesc(err) != rpctypes.ErrorDesc(rpctypes.ErrGRPCAuthNotEnabled) {
		conn.Close()
		return nil, err
	}
	token = response.GetToken()
	return conn, nil
}

// observedCredentials reports the size of each read of a connection. Unlike a dialer, it keeps gRPC's use of HTTP proxies.
type observedCredentials struct {
	credentials.TransportCredentials
	observeBytes func(int)
}

func (c observedCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.TransportCredentials.ClientHandshake(ctx, authority, observedConn{conn, c.observeBytes})
}

func (c observedCredentials) Clone() credentials.TransportCredentials {
	return observedCredentials{c.TransportCredentials.Clone(), c.observeBytes}
}

type observedConn struct {
	net.Conn
	observeBytes func(int)
}

func (c observedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.observeBytes(byteCount)
	return byteCount, err
}
