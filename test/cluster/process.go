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
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"quorate/internal/cli"
	"quorate/internal/launcher"
	"quorate/internal/testutil"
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
	return launcher.BindToParent(command)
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
	// stateDirectory is that of a proxy. Tests reuse addresses for unrelated clusters, so they must not share one.
	stateDirectory string

	// latest is nil before the first Start.
	latest atomic.Pointer[launcher.Process]
}

// NewProcess returns a stopped process. When the test ends, it is killed, and
// a panic or a data race in its log fails the test.
func NewProcess(t testing.TB, name string, arguments ...string) *Process {
	p := &Process{Name: name, Arguments: arguments, t: t, logPath: t.TempDir() + "/" + name + ".log"}
	p.stateDirectory = testutil.MakeMemoryDirectory(t)
	t.Cleanup(func() {
		p.Kill()
		log := p.ReadLog()
		if crash := launcher.FindCrash(log); crash != "" {
			t.Errorf("%s failed:\n%s", name, crash)
		} else if lines := strings.Split(log, "\n"); t.Failed() && log != "" {
			t.Logf("end of the log of %s (%v):\n%s", name, p.latest.Load().Command.ProcessState, strings.Join(lines[max(len(lines)-printedLineCount, 0):], "\n"))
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
	command := BuildCommand(context.Background(), p.CommandPrefix, p.Arguments...)
	command.Env = slices.Concat(command.Env, []string{"QUORATE_STATE_DIR=" + p.stateDirectory}, p.Environment)
	process, err := launcher.StartProcess(p.Name, command, p.logPath)
	if err != nil {
		p.t.Fatal(err)
	}
	p.latest.Store(process)
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	process := p.latest.Load()
	return process != nil && process.IsRunning()
}

// GetPID returns the ID of the most recently started process.
func (p *Process) GetPID() int { return p.latest.Load().Command.Process.Pid }

// SendSignal does nothing unless the process is running.
func (p *Process) SendSignal(signal syscall.Signal) {
	if process := p.latest.Load(); process != nil {
		if err := process.Command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			p.t.Errorf("send %v to %s: %v", signal, p.Name, err)
		}
	}
}

// WaitForExit returns the exit code, which is -1 after a fatal signal.
func (p *Process) WaitForExit() int {
	p.t.Helper()
	process := p.latest.Load()
	if process == nil {
		return 0
	}
	select {
	case <-process.Exited:
	case <-time.After(Timeout):
		p.SendSignal(syscall.SIGQUIT)
		p.t.Fatalf("%s did not exit within %v", p.Name, Timeout)
	}
	return process.Command.ProcessState.ExitCode()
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
	return launcher.ReadLog(p.logPath)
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
