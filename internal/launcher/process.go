// Package launcher starts replicas and proxies as child processes, for `quorate dev`, the benchmark and the tests.
package launcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

const readyPollInterval = 20 * time.Millisecond

// Process is one run of a server.
type Process struct {
	Name    string
	Command *exec.Cmd
	// Exited is closed when Command.ProcessState is set.
	Exited  <-chan struct{}
	logPath string
}

// BindToParent makes command die with this process. In a process group of its own, it does not also
// get the terminal's SIGINT, which would be its second signal.
func BindToParent(command *exec.Cmd) *exec.Cmd {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

// StartProcess starts command, and appends its output to the file logPath.
func StartProcess(name string, command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // ProcessState holds the outcome.
		close(exited)
	}()
	return &Process{Name: name, Command: command, Exited: exited, logPath: logPath}, nil
}

// IsRunning reports whether the process has not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	select {
	case <-p.Exited:
		return false
	default:
		return true
	}
}

// DescribeExit waits for the exit, and returns its status with the process's panic or last log line.
func (p *Process) DescribeExit() error {
	<-p.Exited
	log := ReadLog(p.logPath)
	if crash := FindCrash(log); crash != "" {
		return fmt.Errorf("%s ended (%v):\n%s", p.Name, p.Command.ProcessState, crash)
	}
	return fmt.Errorf("%s ended (%v); last log line: %s", p.Name, p.Command.ProcessState, log[strings.LastIndexByte(log, '\n')+1:])
}

// ReadLog returns the trimmed content of logPath, which is empty before the first start.
func ReadLog(logPath string) string {
	log, _ := os.ReadFile(logPath)
	return strings.TrimSpace(string(log))
}

// FindCrash returns the start of a panic, a fatal error or a data race in log, or "".
func FindCrash(log string) string {
	const maxCrashBytes = 8000
	for _, marker := range []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE"} {
		if offset := strings.Index("\n"+log, marker); offset >= 0 {
			return log[offset:min(offset+maxCrashBytes, len(log))]
		}
	}
	return ""
}

// CheckRunning returns the DescribeExit of the first process that has exited, or nil.
func CheckRunning(processes []*Process) error {
	for _, process := range processes {
		if !process.IsRunning() {
			return process.DescribeExit()
		}
	}
	return nil
}

// WaitUntilReady polls checkReady for the index of each process. It fails when any process exits or ctx ends.
func WaitUntilReady(ctx context.Context, processes []*Process, checkReady func(index int) error) error {
	for index, process := range processes {
		for err := checkReady(index); err != nil; err = checkReady(index) {
			if ctx.Err() != nil {
				return fmt.Errorf("%s is not ready: %w", process.Name, errors.Join(ctx.Err(), err))
			}
			if err := CheckRunning(processes); err != nil {
				return err
			}
			time.Sleep(readyPollInterval)
		}
	}
	return nil
}

// KillProcesses sends SIGKILL to all processes and waits for their exits.
func KillProcesses(processes []*Process) {
	for _, process := range processes {
		_ = process.Command.Process.Kill() // It fails only if the process has exited.
	}
	for _, process := range processes {
		<-process.Exited
	}
}
