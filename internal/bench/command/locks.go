package command

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/locks"
	"quorate/internal/bench/topology"
)

func newQueuedLocksCommand() *cobra.Command {
	config := locks.NewConfig()
	addFlags := func(flags *pflag.FlagSet) {
		flags.StringVar((*string)(&config.Client), "lock-client", string(config.Client),
			"lean (the calls of package client), package, mutex (concurrency.Mutex) or service (etcd's Lock service)")
		flags.IntVar(&config.LockCount, "locks", config.LockCount, "lock names")
		flags.IntVar(&config.WaiterCount, "waiters", config.WaiterCount, "contenders of each lock besides its holder")
		flags.DurationVar(&config.HoldTime, "hold", config.HoldTime, "time from a grant to its release")
		flags.Float64Var(&config.Skew, "skew", config.Skew,
			"Zipf exponent by which each acquisition draws its lock; with 0 each contender keeps its lock")
		flags.BoolVar(&config.Rejoins, "rejoin", config.Rejoins, "queue again after each release")
		flags.IntVar(&config.ClientCount, "clients", 0,
			"connections, whose contenders share leases and streams (default one per contender, at most 1000)")
		flags.IntVar(&config.HostCount, "hosts", 0, "identities and host proxies (default one per client, at most 20)")
		flags.DurationVar(&config.TTL, "ttl", config.TTL, "TTL of the leases")
		flags.DurationVar(&config.JoinTimeout, "join-timeout", config.JoinTimeout,
			"start the load after this time even if some contenders have not joined")
	}
	defaults := populationDefaults
	defaults.Duration = 10 * time.Second
	command := newWorkloadCommand("queued-locks", "Hand locks over to waiters in order", &config, defaults, addFlags)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		return applyLockClientDefaults(config.Client, command.Flags())
	}
	return command
}

// applyLockClientDefaults sets the flags that a real client library needs, unless they are set.
func applyLockClientDefaults(client locks.ClientKind, flags *pflag.FlagSet) (err error) {
	if client != locks.LeanClient && !flags.Changed("client") {
		err = flags.Set("client", string(driver.StockClient))
	}
	// Package client cannot exchange its certificate for a token, which a rack proxy needs.
	isDeployed := flags.Lookup("topology").Value.String() == string(topology.Deployed)
	if client == locks.PackageClient && !isDeployed && !flags.Changed("login") {
		err = errors.Join(err, flags.Set("login", string(topology.PasswordLogin)))
	}
	return err
}
