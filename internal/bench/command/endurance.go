package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/bench/endurance"
	"quorate/internal/bench/local"
	"quorate/internal/bench/topology"
)

const (
	enduranceName = "endurance"
	// parentSocketFlag tells generator process 0 that parentSocketDescriptor, its first extra file, leads to run-local.
	parentSocketFlag       = "parent-socket"
	parentSocketDescriptor = 3
)

func newEnduranceCommand() *cobra.Command {
	config := endurance.NewConfig()
	defaults := populationDefaults
	defaults.Duration = 30 * time.Minute
	var faultCommand string
	var hasParentSocket bool
	const description = "Run a fleet of a million workers through a schedule of faults"
	command := newWorkloadCommand(enduranceName, description, &config, defaults, func(flags *pflag.FlagSet) {
		flags.Float64Var(&config.Scale, "scale", config.Scale, "multiplier of the population, data and request rates")
		flags.DurationVar(&config.FaultDuration, "fault-duration", config.FaultDuration,
			"how long the leader is frozen, and the disk stalled")
		flags.DurationVar(&config.ExpiryTolerance, "expiry-tolerance", config.ExpiryTolerance,
			"how late a lease may expire, not counting write outages")
		flags.StringVar(&faultCommand, "fault-command", "",
			"`program` that injects a fault into the replicas; it gets the fault's name and duration in seconds")
		flags.BoolVar(&hasParentSocket, parentSocketFlag, false, "")
		flags.Lookup(parentSocketFlag).Hidden = true
	})
	setFlagDefault(command.Flags(), "topology", string(topology.Aggregated))
	setFlagDefault(command.Flags(), "json", enduranceName+".json")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		switch {
		case hasParentSocket && faultCommand != "":
			return errors.New("--fault-command cannot be used with run-local, which injects the faults")
		case hasParentSocket:
			syscall.CloseOnExec(parentSocketDescriptor)
			// Only a non-blocking file's read ends when the file is closed.
			err = syscall.SetNonblock(parentSocketDescriptor, true)
			config.InjectFault = endurance.NewParentInjector(os.NewFile(parentSocketDescriptor, "parent socket"))
		case faultCommand != "":
			config.InjectFault, err = endurance.NewCommandInjector(faultCommand)
		}
		if err != nil {
			return err
		}
		processIndex, err := command.Flags().GetInt("process-index")
		return errors.Join(err, config.Validate(processIndex))
	}
	return command
}

// setFlagDefault changes the default of the string flag name.
func setFlagDefault(flags *pflag.FlagSet, name, value string) {
	flag := flags.Lookup(name)
	flag.DefValue = value
	_ = flag.Value.Set(value) // A string flag accepts every value.
}

func isEndurance(workload []string) bool {
	return workload[0] == enduranceName
}

// applyEnduranceDefaults sets the flags of run-local that have other defaults for the endurance workload.
func applyEnduranceDefaults(flags *pflag.FlagSet) (err error) {
	defaults := map[string]string{"topology": string(topology.Aggregated), "output-dir": enduranceName}
	for name, value := range defaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	return err
}

// checkEnduranceCluster returns an error unless every fault can be injected into system's cluster.
func (c *comparison) checkEnduranceCluster(system local.System) error {
	const minReplicaCount = 3
	switch {
	case system.Kind != local.Quorate:
		return fmt.Errorf("system %s is not Quorate, which a local endurance run needs", system.Name)
	case c.cluster.ReplicaCount < minReplicaCount:
		return fmt.Errorf("--replicas is %d, but endurance needs at least %d", c.cluster.ReplicaCount, minReplicaCount)
	case os.Geteuid() != 0:
		return errors.New("endurance needs root, to mount the file system that it stalls")
	}
	return nil
}

// serveFaults injects into cluster the faults that generator, which has not yet started, requests.
// stopServing ends a fault that is in progress.
func serveFaults(ctx context.Context, cluster *local.Cluster, generator *exec.Cmd) (stopServing func(), err error) {
	const socketType = syscall.SOCK_STREAM | syscall.SOCK_CLOEXEC | syscall.SOCK_NONBLOCK
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, socketType, 0)
	if err != nil {
		return nil, fmt.Errorf("create the socket for faults: %w", err)
	}
	parentSocket := os.NewFile(uintptr(descriptors[0]), "generator socket")
	childSocket := os.NewFile(uintptr(descriptors[1]), "parent socket")
	generator.ExtraFiles = []*os.File{childSocket}
	generator.Args = append(generator.Args, "--"+parentSocketFlag)
	ctx, cancel := context.WithCancel(ctx)
	var server sync.WaitGroup
	server.Go(func() { endurance.ServeFaults(ctx, parentSocket, endurance.NewClusterInjector(cluster)) })
	return func() {
		cancel()
		_ = parentSocket.Close()
		_ = childSocket.Close()
		server.Wait()
	}, nil
}

// getPlotPath returns the path of the plot that belongs to a result's jsonPath.
func getPlotPath(jsonPath string) string {
	return strings.TrimSuffix(jsonPath, ".json") + ".svg"
}
