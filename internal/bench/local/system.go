package local

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Kind is the command-line dialect of a server.
type Kind int

// The kinds of servers.
const (
	Quorate Kind = iota
	Etcd
	Echo
)

// System is a server program with its extra flags.
type System struct {
	Name  string
	Kind  Kind
	Path  string
	Flags []string
}

// ParseSystem parses "NAME=PATH [FLAG...]". The PATH "echo-server" means this program's own echo server.
func ParseSystem(text string) (System, error) {
	name, commandLine, _ := strings.Cut(text, "=")
	fields := strings.Fields(commandLine)
	if name == "" || len(fields) == 0 || strings.ContainsAny(name, " /") {
		return System{}, fmt.Errorf("system is %q, expected NAME=PATH [FLAG...]", text)
	}
	system := System{Name: name, Path: fields[0], Flags: fields[1:]}
	var err error
	if system.Path == "echo-server" {
		system.Kind = Echo
		system.Path, err = os.Executable()
		return system, err
	}
	if system.Path, err = exec.LookPath(system.Path); err != nil {
		return System{}, fmt.Errorf("system %s: %w (`make build bin/etcd` builds the defaults)", name, err)
	}
	// Only the output matters: a program that rejects the flag is not etcd.
	if output, _ := exec.Command(system.Path, "--version").Output(); bytes.HasPrefix(output, []byte("etcd Version")) {
		system.Kind = Etcd
	}
	return system, nil
}

// replicaSettings is what differs between the command lines of a cluster's replicas.
type replicaSettings struct {
	index           int
	dataDirectory   string
	clientAddress   string
	peerAddresses   []string
	certificatePath string
	keyPath         string
}

func getReplicaName(index int) string {
	return fmt.Sprintf("n%d", index+1)
}

func (r *replicaSettings) formatMembers(scheme string) string {
	members := make([]string, len(r.peerAddresses))
	for index, address := range r.peerAddresses {
		members[index] = getReplicaName(index) + "=" + scheme + address
	}
	return strings.Join(members, ",")
}

func (s *System) buildCommandLine(r replicaSettings) []string {
	name, peerAddress := getReplicaName(r.index), r.peerAddresses[r.index]
	var arguments []string
	switch s.Kind {
	case Echo:
		arguments = []string{"echo-server", "--listen", r.clientAddress}
	case Quorate:
		arguments = []string{
			"serve", "--name", name, "--data-dir", r.dataDirectory,
			"--listen-client", r.clientAddress, "--listen-peer", peerAddress, "--cluster", r.formatMembers(""),
		}
	case Etcd:
		clientURL := "http://" + r.clientAddress
		if r.certificatePath != "" {
			clientURL = "https://" + r.clientAddress
		}
		arguments = []string{
			"--name", name, "--data-dir", r.dataDirectory,
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", "http://" + peerAddress, "--initial-advertise-peer-urls", "http://" + peerAddress,
			"--initial-cluster", r.formatMembers("http://"),
			// The default quota is below the fleet's data, and by default etcd never compacts.
			"--quota-backend-bytes", "17179869184", "--auto-compaction-retention", "5m",
			// etcd logs every slow request at the warning level, which would cost it CPU under load.
			"--log-level", "error",
		}
	}
	if r.certificatePath != "" {
		arguments = append(arguments, "--cert-file", r.certificatePath, "--key-file", r.keyPath)
	}
	commandLine := append([]string{s.Path}, arguments...)
	for _, flag := range s.Flags {
		commandLine = append(commandLine, strings.ReplaceAll(flag, "{name}", name))
	}
	return commandLine
}
