package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"quorate/internal/proxy"
	"quorate/internal/transport/netaddr"
)

func newProxyCommand() *cobra.Command {
	var config proxy.Config
	var connection connectionOptions
	var logging logFlags
	var compression string
	historyBytes := byteSize(proxy.DefaultHistoryBytes)
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve the workers of a host, or the hosts of a rack",
		Long: "Serve the workers of a host, or the hosts of a rack.\n\n" +
			"The proxy has the same API as a replica. It shares watches, batches requests,\n" +
			"and moves to another replica within a second when its own fails, without\n" +
			"failing or repeating a write. It has no data.",
		Example: "  quorate proxy --listen 127.0.0.1:2379 --endpoints 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if min(config.StallTimeout, config.ProgressInterval, config.RebalanceInterval) <= 0 {
				return errors.New("--watch-stall-timeout, --watch-progress-interval and --rebalance-interval must be positive")
			}
			if err := config.RequestLimits.ValidateFlags(); err != nil {
				return err
			}
			if config.LingerDuration < 0 {
				return fmt.Errorf("--linger is %v, expected at least 0", config.LingerDuration)
			}
			config.Logger = logging.buildLogger(command)
			config.HistoryBytes, config.DisablesCompression = int(historyBytes), compression == "none"
			endpoints, loadTLSConfig, err := connection.loadTransport()
			if err != nil {
				return err
			}
			if config.LendsIdentity && connection.certFile == "" {
				return errors.New("--lend-identity needs --cert and --key, whose common name is the user")
			}
			if config.Endpoints = endpoints; loadTLSConfig != nil {
				config.BuildTLSConfig = func(endpoint string) *tls.Config {
					tlsConfig, err := loadTLSConfig()
					if err != nil {
						config.Logger.Warn("cannot reload the TLS files", "error", err)
					}
					tlsConfig.ServerName, _, _ = net.SplitHostPort(endpoint)
					return tlsConfig
				}
			}
			if config.CoreCount < 1 {
				return fmt.Errorf("--cores is %d, expected at least 1", config.CoreCount)
			}
			runtime.GOMAXPROCS(config.CoreCount)
			return proxy.Serve(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:"+netaddr.DefaultClientPort, "address for gRPC and HTTP clients: HOST:PORT or unix:PATH")
	flags.Func("socket-mode", "octal `mode` of the Unix socket, such as 660 (default: follows the umask)", func(text string) error {
		mode, err := strconv.ParseUint(text, 8, 9)
		if config.SocketMode = os.FileMode(mode); err != nil || mode == 0 {
			return errors.New("expected an octal number from 1 to 777")
		}
		return nil
	})
	flags.BoolVar(&config.ReplacesProxy, "replace", false, "take over from the proxy that listens at --listen, if there is one, without failing a call")
	flags.DurationVar(&config.LingerDuration, "linger", 0, "once replaced, wait for SIGTERM and then up to this long for open calls; for supervisors that restart a process that exits")
	connection.addTransportFlags(flags, "")
	flags.Func("standby-endpoints", "client `addresses` of a second site, to which the proxy moves once its standby is promoted",
		func(text string) (err error) {
			config.StandbyEndpoints, _, err = netaddr.ParseEndpoints(text)
			return err
		})
	flags.Var((*clusterIDFlag)(&config.ClusterID), "cluster-id",
		"serve only this cluster, or one that was restored from it (default: the saved one, or else the first that answers)")
	flags.StringVar(&config.StateDirectory, "state-dir", "",
		"durable `directory` in which the proxy saves its cluster (default "+proxy.DefaultStateDirectory+")")
	flags.BoolVar(&config.LendsIdentity, "lend-identity", false, "let clients of the Unix socket that send no token act as the user of --cert")
	// Further processors only add wake-ups of idle threads, on a host whose cores belong to the workers.
	defaultCoreCount := 1
	if os.Getenv("GOMAXPROCS") != "" {
		defaultCoreCount = runtime.GOMAXPROCS(0)
	}
	flags.IntVar(&config.CoreCount, "cores", defaultCoreCount, "number of cores to use; raise it for a rack proxy")
	addListenerFlags(flags, &config.Security, &config.AllowedHosts, &config.ListenHealth)
	addChoiceFlag(flags, &compression, "compression", "compression of the events that replicas send", "zstd", "none")
	flags.Var(&historyBytes, "history-size", "recent events kept for watches that lag or resume")
	addZoneFlag(flags, &config.Zone)
	flags.DurationVar(&config.RebalanceInterval, "rebalance-interval", proxy.DefaultRebalanceInterval, "mean time between comparisons of the upstream's load with that of another")
	addRequestBytesFlag(flags, &config.RequestLimits)
	addWatchFlags(flags, &config.StallTimeout, &config.ProgressInterval)
	flags.BoolVar(&config.EnablePprof, "pprof", false, "serve /debug/pprof/ to every client")
	logging.addFlags(flags)
	return command
}
