package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"quorate/internal/launcher"
	"quorate/internal/transport/certs"
)

const readyTimeout = 2 * time.Minute

// Workspace is a temporary directory and the servers that use it. Their user owns the directory, which
// holds copies of their programs, because that user may be unable to reach the originals.
type Workspace struct {
	Directory string
	// Processes is in the order of the calls of StartServer.
	Processes []*launcher.Process
	// servers is parallel to Processes.
	servers []Server
	// credential is nil if servers run as this process's user.
	credential *syscall.Credential
	// programCopies maps the path of a program to that of its copy.
	programCopies map[string]string
}

// NewWorkspace creates a workspace. If this process is root, its servers run as userName.
func NewWorkspace(userName string) (w *Workspace, err error) {
	w = &Workspace{programCopies: map[string]string{}}
	if os.Geteuid() == 0 {
		account, err := user.Lookup(userName)
		if err != nil {
			return nil, fmt.Errorf("--run-as: %w", err)
		}
		userID, userErr := strconv.ParseUint(account.Uid, 10, 32)
		groupID, groupErr := strconv.ParseUint(account.Gid, 10, 32)
		if err := errors.Join(userErr, groupErr); err != nil {
			return nil, err
		}
		w.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	w.Directory, err = os.MkdirTemp("", "quorate-bench-")
	return w, err
}

// Close kills the servers and removes the directory.
func (w *Workspace) Close() {
	launcher.KillProcesses(w.Processes)
	_ = os.RemoveAll(w.Directory)
}

// GrantAccess makes the servers' user the owner of directory and its content.
func (w *Workspace) GrantAccess(directory string) error {
	if w.credential == nil {
		return nil
	}
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Lchown(path, int(w.credential.Uid), int(w.credential.Gid)))
	})
}

// NewCertificateGenerator returns a generator of certificates that outlast any run.
func NewCertificateGenerator(directory string) certs.Generator {
	return certs.Generator{Directory: directory, Now: time.Now(), Validity: 365 * 24 * time.Hour}
}

// CopyAuthorities returns a generator that issues into the workspace, with the CAs of caDirectory.
func (w *Workspace) CopyAuthorities(caDirectory string) (certs.Generator, error) {
	generator := NewCertificateGenerator(filepath.Join(w.Directory, "tls"))
	if _, err := os.Stat(certs.GetClientFiles(caDirectory, "root").TrustedCA); err != nil {
		return generator, fmt.Errorf("--ca-dir must be an output directory of `quorate tls`: %w", err)
	}
	return generator, os.CopyFS(generator.Directory, os.DirFS(caDirectory))
}

// Server describes a process to start.
type Server struct {
	Name, LogPath string
	// Address is where it listens for clients.
	Address string
	// CommandLine starts with the path of the program.
	CommandLine []string
	Cores       Cores
}

// StartServer starts server, and does not wait until it is ready.
func (w *Workspace) StartServer(server Server) error {
	process, err := w.startProcess(server)
	if process != nil {
		w.Processes = append(w.Processes, process)
		w.servers = append(w.servers, server)
	}
	return err
}

func (w *Workspace) startProcess(server Server) (process *launcher.Process, err error) {
	path, err := w.copyProgram(server.CommandLine[0])
	if err != nil {
		return nil, err
	}
	command := launcher.BindToParent(exec.Command(path, server.CommandLine[1:]...))
	command.SysProcAttr.Credential = w.credential
	// Each run has a new cluster, so a proxy must not find the one of an earlier run.
	command.Env = append(os.Environ(), "QUORATE_STATE_DIR="+filepath.Join(w.Directory, "proxy-state"))
	err = server.Cores.RunWithAffinity(func() (err error) {
		process, err = launcher.StartProcess(server.Name, command, server.LogPath)
		return err
	})
	return process, err
}

func (w *Workspace) copyProgram(path string) (string, error) {
	if copyPath, isCopied := w.programCopies[path]; isCopied {
		return copyPath, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	copyPath := filepath.Join(w.Directory, fmt.Sprint("bin", len(w.programCopies)), filepath.Base(path))
	w.programCopies[path] = copyPath
	return copyPath, errors.Join(os.Mkdir(filepath.Dir(copyPath), 0o700), os.WriteFile(copyPath, content, 0o700), w.GrantAccess(filepath.Dir(copyPath)))
}

// WaitUntilReady polls checkReady for each of addresses, which belong to the servers that started last.
func (w *Workspace) WaitUntilReady(ctx context.Context, addresses []string, checkReady func(address string) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return launcher.WaitUntilReady(ctx, w.Processes[len(w.Processes)-len(addresses):], func(index int) error { return checkReady(addresses[index]) })
}

// ListPIDs returns the IDs of processes.
func ListPIDs(processes []*launcher.Process) (pids []int) {
	for _, process := range processes {
		pids = append(pids, process.Command.Process.Pid)
	}
	return pids
}

// CheckListening returns nil if address accepts a connection.
func CheckListening(address string) error {
	network, target := launcher.SplitNetwork(address)
	connection, err := net.Dial(network, target)
	if err != nil {
		return err
	}
	return connection.Close()
}

// FindFreeAddresses returns count loopback addresses below the ephemeral ports, which outgoing connections could take.
func FindFreeAddresses(count int) ([]string, error) {
	const firstPort, portCount = 12000, 20000
	var addresses []string
	start := rand.IntN(portCount)
	for offset := 0; offset < portCount && len(addresses) < count; offset++ {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(start+offset)%portCount)
		if listener, err := net.Listen("tcp", address); err == nil {
			addresses = append(addresses, address)
			_ = listener.Close()
		}
	}
	if len(addresses) < count {
		return nil, fmt.Errorf("found %d free ports, expected %d", len(addresses), count)
	}
	return addresses, nil
}
