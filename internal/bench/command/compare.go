package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/local"
	"quorate/internal/bench/report"
	"quorate/internal/bench/topology"
	"quorate/internal/launcher"
	"quorate/internal/platform/eventloop"
)

const (
	workloadSeparator      = "+"
	defaultCoresPerReplica = 3
)

// comparison runs each workload against each system, on a fresh cluster per system and repeat.
type comparison struct {
	cluster                   local.ClusterConfig
	systemTexts               []string
	topology                  topology.Config
	topologyFlags             *pflag.FlagSet
	proxyFlags                string
	repeatCount, processCount int
	outputDirectory           string
	isQuiet                   bool

	generatorCores   local.Cores
	output, progress io.Writer
	table            report.Table
}

func newCompareCommand(name, description string, defaultSystems ...string) *cobra.Command {
	c := &comparison{}
	command := &cobra.Command{
		Use: name + " [flags] -- WORKLOAD [FLAG...] [+ WORKLOAD [FLAG...]]...", Short: description, Args: cobra.MinimumNArgs(1),
		Example: "  quorate-bench " + name + " --repeats 3 -- fleet --scale 0.1 + put --clients 1000",
		RunE: func(command *cobra.Command, arguments []string) error {
			c.output, c.progress = command.OutOrStdout(), command.ErrOrStderr()
			workloads, err := splitWorkloads(arguments)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(workloads, isEndurance) {
				c.cluster.UseLoopDisks = true
				if err := applyEnduranceDefaults(command.Flags()); err != nil {
					return err
				}
			}
			if !command.Flags().Changed("tls") {
				c.cluster.UseTLS = c.topology.Kind != "" || c.topology.UsesAuth
			}
			applyTopologyDefaults(&c.topology, command.Flags(), c.cluster.UseTLS)
			return c.runComparison(command.Context(), workloads)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.SetInterspersed(false)
	flags.StringArrayVar(&c.systemTexts, "system", defaultSystems,
		"'NAME=PATH [FLAG...]' of quorate, etcd or echo-server; repeatable; {name} in a flag is the replica's name")
	flags.IntVar(&c.cluster.ReplicaCount, "replicas", 5, "replicas in each cluster")
	flags.IntVar(&c.repeatCount, "repeats", 1, "alternating runs of each system, each with a new seed")
	flags.Var(&c.cluster.ServerCores, "server-cores", "cores that the replicas divide, such as 0-14 (default the first 3 per replica)")
	flags.Var(&c.generatorCores, "client-cores",
		"cores of the generator (default the rest; with proxies on them, not the one with the disk's interrupts)")
	flags.IntVar(&c.processCount, "processes", 1, "generator processes, which divide the client cores")
	flags.BoolVar(&c.cluster.UseTLS, "tls", false, "use mutual TLS on every port (default true with --topology)")
	c.topologyFlags = newTopologyFlags(&c.topology)
	flags.AddFlagSet(c.topologyFlags)
	flags.StringVar(&c.proxyFlags, "proxy-flags", "", "extra flags of the proxies")
	flags.StringVar(&c.cluster.DataParent, "data-dir", "", "parent `directory` of the replicas' temporary data (default $TMPDIR)")
	flags.StringVar(&c.outputDirectory, "output-dir", "", "keep JSON results and logs in this `directory`")
	flags.BoolVarP(&c.isQuiet, "quiet", "q", false, "print no progress")
	return command
}

// splitWorkloads splits arguments at each separator, and checks each part before any cluster starts.
func splitWorkloads(arguments []string) (workloads [][]string, err error) {
	for len(arguments) > 0 {
		end := slices.Index(arguments, workloadSeparator)
		if end < 0 {
			end = len(arguments)
		}
		workload := arguments[:end]
		command, flags, err := newRootCommand().Find(workload)
		if err != nil || command.GroupID != workloadGroup {
			return nil, fmt.Errorf("%q does not start with a workload", workload)
		}
		if err := command.ParseFlags(flags); err != nil {
			return nil, fmt.Errorf("%s: %w", command.Name(), err)
		}
		workloads, arguments = append(workloads, workload), arguments[min(end+1, len(arguments)):]
	}
	return workloads, nil
}

// With minCoresToSpareOne, proxies and the generator leave the core that takes the disk's interrupts idle.
const minCoresToSpareOne = 8

func (c *comparison) assignCores() error {
	allowed, err := local.GetAllowedCores()
	if err != nil {
		return err
	}
	servers, clients, proxies := c.cluster.ServerCores, c.generatorCores, c.topology.ProxyCores
	free := allowed.ExcludeCores(clients).ExcludeCores(proxies)
	if count := defaultCoresPerReplica * c.cluster.ReplicaCount; len(servers) == 0 && len(free) >= count && len(free)+len(clients) > count {
		servers = free[:count]
	}
	if len(clients) == 0 {
		clients = free.ExcludeCores(servers)
		if c.topology.Kind != topology.Direct && len(proxies) == 0 && len(clients) >= minCoresToSpareOne {
			// The replicas' WAL syncs take much of that core from a proxy that runs there (journal/one-core-rack.md).
			clients = clients.ExcludeCores(local.Cores{allowed[eventloop.FindDiskInterruptIndex(allowed)]})
		}
	}
	if len(servers) == 0 {
		fmt.Fprintf(c.progress, "only %d cores are free: the replicas share them with the generator\n", len(free))
	}
	c.cluster.ServerCores, c.generatorCores = servers, clients
	return nil
}

func (c *comparison) runComparison(ctx context.Context, workloads [][]string) (err error) {
	if min(c.cluster.ReplicaCount, c.repeatCount, c.processCount) < 1 {
		return errors.New("--replicas, --repeats and --processes must be positive")
	}
	if c.topology.StoresProfiles && c.outputDirectory == "" {
		return errors.New("--profile needs --output-dir")
	}
	if err := c.topology.Validate(c.processCount); err != nil {
		return err
	}
	systems := make([]local.System, len(c.systemTexts))
	for index, text := range c.systemTexts {
		if systems[index], err = local.ParseSystem(text); err != nil {
			return err
		}
		if slices.ContainsFunc(workloads, isEndurance) {
			if err := c.checkEnduranceCluster(systems[index]); err != nil {
				return err
			}
		}
	}
	if err := c.assignCores(); err != nil {
		return err
	}
	c.cluster.UserName = c.topology.UserName
	if c.outputDirectory == "" {
		if c.outputDirectory, err = os.MkdirTemp("", "quorate-bench-output-"); err != nil {
			return err
		}
		defer os.RemoveAll(c.outputDirectory)
	} else if err := os.MkdirAll(c.outputDirectory, 0o755); err != nil {
		return err
	}

	// A system that fails must not cost the results of the others.
	var errs []error
	for repeat := 1; repeat <= c.repeatCount; repeat++ {
		for _, system := range systems {
			if ctx.Err() == nil {
				errs = append(errs, c.runSystem(ctx, system, repeat, workloads))
			}
		}
	}
	fmt.Fprint(c.output, "\n", c.table.Format())
	return errors.Join(errs...)
}

func (c *comparison) runSystem(ctx context.Context, system local.System, repeat int, workloads [][]string) error {
	config := c.cluster
	config.System, config.LogPrefix = system, filepath.Join(c.outputDirectory, fmt.Sprintf("%s-run%d-", system.Name, repeat))
	cluster, err := local.StartCluster(ctx, config)
	if err != nil {
		return fmt.Errorf("start %s: %w", system.Name, err)
	}
	defer cluster.Stop()
	var errs []error
	for index, workload := range workloads {
		label := strings.Join(workload, " ")
		fmt.Fprintf(c.output, "== %s, run %d: %s\n", system.Name, repeat, label)
		pathPrefix := fmt.Sprintf("%sworkload%d", config.LogPrefix, index+1)
		result, err := c.runGenerators(ctx, cluster, c.buildGeneratorArguments(cluster, system, workload, repeat, pathPrefix), pathPrefix)
		if err == nil {
			c.table.AddResult(label, system.Name, result)
			err = printResult(c.output, result, pathPrefix+".json")
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s, run %d, %s: %w", system.Name, repeat, label, err))
		}
		if err := launcher.CheckRunning(cluster.Processes); err != nil || ctx.Err() != nil {
			return errors.Join(append(errs, err)...)
		}
	}
	return errors.Join(errs...)
}

// buildGeneratorArguments returns the command line of all generator processes. The workload's own flags come last and win.
func (c *comparison) buildGeneratorArguments(cluster *local.Cluster, system local.System, workload []string, repeat int, pathPrefix string) []string {
	arguments := []string{
		workload[0], "--endpoints", strings.Join(cluster.Endpoints, ","),
		"--seed", strconv.Itoa(repeat), "--process-count", strconv.Itoa(c.processCount),
		"--program", system.Path + " " + c.proxyFlags, "--output-prefix", pathPrefix + "-",
	}
	c.topologyFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	if system.Kind == local.Etcd {
		arguments = append(arguments, "--login", string(topology.PasswordLogin))
	}
	if len(c.cluster.ServerCores) > 0 && (c.topology.Kind == topology.Direct || len(c.topology.ProxyCores) > 0) {
		arguments = append(arguments, "--pin-shards")
	}
	if cluster.CADirectory != "" {
		arguments = append(arguments, "--ca-dir", cluster.CADirectory)
	}
	if c.processCount > 1 && workload[0] == "echo" {
		const echoSetupSeconds = 4
		arguments = append(arguments, "--start-at", strconv.FormatInt(time.Now().Unix()+echoSetupSeconds, 10))
	} else if c.processCount > 1 {
		arguments = append(arguments, "--start-barrier", strconv.FormatInt(time.Now().UnixNano(), 10))
	}
	return append(arguments, workload[1:]...)
}

func (c *comparison) runGenerators(ctx context.Context, cluster *local.Cluster, sharedArguments []string, pathPrefix string) (*report.Result, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	replicaPIDs := local.ListPIDs(cluster.Processes)
	if !c.isQuiet {
		fmt.Fprintf(c.progress, "replicas %v on cores %v; generator on cores %v\n", replicaPIDs, c.cluster.ServerCores, c.generatorCores)
	}
	paths := make([]string, c.processCount)
	group, groupCtx := errgroup.WithContext(ctx)
	for index := range paths {
		paths[index] = fmt.Sprintf("%s-process%d.json", pathPrefix, index)
		defer os.Remove(paths[index])
		defer os.Remove(getPlotPath(paths[index]))
		arguments := slices.Concat(sharedArguments, []string{"--process-index", strconv.Itoa(index), "--json", paths[index]})
		// Without process IDs, which a restart changes, process 0 measures the replicas through their metrics.
		if index == 0 && !isEndurance(arguments) {
			for _, pid := range replicaPIDs {
				arguments = append(arguments, fmt.Sprint("--server-pids=", pid))
			}
		}
		if index > 0 || c.isQuiet {
			arguments = append(arguments, "--quiet")
		}
		command := launcher.BindToParent(exec.CommandContext(groupCtx, executable, arguments...))
		command.Stderr = c.progress
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		command.WaitDelay = time.Minute
		if index == 0 && isEndurance(arguments) {
			stopServing, err := serveFaults(groupCtx, cluster, command)
			if err != nil {
				return nil, err
			}
			defer stopServing()
		}
		group.Go(func() error {
			if err := c.generatorCores.GetPart(index, c.processCount).RunWithAffinity(command.Start); err != nil {
				return err
			}
			// A process that was interrupted or found a violation has still stored its result.
			err := command.Wait()
			if _, statErr := os.Stat(paths[index]); statErr != nil {
				return fmt.Errorf("generator process %d stored no result: %w", index, cmp.Or(err, statErr))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return report.MergeFiles(paths)
}
