package local

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"quorate/internal/launcher"
	"quorate/internal/transport/certs"
)

// Kind is the command-line dialect of a server.
type Kind int

// The kinds of servers.
const (
	Quorate Kind = iota
	Etcd
	Echo
	Relay
)

// System is a server program with its extra flags.
type System struct {
	Name  string
	Kind  Kind
	Path  string
	Flags []string
}

// ParseSystem parses "NAME=PATH [FLAG...]".
func ParseSystem(text string) (System, error) {
	name, commandLine, hasName := strings.Cut(text, "=")
	if !hasName || name == "" || strings.ContainsAny(name, " /") {
		return System{}, fmt.Errorf("system is %q, expected NAME=PATH [FLAG...]", text)
	}
	system, err := ParseProgram(commandLine)
	if err != nil {
		return System{}, fmt.Errorf("system %s: %w", name, err)
	}
	system.Name = name
	return system, nil
}

// ParseProgram parses "PATH [FLAG...]". The paths "echo-server" and "relay" mean this program's own commands.
func ParseProgram(commandLine string) (system System, err error) {
	fields := strings.Fields(commandLine)
	if len(fields) == 0 {
		return system, fmt.Errorf("program is %q, expected PATH [FLAG...]", commandLine)
	}
	system.Flags = fields[1:]
	if kind, isBuiltIn := map[string]Kind{"echo-server": Echo, "relay": Relay}[fields[0]]; isBuiltIn {
		system.Kind = kind
		system.Path, err = os.Executable()
		return system, err
	}
	if system.Path, err = exec.LookPath(fields[0]); err != nil {
		return system, fmt.Errorf("%w (`make build bin/etcd` builds the defaults)", err)
	}
	// Only the output matters: a program that rejects the flag is not etcd.
	if output, _ := exec.Command(system.Path, "--version").Output(); bytes.HasPrefix(output, []byte("etcd Version")) {
		system.Kind = Etcd
	}
	return system, nil
}

// BuildReplicaCommand returns the command line of members[index].
func (s *System) BuildReplicaCommand(members []launcher.Member, index int) []string {
	member := members[index]
	switch s.Kind {
	case Quorate:
		return s.buildCommandLine(member.Name, append(member.BuildServeArguments(), "--cluster", launcher.FormatSeeds(members, ""), "--pprof"))
	case Etcd:
		scheme := "http://"
		if member.ServerFiles.IsEnabled() {
			scheme = "https://"
		}
		return s.buildCommandLine(member.Name, []string{
			"--name", member.Name, "--data-dir", member.DataDirectory,
			"--listen-client-urls", scheme + member.ClientAddress, "--advertise-client-urls", scheme + member.ClientAddress,
			"--listen-peer-urls", scheme + member.PeerAddress, "--initial-advertise-peer-urls", scheme + member.PeerAddress,
			"--initial-cluster", launcher.FormatSeeds(members, scheme), "--enable-pprof",
			fmt.Sprint("--client-cert-auth=", member.ServerFiles.IsEnabled()),
			// The default quota is below the fleet's data, and by default etcd never compacts.
			"--quota-backend-bytes", "17179869184", "--auto-compaction-retention", "5m",
			// etcd logs every slow request at the warning level, which would cost it CPU under load.
			"--log-level", "error",
		}, launcher.BuildListenerFlags("--", member.ServerFiles), launcher.BuildListenerFlags("--peer-", member.PeerFiles))
	}
	return s.buildCommandLine(member.Name, []string{"echo-server", "--listen", member.ClientAddress})
}

// Proxy holds what differs between the command lines of proxies.
type Proxy struct {
	Name, Address            string
	Endpoints                []string
	ServerFiles, ClientFiles certs.Files
	// LendsIdentity makes the workers act as the user of ClientFiles.
	LendsIdentity bool
}

// BuildProxyCommand returns the command line of proxy.
func (s *System) BuildProxyCommand(proxy Proxy) []string {
	if s.Kind == Relay {
		return s.buildCommandLine(proxy.Name, []string{"relay", "--listen", proxy.Address}, launcher.BuildClientFlags(proxy.Endpoints, certs.Files{}))
	}
	arguments := []string{"proxy", "--listen", proxy.Address, "--pprof"}
	switch {
	case s.Kind == Etcd:
		arguments = []string{"grpc-proxy", "start", "--listen-addr", proxy.Address, "--advertise-client-url", proxy.Address, "--enable-pprof"}
	case proxy.LendsIdentity:
		arguments = append(arguments, "--lend-identity")
	}
	return s.buildCommandLine(proxy.Name, arguments, launcher.BuildListenerFlags("--", proxy.ServerFiles), launcher.BuildClientFlags(proxy.Endpoints, proxy.ClientFiles))
}

func (s *System) buildCommandLine(name string, argumentLists ...[]string) []string {
	commandLine := append([]string{s.Path}, slices.Concat(argumentLists...)...)
	for _, flag := range s.Flags {
		commandLine = append(commandLine, strings.ReplaceAll(flag, "{name}", name))
	}
	return commandLine
}
