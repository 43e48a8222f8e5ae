package command

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/bench/single"
	"quorate/internal/bench/topology"
	"quorate/internal/platform/clock"
)

const (
	defaultUserName = "nobody"
	idleEchoRate    = 300
	// idleEchoMargin follows the idle echo, so that no process loads the machines while a later one still measures them.
	idleEchoDuration, idleEchoMargin = 5 * time.Second, 2 * time.Second
)

// newTopologyFlags returns the flags that the workloads share with compare, which passes them on.
func newTopologyFlags(config *topology.Config) *pflag.FlagSet {
	flags := pflag.NewFlagSet("topology", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringVar((*string)(&config.Kind), "topology", "", "direct, aggregated (hosts use rack proxies) or deployed (workers use their host's proxy)")
	flags.BoolVar(&config.UsesAuth, "auth", false, "enable auth in the cluster, and create a user per host (default true with --topology and TLS)")
	flags.StringVar((*string)(&config.Login), "login", string(topology.CertificateLogin), "how a host behind a proxy authenticates: certificate, or password for etcd")
	flags.IntVar(&config.RackProxyCount, "proxies", topology.AutomaticRackProxyCount, "rack proxies; -1 is one per 100 hosts, at most 100")
	flags.StringVar(&config.RackProxy, "rack-proxy", "", "'PATH [FLAG...]' of the rack proxies: quorate, etcd or relay (default the system's program)")
	flags.StringVar(&config.HostProxy, "host-proxy", "", "the same, for the host proxies")
	flags.Var(&config.ProxyCores, "proxy-cores", "cores of the proxies (default those of the generator)")
	flags.BoolVar(&config.StoresProfiles, "profile", false, "store a CPU profile of each replica and of one proxy per tier with the output")
	addUserFlag(flags, &config.UserName)
	return flags
}

func addUserFlag(flags *pflag.FlagSet, userName *string) {
	flags.StringVar(userName, "run-as", defaultUserName, "`user` of the servers, if root starts them")
}

// applyTopologyDefaults sets the defaults that depend on other flags.
func applyTopologyDefaults(config *topology.Config, flags *pflag.FlagSet, usesTLS bool) {
	if !flags.Changed("auth") {
		config.UsesAuth = usesTLS && config.Kind != ""
	}
	if config.RackProxyCount > 0 {
		config.Kind = cmp.Or(config.Kind, topology.Aggregated)
	}
	config.Kind = cmp.Or(config.Kind, topology.Direct)
}

// measureIdleEcho returns the round trip of a bare TCP echo to endpoints.
func measureIdleEcho(ctx context.Context, endpoints []string, seed uint64) (*report.Distribution, error) {
	options := driver.Options{
		Endpoints: endpoints, Client: driver.EchoClient, Warmup: time.Second, Duration: idleEchoDuration,
		DrainTimeout: driver.SetupTimeout, Seed: seed, ShardCount: 1, ProcessCount: 1,
	}
	workload := &single.Config{
		Operation: "echo", ConnectionCount: len(endpoints), ClientCount: 1, RatePerSecond: idleEchoRate, ValueBytes: 100, RangeKeyCount: 1, EventCount: 1,
	}
	result, err := driver.RunWorkload(ctx, workload.Operation, options, workload)
	if err != nil {
		return nil, fmt.Errorf("measure the idle echo: %w", err)
	}
	clock.SleepUnlessDone(ctx, idleEchoMargin)
	return result.Latencies[report.Read.String()], nil
}
