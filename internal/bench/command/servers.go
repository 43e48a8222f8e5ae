package command

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/bench/echo"
	"quorate/internal/bench/local"
	"quorate/internal/launcher"
	"quorate/internal/transport/netaddr"
)

// serveUntilDone runs serve on a listener of address, which closes when ctx ends.
func serveUntilDone(ctx context.Context, address string, serve func(net.Listener) error) error {
	listener, err := net.Listen(launcher.SplitNetwork(address))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	if err := serve(listener); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// serveEcho is serveUntilDone, with this machine's clock on the UDP port of address.
func serveEcho(ctx context.Context, address string, serve func(net.Listener) error) error {
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	go echo.ServeClock(connection, time.Now)
	return serveUntilDone(ctx, address, serve)
}

func newEchoServerCommand() *cobra.Command {
	var address string
	var useGoroutines bool
	command := &cobra.Command{
		Use: "echo-server", Short: "Serve the echo workload", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if useGoroutines {
				return serveEcho(command.Context(), address, echo.ServeGoroutines)
			}
			loopCount := runtime.GOMAXPROCS(0)
			runtime.GOMAXPROCS(loopCount + spareProcessorCount)
			return serveEcho(command.Context(), address, func(listener net.Listener) error { return echo.ServeEpoll(listener, loopCount) })
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:2379", "address to listen on")
	command.Flags().BoolVar(&useGoroutines, "goroutines", false, "use a goroutine per connection instead of an epoll loop per core")
	return command
}

func newRelayCommand() *cobra.Command {
	var address, endpointList string
	command := &cobra.Command{
		Use: "relay", Short: "Copy bytes to and from other endpoints: the lower bound for a proxy's CPU time", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			endpoints, _, err := netaddr.ParseEndpoints(endpointList)
			if err != nil {
				return err
			}
			runtime.GOMAXPROCS(1)
			return serveUntilDone(command.Context(), address, func(listener net.Listener) error { return echo.ServeRelay(listener, endpoints) })
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:2379", "HOST:PORT or unix:PATH to listen on")
	command.Flags().StringVar(&endpointList, "endpoints", "", "HOST:PORT of each upstream server")
	return command
}

// replicaMachine is one machine of a cluster that spans several.
type replicaMachine struct {
	program                                       string
	machines                                      []string
	index, clientPort                             int
	caDirectory, dataDirectory, logPath, userName string
}

func newReplicaCommand() *cobra.Command {
	var m replicaMachine
	command := &cobra.Command{
		Use: "replica", Short: "Run this machine's replica of Quorate or etcd, and an echo server", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return m.runReplica(command.Context()) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&m.program, "program", "bin/quorate", "'PATH [FLAG...]' of quorate or etcd")
	flags.Var(netaddr.NewListFlag(&m.machines), "machines", "IP address of each replica's machine")
	flags.IntVar(&m.index, "index", 0, "index of this machine in --machines")
	flags.IntVar(&m.clientPort, "port", 2379, "client port; the next one is for peers, and the one after that for the echo server")
	flags.StringVar(&m.caDirectory, "ca-dir", "", "use mutual TLS, with the CAs in this output `directory` of quorate tls")
	flags.StringVar(&m.dataDirectory, "data-dir", "quorate-bench-data", "parent `directory` of the replica's data, which is kept")
	flags.StringVar(&m.logPath, "log", "replica.log", "`file` that the replica's output is appended to")
	addUserFlag(flags, &m.userName)
	return command
}

func (m *replicaMachine) getAddress(index, portOffset int) string {
	return net.JoinHostPort(m.machines[index], strconv.Itoa(m.clientPort+portOffset))
}

func (m *replicaMachine) runReplica(ctx context.Context) error {
	if m.index < 0 || m.index >= len(m.machines) {
		return fmt.Errorf("--index is %d, expected an index into the %d addresses of --machines", m.index, len(m.machines))
	}
	program, err := local.ParseProgram(m.program)
	if err != nil {
		return err
	}
	workspace, err := local.NewWorkspace(m.userName)
	if err != nil {
		return err
	}
	defer workspace.Close()
	members := make([]launcher.Member, len(m.machines))
	for index := range members {
		members[index] = launcher.Member{Name: launcher.FormatMemberName(index), ClientAddress: m.getAddress(index, 0), PeerAddress: m.getAddress(index, 1)}
	}
	member := &members[m.index]
	ownedDirectory := filepath.Join(m.dataDirectory, member.Name)
	member.DataDirectory = filepath.Join(ownedDirectory, "data")
	if m.caDirectory != "" {
		generator, err := workspace.CopyAuthorities(m.caDirectory)
		if err != nil {
			return err
		}
		if err := local.IssueMemberFiles(generator, member, m.machines[m.index]); err != nil {
			return err
		}
	}
	if err := errors.Join(os.MkdirAll(ownedDirectory, 0o755), workspace.GrantAccess(ownedDirectory), workspace.GrantAccess(workspace.Directory)); err != nil {
		return err
	}
	if err := workspace.StartServer(local.Server{Name: member.Name, LogPath: m.logPath, CommandLine: program.BuildReplicaCommand(members, m.index)}); err != nil {
		return err
	}
	outcomes := make(chan error, 2)
	go func() { outcomes <- workspace.Processes[0].DescribeExit() }()
	go func() { outcomes <- serveEcho(ctx, m.getAddress(m.index, 2), echo.ServeGoroutines) }()
	return <-outcomes
}
