package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	devPortStride   = 10
	devMaxReplicas  = 9
	devPollInterval = 50 * time.Millisecond
	devStopTimeout  = 15 * time.Second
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

func getDevName(index int) string { return fmt.Sprintf("n%d", index+1) }

func (d *devCluster) getLogPath(index int) string {
	return filepath.Join(d.dataDirectory, getDevName(index)+".log")
}

func (d *devCluster) runReplicas(ctx context.Context, output io.Writer) error {
	if d.replicaCount < 1 || d.replicaCount > devMaxReplicas {
		return fmt.Errorf("--replicas is %d, expected 1 to %d", d.replicaCount, devMaxReplicas)
	}
	if err := d.checkPorts(); err != nil {
		return err
	}
	if d.dataDirectory == "" {
		directory, err := os.MkdirTemp("", "quorate-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		d.dataDirectory = directory
		d.serveFlags = append([]string{"--witness-dir", filepath.Join(directory, "witness")}, d.serveFlags...)
	}
	if err := os.MkdirAll(d.dataDirectory, 0o700); err != nil {
		return err
	}

	var processes sync.WaitGroup
	defer processes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exits := make(chan error, d.replicaCount)
	var endpoints []string
	for index := range d.replicaCount {
		process, err := d.startReplica(ctx, index)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s  pid %d  log %s\n", getDevName(index), process.Process.Pid, d.getLogPath(index))
		endpoints = append(endpoints, d.getAddress(index, 0))
		processes.Go(func() { exits <- d.describeExit(index, process.Wait()) })
	}
	return superviseReplicas(ctx, output, endpoints, exits)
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

// superviseReplicas fails if a replica exits before the cluster is ready. Later
// exits are only reported, so that the user can kill replicas and watch the rest.
func superviseReplicas(ctx context.Context, output io.Writer, endpoints []string, exits <-chan error) error {
	ready := make(chan struct{})
	go func() {
		for _, endpoint := range endpoints {
			for ctx.Err() == nil && !isEndpointReady(ctx, endpoint) {
				time.Sleep(devPollInterval)
			}
		}
		close(ready)
	}()
	for runningCount := len(endpoints); runningCount > 0; {
		var exit error
		select {
		case <-ctx.Done():
		case <-ready:
		case exit = <-exits:
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case exit == nil:
			ready = nil
			fmt.Fprintf(output, "ready: %s\n", strings.Join(endpoints, ","))
		case ready != nil:
			return exit
		default:
			runningCount--
			fmt.Fprintln(output, exit)
		}
	}
	return errors.New("every replica has exited")
}

func (d *devCluster) startReplica(ctx context.Context, index int) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(d.getLogPath(index), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	seeds := make([]string, d.replicaCount)
	for seedIndex := range seeds {
		seeds[seedIndex] = getDevName(seedIndex) + "=" + d.getAddress(seedIndex, 1)
	}
	arguments := []string{
		"serve", "--name", getDevName(index), "--data-dir", filepath.Join(d.dataDirectory, getDevName(index)),
		"--listen-client", d.getAddress(index, 0), "--listen-peer", d.getAddress(index, 1), "--cluster", strings.Join(seeds, ","),
	}
	process := exec.CommandContext(ctx, executable, append(arguments, d.serveFlags...)...)
	// Each replica sizes its request loops for its share of the cores.
	process.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(runtime.GOMAXPROCS(0)/d.replicaCount, 1)))
	process.Stdout, process.Stderr = logFile, logFile
	// In a process group of its own, a replica does not also get the terminal's SIGINT, which would be its second signal.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.WaitDelay = devStopTimeout
	return process, process.Start()
}

func (d *devCluster) describeExit(index int, waitErr error) error {
	log, _ := os.ReadFile(d.getLogPath(index))
	text := strings.TrimSpace(string(log))
	status := "exit status 0"
	if waitErr != nil {
		status = waitErr.Error()
	}
	return fmt.Errorf("%s ended (%s); last log line: %s", getDevName(index), status, text[strings.LastIndexByte(text, '\n')+1:])
}

func isEndpointReady(ctx context.Context, endpoint string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+endpoint+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}
