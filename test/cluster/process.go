// Package cluster runs real quorate processes for tests.
//
// The test binary is also the quorate binary: the harness executes it again with
// runMainVariable set. So -race covers the replicas, and Go's test cache sees their source.
package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"quorate/internal/cli"
)

const (
	runMainVariable = "RUN_QUORATE_MAIN"
	// Timeout bounds every wait of the harness.
	Timeout          = 60 * time.Second
	pollInterval     = 20 * time.Millisecond
	pauseTimeout     = 5 * time.Second
	printedLineCount = 40
)

func init() {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(cli.Execute())
	}
}

// BuildCommand returns the command `quorate arguments...`, run through prefix. It is killed if the test binary dies.
func BuildCommand(ctx context.Context, prefix []string, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	if err != nil {
		panic(fmt.Sprintf("find the test binary: %v", err))
	}
	commandLine := slices.Concat(prefix, []string{executable}, arguments)
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), runMainVariable+"=1", "GORACE=atexit_sleep_ms=0")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunQuorate runs `quorate arguments...` and returns its standard output. The error holds its standard error.
func RunQuorate(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return runCommand(BuildCommand(ctx, nil, arguments...))
}

func runCommand(command *exec.Cmd) (string, error) {
	output, err := command.Output()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%q: %w: %s", command.Args[1:], err, exitErr.Stderr)
	}
	return string(output), err
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s: %v", Timeout, description, err)
		}
	}
}

// Process is a quorate server that can be started repeatedly. Its fields apply to the next Start.
type Process struct {
	Name      string
	Arguments []string
	// CommandPrefix must execute the command in the same process, as `ip netns exec NAME` does.
	CommandPrefix []string
	// Environment holds further NAME=VALUE entries.
	Environment []string

	t       testing.TB
	logPath string

	mutex   sync.Mutex
	command *exec.Cmd
	exited  chan struct{}
}

// NewProcess returns a stopped process. When the test ends, it is killed, and
// a panic or a data race in its log fails the test.
func NewProcess(t testing.TB, name string, arguments ...string) *Process {
	p := &Process{Name: name, Arguments: arguments, t: t, logPath: t.TempDir() + "/" + name + ".log"}
	t.Cleanup(func() {
		p.Kill()
		log := p.ReadLog()
		for _, marker := range []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE"} {
			if offset := strings.Index("\n"+log, marker); offset >= 0 {
				t.Errorf("%s failed:\n%s", name, log[offset:min(offset+8000, len(log))])
				return
			}
		}
		if lines := strings.Split(log, "\n"); t.Failed() {
			t.Logf("end of the log of %s:\n%s", name, strings.Join(lines[max(len(lines)-printedLineCount, 0):], "\n"))
		}
	})
	return p
}

// Start starts the process, and does not wait until it is ready.
func (p *Process) Start() {
	p.t.Helper()
	if p.IsRunning() {
		p.t.Fatalf("%s is already running", p.Name)
	}
	logFile, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		p.t.Fatal(err)
	}
	command := BuildCommand(context.Background(), p.CommandPrefix, p.Arguments...)
	command.Env = append(command.Env, p.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		p.t.Fatalf("start %s: %v", p.Name, err)
	}
	exited := make(chan struct{})
	p.mutex.Lock()
	p.command, p.exited = command, exited
	p.mutex.Unlock()
	go func() {
		fmt.Fprintf(logFile, "--- process ended: error %v\n", command.Wait())
		logFile.Close()
		close(exited)
	}()
}

func (p *Process) getState() (*exec.Cmd, chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.command, p.exited
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	command, exited := p.getState()
	select {
	case <-exited:
		return false
	default:
		return command != nil
	}
}

// GetPID returns the ID of the most recently started process.
func (p *Process) GetPID() int {
	command, _ := p.getState()
	return command.Process.Pid
}

// SendSignal does nothing unless the process is running.
func (p *Process) SendSignal(signal syscall.Signal) {
	if command, _ := p.getState(); command != nil {
		if err := command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			p.t.Errorf("send %v to %s: %v", signal, p.Name, err)
		}
	}
}

// WaitForExit returns the exit code, which is -1 after a fatal signal.
func (p *Process) WaitForExit() int {
	p.t.Helper()
	command, exited := p.getState()
	if command == nil {
		return 0
	}
	select {
	case <-exited:
	case <-time.After(Timeout):
		p.SendSignal(syscall.SIGQUIT)
		p.t.Fatalf("%s did not exit within %v", p.Name, Timeout)
	}
	return command.ProcessState.ExitCode()
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.t.Helper()
	p.SendSignal(syscall.SIGKILL)
	p.WaitForExit()
}

// Stop sends SIGTERM and expects the exit code 0.
func (p *Process) Stop() {
	p.t.Helper()
	p.SendSignal(syscall.SIGTERM)
	if exitCode := p.WaitForExit(); exitCode != 0 {
		p.t.Errorf("exit code of %s after SIGTERM is %d, expected 0", p.Name, exitCode)
	}
}

// Pause sends SIGSTOP and waits until it has taken effect. The kernel delivers it to one thread, and
// the others go on serving until that one is scheduled. The wait is bounded, because a Resume may overlap it.
func (p *Process) Pause() {
	p.SendSignal(syscall.SIGSTOP)
	for deadline := time.Now().Add(pauseTimeout); p.IsRunning() && !p.isPaused() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// isPaused reports whether every thread has stopped, or is in an uninterruptible call after which it stops.
func (p *Process) isPaused() bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.GetPID()))
	return !slices.ContainsFunc(paths, func(path string) bool {
		status, _ := os.ReadFile(path)
		return bytes.Contains(status, []byte("State:\tR")) || bytes.Contains(status, []byte("State:\tS"))
	})
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.SendSignal(syscall.SIGCONT) }

// ReadLog returns the output of all runs so far.
func (p *Process) ReadLog() string {
	log, _ := os.ReadFile(p.logPath)
	return string(bytes.TrimSpace(log))
}

// WaitForLog waits until the log contains text.
func (p *Process) WaitForLog(text string) {
	p.t.Helper()
	WaitUntil(p.t, fmt.Sprintf("%s logs %q", p.Name, text), func() error {
		if !strings.Contains(p.ReadLog(), text) {
			return errors.New("text is absent")
		}
		return nil
	})
}
