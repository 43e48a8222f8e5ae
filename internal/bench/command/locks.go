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

const coordinationClientUsage = "lean (the calls of package client) or package"

func newQueuedLocksCommand() *cobra.Command {
	config := locks.NewConfig()
	const description = "Hand locks and semaphores over to waiters in order"
	return newWaitingCommand("queued-locks", description, &config, &config.ClientConfig, func(flags *pflag.FlagSet) {
		flags.StringVar((*string)(&config.Client), "lock-client", string(config.Client),
			"lean (the calls of package client), package, mutex (concurrency.Mutex) or service (etcd's Lock service)")
		flags.IntVar(&config.LockCount, "locks", config.LockCount, "lock names")
		flags.IntVar(&config.WaiterCount, "waiters", config.WaiterCount, "contenders of each queue besides its holders")
		flags.IntVar(&config.Capacity, "capacity", config.Capacity, "holders of each lock; above 1 it is a semaphore")
		flags.BoolVar(&config.TakesAny, "any", false, "wait in one queue for any of the locks, as LockAny does")
		flags.DurationVar(&config.HoldTime, "hold", config.HoldTime, "time from a grant to its release")
		flags.Float64Var(&config.Skew, "skew", config.Skew,
			"Zipf exponent by which each acquisition draws its lock; with 0 each contender keeps its lock")
		flags.BoolVar(&config.Rejoins, "rejoin", config.Rejoins, "queue again after each release")
		addLeaseFlags(flags, &config.ClientConfig)
	})
}

func newWorkQueueCommand() *cobra.Command {
	config := locks.NewQueueConfig()
	const description = "Submit, claim and complete the jobs of one work queue"
	return newWaitingCommand("work-queue", description, &config, &config.ClientConfig, func(flags *pflag.FlagSet) {
		flags.StringVar((*string)(&config.Client), "lock-client", string(config.Client), coordinationClientUsage)
		flags.IntVar(&config.WorkerCount, "workers", config.WorkerCount, "workers, each with a lease of its own")
		flags.IntVar(&config.ItemCount, "items", config.ItemCount, "items that are submitted before the workers join")
		flags.Float64Var(&config.JobsPerSecond, "jobs-per-second", 0,
			"submit open-loop at this rate (default one submission after each completion)")
		flags.DurationVar(&config.HoldTime, "hold", config.HoldTime, "time from a claim to its completion")
		flags.IntVar(&config.ValueBytes, "value-size", config.ValueBytes, "`bytes` in each item")
		addLeaseFlags(flags, &config.ClientConfig)
	})
}

func newBarrierCommand() *cobra.Command {
	config := locks.NewBarrierConfig()
	const description = "Arrive at one barrier all at once, generation after generation"
	return newWaitingCommand("barrier", description, &config, &config.ClientConfig, func(flags *pflag.FlagSet) {
		flags.StringVar((*string)(&config.Client), "lock-client", string(config.Client), coordinationClientUsage)
		flags.IntVar(&config.ParticipantCount, "participants", config.ParticipantCount, "arrivals per generation")
	})
}

func addLeaseFlags(flags *pflag.FlagSet, config *locks.ClientConfig) {
	flags.DurationVar(&config.TTL, "ttl", config.TTL, "TTL of the leases")
	flags.DurationVar(&config.JoinTimeout, "join-timeout", config.JoinTimeout,
		"start the load after this time even if some contenders have not joined")
}

// newWaitingCommand is newWorkloadCommand for a workload of package locks. addFlags must add --lock-client.
func newWaitingCommand(
	name, description string, workload driver.Workload, config *locks.ClientConfig, addFlags func(*pflag.FlagSet),
) *cobra.Command {
	defaults := populationDefaults
	defaults.Duration = 10 * time.Second
	command := newWorkloadCommand(name, description, workload, defaults, func(flags *pflag.FlagSet) {
		addFlags(flags)
		flags.IntVar(&config.ClientCount, "clients", 0,
			"connections, whose contenders share leases and streams (default one per contender, at most 1000)")
		flags.IntVar(&config.HostCount, "hosts", 0, "identities and host proxies (default one per client, at most 20)")
	})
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
