package command

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/overload"
)

func addWorkerFlags(flags *pflag.FlagSet, config *overload.WorkerConfig) {
	flags.IntVar(&config.HostCount, "hosts", cmp.Or(config.HostCount, 15), "hosts, each with its own identity")
	flags.IntVar(&config.WorkersPerHost, "workers-per-host", 20, "instances of etcd's Go client on each host, each with a session")
	flags.DurationVar(&config.TTL, "ttl", 10*time.Second, "TTL of the sessions")
	flags.DurationVar(&config.Timeout, "timeout", cmp.Or(config.Timeout, 2*time.Second), "deadline of each attempt")
	flags.IntVar(&config.RetryCount, "retries", 1, "further attempts after a failed get or put")
	flags.Float64Var(&config.PutFraction, "put-fraction", 0.2, "fraction of the workers' requests that are puts")
}

func newBurstCommand() *cobra.Command {
	var config overload.BurstConfig
	defaults := driver.Options{Client: driver.StockClient, Warmup: time.Second, Duration: 45 * time.Second}
	return newWorkloadCommand("burst", "Offer a multiple of the peak rate from workers with sessions, deadlines and retries", &config, defaults, func(flags *pflag.FlagSet) {
		addWorkerFlags(flags, &config.WorkerConfig)
		flags.Float64Var(&config.PeakRate, "peak", 0, "peak in requests per second (default the rate of a closed loop at the start)")
		flags.IntVar(&config.PeakConcurrency, "peak-concurrency", 8, "outstanding requests of each worker in that closed loop")
		flags.Float64Var(&config.BurstFactor, "burst-factor", 3, "multiple of the peak that the burst offers")
		flags.DurationVar(&config.BurstDuration, "burst-duration", 25*time.Second, "length of the burst; half of the peak is offered before and after it")
	})
}

func newBulkCommand() *cobra.Command {
	var config overload.BulkConfig
	defaults := driver.Options{Client: driver.StockClient, Warmup: 3 * time.Second, Duration: 20 * time.Second}
	return newWorkloadCommand("bulk", "Repeat large transactions beside light workers with sessions and deadlines", &config, defaults, func(flags *pflag.FlagSet) {
		addWorkerFlags(flags, &config.WorkerConfig)
		flags.Float64Var(&config.LightRate, "requests-per-second", 300, "rate of the workers' gets and puts")
		flags.IntVar(&config.WritersPerHost, "writers-per-host", 4, "bulk writers on each host, each with a client and one outstanding transaction")
		flags.IntVar(&config.PutCount, "puts", 100, "puts in a transaction")
		flags.IntVar(&config.ValueBytes, "value-size", 1000, "random `bytes` in each of their values")
		flags.IntVar(&config.KeyCount, "keys", 2_000_000, "keys that the writers create before they overwrite them")
	})
}

func newHerdCommand() *cobra.Command {
	config := overload.HerdConfig{WorkerConfig: overload.WorkerConfig{HostCount: 300, Timeout: 5 * time.Second}}
	defaults := driver.Options{Client: driver.StockClient, Warmup: time.Second, Duration: 25 * time.Second}
	const summary = "List the same keys from all workers at once, with sessions, deadlines and retries"
	return newWorkloadCommand("herd", summary, &config, defaults, func(flags *pflag.FlagSet) {
		addWorkerFlags(flags, &config.WorkerConfig)
		flags.Float64Var(&config.LightRate, "requests-per-second", 300, "rate of the workers' gets and puts")
		flags.IntVar(&config.KeyCount, "keys", 10_000, "keys in the list, with values of 100 bytes")
	})
}
