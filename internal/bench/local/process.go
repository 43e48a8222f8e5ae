// Package local starts clusters, proxies and load generators as processes on chosen cores of this machine.
package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxCoreCount = 1024

// Cores is a list of CPU numbers. An empty list means no restriction.
type Cores []int

// ParseCores parses a list such as "0-7,16".
func ParseCores(text string) (Cores, error) {
	var cores Cores
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCoreCount {
			return nil, fmt.Errorf("core list is %q, expected a form such as 0-7,16", text)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// GetAllowedCores returns the cores that this process may use.
func GetAllowedCores() (Cores, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	var cores Cores
	for core := range maxCoreCount {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// ExcludeCores returns the cores of c that are not in other.
func (c Cores) ExcludeCores(other Cores) Cores {
	return slices.DeleteFunc(slices.Clone(c), func(core int) bool { return slices.Contains(other, core) })
}

// GetPart returns part index of count equal parts, or all cores if there are fewer cores than parts.
func (c Cores) GetPart(index, count int) Cores {
	if len(c) < count {
		return c
	}
	return c[len(c)*index/count : len(c)*(index+1)/count]
}

// StartOnCores starts command on cores. The command is killed if this process dies.
func StartOnCores(command *exec.Cmd, cores Cores) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if len(cores) == 0 {
		return command.Start()
	}
	// A child inherits the affinity of the thread that forks it, in time for its runtime to size itself.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original, restricted unix.CPUSet
	for _, core := range cores {
		restricted.Set(core)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, &restricted)); err != nil {
		return fmt.Errorf("set CPU affinity to %v: %w", cores, err)
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &original))
}

// server is a running process that listens on address.
type server struct {
	address string
	logPath string
	command *exec.Cmd
	exited  chan struct{}
}

func startServer(commandLine []string, address, logPath string, cores Cores) (*server, error) {
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	s := &server{address: address, logPath: logPath, command: exec.Command(commandLine[0], commandLine[1:]...), exited: make(chan struct{})}
	s.command.Stdout, s.command.Stderr = log, log
	if err := StartOnCores(s.command, cores); err != nil {
		return nil, err
	}
	go func() {
		_ = s.command.Wait()
		close(s.exited)
	}()
	return s, nil
}

// checkRunning returns an error with the end of the log if the process has exited.
func (s *server) checkRunning() error {
	select {
	case <-s.exited:
		const tailBytes = 4000
		log, _ := os.ReadFile(s.logPath)
		return fmt.Errorf("%s ended with %v:\n%s", s.command, s.command.ProcessState, log[max(0, len(log)-tailBytes):])
	default:
		return nil
	}
}

// findFreeAddresses returns count loopback addresses below the ephemeral ports, which outgoing connections could take.
func findFreeAddresses(count int) ([]string, error) {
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
