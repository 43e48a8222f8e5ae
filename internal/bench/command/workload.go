package command

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"quorate/internal/bench/broadcast"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/echo"
	"quorate/internal/bench/fleet"
	"quorate/internal/bench/report"
	"quorate/internal/bench/single"
	"quorate/internal/bench/topology"
	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/memory"
	"quorate/internal/transport/netaddr"
)

const (
	workloadGroup    = "workloads"
	passwordVariable = "QUORATE_PASSWORD"
	// maxDefaultShardCount suffices for the fleet at scale 1 with TLS. More busy shards would take cores from a local cluster.
	maxDefaultShardCount = 16
	// An epoll loop keeps its processor while it waits. The spare ones run everything else without displacing it.
	spareProcessorCount = 2
	// hugePageBytes of the heap use huge pages: the state of 60,000 workers is far beyond the reach of the TLB.
	// They include the growth during a load, of which only this part can be made resident in advance.
	hugePageBytes = 12 << 30
)

// runFlags are the flags that all workloads share.
type runFlags struct {
	driver.Options
	tls                      transport.TLSInfo
	topology                 topology.Config
	proxyProgram             string
	echoEndpoints            []string
	startUnixSeconds         float64
	jsonPath, cpuProfilePath string
	isQuiet, pinsShards      bool
}

// addFlags takes the defaults of the client, the times and the failover timeout from f.
func (f *runFlags) addFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	f.Endpoints = []string{"127.0.0.1:2379"}
	flags.Var(netaddr.NewListFlag(&f.Endpoints), "endpoints", "HOST:PORT or URL of each replica or proxy")
	flags.DurationVar(&f.Duration, "duration", f.Duration, "length of the measurement")
	flags.DurationVar(&f.Warmup, "warmup", f.Warmup, "load before the measurement; only its violations count")
	flags.Uint64Var(&f.Seed, "seed", 1, "seed of the request schedule")
	flags.StringVar((*string)(&f.Client), "client", string(f.Client), "client stack: lean, batch (a rack proxy's protocol), stock (etcd's Go client) or json (the HTTP gateway)")
	flags.StringVar(&f.jsonPath, "json", "", "store the result in this `file`")
	flags.BoolVarP(&f.isQuiet, "quiet", "q", false, "print no progress")

	flags.StringVar(&f.tls.TrustedCAFile, "cacert", "", "use TLS, and verify servers with this CA `file`")
	flags.StringVar(&f.tls.CertFile, "cert", "", "client certificate `file`")
	flags.StringVar(&f.tls.KeyFile, "key", "", "key `file` of --cert")
	flags.StringVar(&f.User, "user", "", "authenticate as NAME or NAME:PASSWORD")
	flags.StringVar(&f.Password, "password", "", "password of --user (default $"+passwordVariable+")")

	flags.AddFlagSet(newTopologyFlags(&f.topology))
	flags.StringVar(&f.proxyProgram, "program", "bin/quorate", "'PATH [FLAG...]' of the system's proxy")
	flags.StringVar(&f.topology.CADirectory, "ca-dir", "", "use mutual TLS, with a certificate per host from the CA in this output `directory` of quorate tls")
	flags.Var(netaddr.NewListFlag(&f.topology.Machines), "machines", "address of each process's machine; its hosts then use the next machine's rack proxies")
	flags.IntVar(&f.topology.RackMachineCount, "rack-machines", 1, "with --machines, the number of following machines whose rack proxies each host lists")
	flags.Var(netaddr.NewListFlag(&f.echoEndpoints), "echo-endpoints", "first time an idle echo to these servers, and add three times its p99 to the objective")
	flags.StringVar(&f.topology.OutputPrefix, "output-prefix", "", "keep the proxies' logs and the profiles in files whose paths start with this `prefix`")

	flags.IntVar(&f.ProcessCount, "process-count", 1, "number of processes that share the workload")
	flags.IntVar(&f.ProcessIndex, "process-index", 0, "index of this process, from 0; process 0 loads the data")
	flags.StringVar(&f.StartBarrier, "start-barrier", "", "start when all processes with this unused `name` are ready")
	flags.BoolVar(&f.MergesResults, "merge", false, "exchange the results through the cluster, and report those of all processes")
	flags.Float64Var(&f.startUnixSeconds, "start-at", 0, "start the warm-up at this Unix time, in `seconds`")

	flags.IntVar(&f.ShardCount, "shards", 0, "independent senders in this process (default one less than the cores, at most 16)")
	flags.BoolVar(&f.pinsShards, "pin-shards", false, "bind each shard to a core if there are more cores than shards; for cores that nothing else uses")
	flags.IntVar(&f.MaxOutstanding, "max-outstanding", 0, "drop scheduled requests above this many unanswered (default 2 s of load)")
	flags.DurationVar(&f.FailoverTimeout, "failover-timeout", f.FailoverTimeout, "leave an endpoint that is silent this long while others answer; 0 never does")
	flags.DurationVar(&f.DrainTimeout, "drain-timeout", 15*time.Second, "wait this long without progress for the last answers and events")
	flags.IntSliceVar(&f.ServerPIDs, "server-pids", nil, "measure the CPU time and memory of these local server processes")
	flags.IntSliceVar(&f.ProxyPIDs, "proxy-pids", nil, "the same, for proxies")
	flags.StringVar(&f.cpuProfilePath, "cpu-profile", "", "store a CPU profile of the generator in this `file`")
}

func (f *runFlags) buildOptions(command *cobra.Command) (driver.Options, error) {
	options := f.Options
	endpoints, isHTTPS, err := netaddr.ParseEndpoints(strings.Join(f.Endpoints, ","))
	if err != nil {
		return options, err
	}
	options.Endpoints = endpoints
	options.ShardCount = cmp.Or(options.ShardCount, min(max(runtime.GOMAXPROCS(0)-1, 1), maxDefaultShardCount))
	if options.Client != driver.StockClient && options.Client != driver.JSONClient {
		// Unbound, two polling shards often share a core for milliseconds, which counts as latency (journal/load-generator.md).
		options.Threads = eventloop.NewThreads(command.Context(), eventloop.ThreadOptions{
			CoreCount: runtime.NumCPU(), PollerCount: options.ShardCount, IsPinned: f.pinsShards, OwnsCores: f.pinsShards,
		})
	}
	user, password, _ := strings.Cut(f.User, ":")
	options.User, options.Password = user, cmp.Or(password, f.Password, os.Getenv(passwordVariable))
	if f.startUnixSeconds > 0 {
		options.StartTime = time.UnixMilli(int64(f.startUnixSeconds * 1000))
	}
	if !f.isQuiet {
		options.Progress = command.ErrOrStderr()
	}
	if isHTTPS || f.tls.TrustedCAFile != "" || f.tls.CertFile != "" {
		if options.TLSConfig, err = f.tls.ClientConfig(); err != nil {
			return options, fmt.Errorf("load TLS files: %w", err)
		}
	}
	return options, nil
}

// runInTopology measures the idle echo and deploys the topology, if their flags are set, and runs workload.
func (f *runFlags) runInTopology(command *cobra.Command, options driver.Options, workload driver.Workload) (result *report.Result, err error) {
	ctx, config := command.Context(), f.topology
	if len(f.echoEndpoints) > 0 {
		offset, err := echo.MeasureClockOffset(f.echoEndpoints[0])
		if err != nil {
			return nil, err
		}
		driver.AdjustWallClock(offset)
		if options.Progress != nil {
			fmt.Fprintf(options.Progress, "the clock of %s is %v ahead of this machine's\n", f.echoEndpoints[0], offset)
		}
		if options.IdleEcho, err = measureIdleEcho(ctx, f.echoEndpoints, uint64(f.ProcessIndex)); err != nil {
			return nil, err
		}
	}
	if config.Kind != "" || config.RackProxyCount > 0 || config.CADirectory != "" || config.UsesAuth || config.StoresProfiles {
		applyTopologyDefaults(&config, command.Flags(), config.CADirectory != "")
		config.RackProxy, config.HostProxy = cmp.Or(config.RackProxy, f.proxyProgram), cmp.Or(config.HostProxy, f.proxyProgram)
		deployment, err := topology.Deploy(ctx, config, workload.GetHostCount(), &options)
		if err != nil {
			return nil, err
		}
		defer deployment.Close()
	}
	return driver.RunWorkload(ctx, command.Name(), options, workload)
}

// newWorkloadCommand returns the command that runs workload. addFlags adds its own flags, which are listed first.
func newWorkloadCommand(name, description string, workload driver.Workload, defaults driver.Options, addFlags func(*pflag.FlagSet)) *cobra.Command {
	flags := &runFlags{Options: defaults}
	command := &cobra.Command{
		Use: name, Short: description, GroupID: workloadGroup, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.buildOptions(command)
			if err != nil {
				return err
			}
			if flags.cpuProfilePath != "" {
				profile, err := os.Create(flags.cpuProfilePath)
				if err != nil {
					return err
				}
				defer profile.Close()
				if err := pprof.StartCPUProfile(profile); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			options.HeapReservation = memory.RequestHugePages(hugePageBytes)
			result, err := flags.runInTopology(command, options, workload)
			if err != nil {
				return err
			}
			command.Flags().Visit(func(flag *pflag.Flag) {
				if flag.Name != "user" && flag.Name != "password" {
					result.Arguments = append(result.Arguments, "--"+flag.Name+"="+flag.Value.String())
				}
			})
			return printResult(command.OutOrStdout(), result, flags.jsonPath)
		},
	}
	addFlags(command.Flags())
	flags.addFlags(command.Flags())
	return command
}

var populationDefaults = driver.Options{Client: driver.LeanClient, Warmup: 3 * time.Second, Duration: 30 * time.Second, FailoverTimeout: 2 * time.Second}

func newFleetCommand() *cobra.Command {
	config := fleet.NewConfig()
	return newWorkloadCommand("fleet", "Simulate workers with leases, locks, reads and watches", &config, populationDefaults, func(flags *pflag.FlagSet) {
		flags.Float64Var(&config.Scale, "scale", config.Scale, "multiplier of the population, the data and the request rates")
		flags.Float64Var(&config.Rate, "rate", config.Rate, "multiplier of the request rates only")
		flags.Float64Var(&config.DataScale, "data-scale", 0, "multiplier of the 2 GB of records (default --scale)")
		flags.BoolVar(&config.ConnectionPerWorker, "connection-per-worker", false, "give each worker its own connection, not each host")
		flags.Float64Var(&config.ReadFactor, "read-factor", config.ReadFactor, "further multiplier of the reads")
		flags.Float64Var(&config.RewriteFactor, "rewrite-factor", config.RewriteFactor, "further multiplier of the record rewrites")
		flags.Float64Var(&config.ListFraction, "list-fraction", config.ListFraction, "fraction of the reads that list records")
		flags.IntVar(&config.ListKeyCount, "list-keys", config.ListKeyCount, "records in a list")
		flags.Float64Var(&config.Skew, "skew", config.Skew, "Zipf exponent of reads and rewrites; 0 is uniform")
		flags.IntVar(&config.RecordBytes, "record-size", 0, "`bytes` in each record (default 64 to 1024)")
		flags.IntVar(&config.KeyPaddingBytes, "key-padding", 0, "`bytes` added to every key")
		flags.DurationVar(&config.TTL, "ttl", config.TTL, "TTL of the leases, which are renewed at 0.3 of it")
		flags.DurationVar(&config.ExpiryTolerance, "expiry-tolerance", config.ExpiryTolerance, "how late a lease may expire, not counting write outages")
		flags.DurationVar(&config.LatencyAllowance, "latency-allowance", 0, "added to the objective's limits: three times the echo p99 between machines")
		flags.StringVar(&config.Scenario, "scenario", "", "disturbance during the run: "+strings.Join(fleet.GetScenarioNames(), ", "))
		flags.DurationVar(&config.ScenarioDelay, "scenario-delay", config.ScenarioDelay, "time from the start of the measurement to the scenario")
		flags.DurationVar(&config.StallDuration, "stall-duration", config.StallDuration, "how long stalled streams accept nothing")
	})
}

func newBroadcastCommand() *cobra.Command {
	var config broadcast.Config
	return newWorkloadCommand("broadcast", "Deliver every change to every stream", &config, populationDefaults, func(flags *pflag.FlagSet) {
		flags.IntVar(&config.HostCount, "hosts", 3000, "connections; host i uses endpoint i modulo their number")
		flags.IntVar(&config.StreamsPerHost, "streams-per-host", 20, "watch streams on each connection")
		flags.Float64Var(&config.ChangesPerSecond, "changes-per-second", 20_000, "rate of puts")
		flags.Float64Var(&config.DirectShare, "direct-share", 0, "share of the puts that bypass the proxies, for a run with a part of the hosts")
		flags.IntVar(&config.ValueBytes, "value-size", 16, "`bytes` in each value")
	})
}

func newSingleCommand(operation single.Operation) *cobra.Command {
	config := single.Config{Operation: operation.Name}
	defaults := driver.Options{Client: driver.LeanClient, Warmup: time.Second, Duration: 10 * time.Second}
	if operation.Name == "echo" {
		defaults.Client = driver.EchoClient
	}
	return newWorkloadCommand(operation.Name, operation.Description, &config, defaults, func(flags *pflag.FlagSet) {
		flags.IntVar(&config.ConnectionCount, "connections", 100, "connections, spread over the endpoints")
		flags.IntVar(&config.ClientCount, "clients", operation.ClientCount, "requests in flight in the closed loop")
		if operation.SupportsRate {
			flags.Float64Var(&config.RatePerSecond, "requests-per-second", 0, "send open-loop at this rate instead")
		}
		flags.IntVar(&config.ValueBytes, "value-size", 256, "`bytes` in each value")
		flags.IntVar(&config.KeyCount, "keys", 0, "keys in the dataset (default 100000, or as many as fit in 256 MiB)")
		flags.BoolVar(&config.HasHotKeys, "hot-keys", false, "choose keys by Zipf 0.99, not uniformly")
		flags.IntVar(&config.RangeKeyCount, "range-keys", 100, "keys that a range reads")
		flags.IntVar(&config.EventCount, "events", 20_000, "events that a watch catches up on")
	})
}
