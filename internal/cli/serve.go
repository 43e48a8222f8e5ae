package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/replica"
	"quorate/internal/server"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/netaddr"
	"quorate/internal/wire"
)

const (
	defaultMemberName    = "n1"
	defaultDataDirectory = "quorate-data"
	defaultPeerAddress   = "127.0.0.1:2380"
	// exitNoRestart is EX_CONFIG. A removed member cannot rejoin, and a diverged one would serve its wrong state until the next hash comparison.
	exitNoRestart exitCodeError = 78
)

func newServeCommand() *cobra.Command {
	var config server.Config
	var logging logFlags
	var readMode, standbyLocation, standbyName string
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one replica",
		Long: "Run one replica.\n\n" +
			"The same command starts a new cluster, joins one, and restarts a replica whatever happened to its disk.",
		Example: "  quorate serve --name n1 --data-dir /var/lib/quorate --insecure \\\n" +
			"    --listen-client 10.0.0.1:2379 --listen-peer 10.0.0.1:2380 \\\n" +
			"    --cluster n1=10.0.0.1:2380,n2=10.0.0.2:2380,n3=10.0.0.3:2380",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Logger = logging.buildLogger(command)
			config.UseLeaderLease = readMode == "lease"
			if standbyLocation != "" {
				err := runStandby(command.Context(), standbyLocation, standbyName, config)
				if err != nil || command.Context().Err() != nil {
					return err
				}
			}
			err := server.Run(command.Context(), config)
			switch {
			case errors.Is(err, replica.ErrDiverged), errors.Is(err, server.ErrAmbiguousContenders):
				return reportFailure(command, exitNoRestart, "%v", err)
			case errors.Is(err, replica.ErrRemoved):
				return reportFailure(command, exitNoRestart, "%v; to rejoin a healthy cluster, rename %s and run `quorate member add`", err, config.DataDirectory)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	addMemberFlags(flags, &config.Name, &config.DataDirectory, &config.Cluster)
	flags.StringVar(&config.ListenClient, "listen-client", "127.0.0.1:"+netaddr.DefaultClientPort, "address for gRPC and HTTP clients")
	flags.StringVar(&config.ListenPeer, "listen-peer", defaultPeerAddress, "address for other replicas")
	flags.StringVar(&config.AdvertiseClient, "advertise-client", "", "client address in the member list (default: --listen-client)")
	flags.StringVar(&config.WitnessDirectory, "witness-dir", "", "tmpfs directory of the file that shows that the disk is current (default /dev/shm/quorate-UID)")
	addZoneFlag(flags, &config.Zone)
	flags.Var((*zoneFlag)(&config.LeaderZone), "leader-zone", "zone whose replicas lead while one of them is healthy")
	flags.StringVar(&standbyLocation, "standby-of", "", "while the data directory is empty, follow the archive at this `location` until promoted")
	flags.StringVar(&standbyName, "standby-member", "", "`name` of the one member that obeys --standby-of, if all get the same flags (default: this one)")
	flags.BoolVar(&config.IsSpare, "spare", false, "while this replica is a learner, let the leader promote it in place of a dead voter")
	flags.DurationVar(&config.SpareDelay, "spare-delay", 5*time.Minute, "time for which a voter must be dead, and this --spare be up, before the replacement")

	addChoiceFlag(flags, &readMode, "read-mode", "lease skips the quorum round of reads, but needs clocks that never freeze", "read-index", "lease")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", time.Second, "longest silence of the leader before an election; a majority can replace it after a fifth of that")
	flags.Var((*byteSize)(&config.MemoryLimitBytes), "memory-limit", "memory that the default sizes must fit (default: that of the machine or the cgroup)")
	flags.Var((*byteSize)(&config.HistoryBytes), "history-size", "budget of the history that watches and old revisions need (default: fits the memory, up to 1GiB)")
	flags.Var((*byteSize)(&config.QuotaBytes), "quota", "size of the current keys past which puts fail (default: fits the memory, up to half of it)")
	flags.Var((*byteSize)(&config.SnapshotLogBytes), "snapshot-log-size", "growth of the log between snapshots (default: fits the memory, up to 128MiB)")
	flags.IntVar(&config.RequestLimits.TxnOperationCount, "max-txn-ops", wire.MaxTxnOperations,
		"compares, or operations of a branch, in a transaction without nested ones; at most 8192")
	addRequestBytesFlag(flags, &config.RequestLimits)
	addWatchFlags(flags, &config.WatchStallTimeout, &config.WatchProgressInterval)
	flags.DurationVar(&config.TokenTTL, "auth-token-ttl", node.DefaultTokenTTL, "lifetime of the tokens that Authenticate issues")
	flags.Var(choiceFlag{value: (*string)(&config.AmbiguousContenders), choices: []string{string(fsm.AmbiguousAsData)}},
		"ambiguous-contenders", "treat the keys that a start on data of release 0.3 or earlier has listed as data")
	addChoiceFlag(flags, new(string), "transport", "", "native", "grpc-go")
	_ = flags.MarkDeprecated("transport", "the native transport serves every client") // The flag exists.

	addListenerFlags(flags, &config.Security, &config.AllowedHosts, &config.ListenHealth)
	flags.StringVar(&config.PeerTLS.Certificate, "peer-cert-file", "", "TLS certificate for connections between replicas")
	flags.StringVar(&config.PeerTLS.Key, "peer-key-file", "", "key of --peer-cert-file")
	flags.StringVar(&config.PeerTLS.TrustedCA, "peer-trusted-ca-file", "", "CA of the other replicas' peer certificates")

	flags.BoolVar(&config.PinThreads, "pin-threads", true, "bind the request loops to cores; turn it off if other programs are bound to the same ones")
	flags.BoolVar(&config.EnablePprof, "pprof", false, "serve /debug/pprof/ on the client port")
	logging.addFlags(flags)
	return command
}

func addMemberFlags(flags *pflag.FlagSet, name, dataDirectory *string, cluster *[]string) {
	flags.StringVar(name, "name", defaultMemberName, "name of this member")
	flags.StringVar(dataDirectory, "data-dir", defaultDataDirectory, "data directory of this member")
	flags.Var(netaddr.NewListFlag(cluster), "cluster", "`NAME=HOST:PEERPORT,...` of the members, this one included (default: only this one)")
}

func addRequestBytesFlag(flags *pflag.FlagSet, limits *wire.RequestLimits) {
	limits.RequestBytes = wire.MaxRequestBytes
	flags.Var((*byteSize)(&limits.RequestBytes), "max-request-bytes", "size of a write; at most 3MiB")
}
