package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/launcher"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/memory"
)

const (
	devPortStride  = 10
	devMaxReplicas = 9
	devStopTimeout = 15 * time.Second
)

// devCluster is a set of `quorate serve` processes on 127.0.0.1.
type devCluster struct {
	replicaCount  int
	dataDirectory string
	basePort      int
	serveFlags    []string
}

func newDevCommand() *cobra.Command {
	var cluster devCluster
	command := &cobra.Command{
		Use:   "dev [flags] [-- SERVE_FLAGS]",
		Short: "Run a local cluster, one process per replica",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: flags for the replicas follow --", arguments[0])
			}
			cluster.serveFlags = arguments
			return cluster.runReplicas(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&cluster.replicaCount, "replicas", 5, "number of replicas")
	flags.StringVar(&cluster.dataDirectory, "data-dir", "", "keep data and logs in this directory (default: a temporary one, deleted at exit)")
	flags.IntVar(&cluster.basePort, "base-port", 2379, "replica i has the client port base + 10*i, and the next port for peers")
	return command
}

func (d *devCluster) getAddress(index, portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", d.basePort+devPortStride*index+portOffset)
}

func (d *devCluster) runReplicas(ctx context.Context, output io.Writer) error {
	if d.replicaCount < 1 || d.replicaCount > devMaxReplicas {
		return fmt.Errorf("--replicas is %d, expected 1 to %d", d.replicaCount, devMaxReplicas)
	}
	hasData, err := d.checkStoredReplicaCount()
	if err != nil {
		return err
	}
	if err := d.checkPorts(); err != nil {
		return err
	}
	isTemporary := d.dataDirectory == ""
	if isTemporary {
		directory, err := os.MkdirTemp("", "quorate-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		d.dataDirectory = directory
	}
	absolutePath, err := filepath.Abs(d.dataDirectory)
	if err != nil {
		return err
	}
	witnessDirectory := fmt.Sprintf("/dev/shm/quorate-dev-%d-%.8x", os.Geteuid(), sha256.Sum256([]byte(absolutePath)))
	// Otherwise the replicas would wait for the members of an erased cluster.
	if !hasData {
		if err := os.RemoveAll(witnessDirectory); err != nil {
			return err
		}
	}
	if isTemporary {
		defer os.RemoveAll(witnessDirectory)
	}
	d.serveFlags = append([]string{"--witness-dir", witnessDirectory}, d.serveFlags...)
	if err := os.MkdirAll(d.dataDirectory, 0o700); err != nil {
		return err
	}

	d.serveFlags = append([]string{"--memory-limit", fmt.Sprint(memory.ReadLimitBytes() / int64(d.replicaCount))}, d.serveFlags...)
	members := make([]launcher.Member, d.replicaCount)
	for index := range members {
		name := launcher.FormatMemberName(index)
		members[index] = launcher.Member{
			Name: name, ClientAddress: d.getAddress(index, 0), PeerAddress: d.getAddress(index, 1), DataDirectory: filepath.Join(d.dataDirectory, name),
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exits := make(chan error, d.replicaCount)
	var endpoints []string
	var processes []*launcher.Process
	for _, member := range members {
		logPath := member.DataDirectory + ".log"
		process, err := d.startReplica(ctx, member, launcher.FormatSeeds(members, ""), logPath)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s  pid %d  log %s\n", member.Name, process.Command.Process.Pid, logPath)
		endpoints, processes = append(endpoints, member.ClientAddress), append(processes, process)
		running.Go(func() { exits <- process.DescribeExit() })
	}
	const reportDelay = 10 * time.Second
	reportTime := clock.ReadMonotonic() + reportDelay
	err = launcher.WaitUntilReady(ctx, processes, func(index int) error {
		err := launcher.CheckReady(ctx, endpoints[index], nil)
		if now := clock.ReadMonotonic(); err != nil && now > reportTime {
			fmt.Fprintf(output, "waiting for %s: %v\n", members[index].Name, err)
			reportTime = now + reportDelay
		}
		return err
	})
	switch {
	case ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	}
	fmt.Fprintf(output, "ready: %s\n", strings.Join(endpoints, ","))
	return reportExits(ctx, output, exits)
}

// checkStoredReplicaCount refuses the directory of a cluster of another size, which would never become ready.
// It counts the logs, because a replica's directory may have been erased.
func (d *devCluster) checkStoredReplicaCount() (hasData bool, err error) {
	if d.dataDirectory == "" {
		return false, nil
	}
	storedCount := 0
	for index := range devMaxReplicas {
		path := filepath.Join(d.dataDirectory, launcher.FormatMemberName(index))
		if _, err := os.Stat(path + ".log"); err == nil {
			storedCount = index + 1
		}
		_, err := os.Stat(path)
		hasData = hasData || err == nil
	}
	if hasData && storedCount != 0 && storedCount != d.replicaCount {
		return true, fmt.Errorf("--data-dir %s has a cluster of %d replicas: pass --replicas %d, or another directory",
			d.dataDirectory, storedCount, storedCount)
	}
	return hasData, nil
}

// checkPorts keeps another server on the same ports from passing as a ready replica.
func (d *devCluster) checkPorts() error {
	for portIndex := range 2 * d.replicaCount {
		listener, err := net.Listen("tcp", d.getAddress(portIndex/2, portIndex%2))
		if err != nil {
			return fmt.Errorf("%w; choose another --base-port", err)
		}
		listener.Close()
	}
	return nil
}

// reportExits does not fail while a replica runs, so that the user can kill replicas and watch the rest.
// exits has the capacity of one exit per replica. All replicas exit when ctx ends.
func reportExits(ctx context.Context, output io.Writer, exits <-chan error) error {
	for range cap(exits) {
		exit := <-exits
		if ctx.Err() != nil {
			return nil
		}
		fmt.Fprintln(output, exit)
	}
	return errors.New("every replica has exited")
}

func (d *devCluster) startReplica(ctx context.Context, member launcher.Member, seeds, logPath string) (*launcher.Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	arguments := slices.Concat(member.BuildServeArguments(), []string{"--cluster", seeds}, d.serveFlags)
	command := launcher.BindToParent(exec.CommandContext(ctx, executable, arguments...))
	// Each replica sizes its request loops for its share of the cores.
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(runtime.GOMAXPROCS(0)/d.replicaCount, 1)))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = devStopTimeout
	return launcher.StartProcess(member.Name, command, logPath)
}
