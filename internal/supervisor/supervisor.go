// Package supervisor runs the command of `quorate lock`, and ends all its processes before the lock can pass on.
//
// The command's parent is a guard process. The guard and the Supervisor each keep the schedule if the other is stopped or killed.
package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/client"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/processtree"
)

// scheduleInterval is how often the guard learns of renewals. It is well below the shortest TTL.
const scheduleInterval = 100 * time.Millisecond

// killTimeout bounds the wait for killed processes once the lock cannot be retained. One of another user never ends.
const killTimeout = 10 * time.Second

var errUnkillable = errors.New("a process of the command cannot be killed")

// Supervisor is the side of `lock` in its exchange with the guard. It does the guard's work if that is stopped or killed.
type Supervisor struct {
	holder   *client.Lock
	job      *jobControl
	schedule guardSchedule
	retainer lockRetainer

	// earlierChildIDs are the children that precede the guard.
	earlierChildIDs []int
	guardID         int
	hasPIDNamespace bool
	// guardStartTime is in clock ticks.
	guardStartTime           uint64
	schedulePipe, reportPipe *os.File
	// outputPipe is nil without Command.Output. outputEnd is closed when all of its data has been copied, or after an error.
	outputPipe *os.File
	outputEnd  chan struct{}
	// hasDiedOfInterrupt is that of guardReport.
	hasDiedOfInterrupt bool

	// isLost is true once the command must stop because of the lease or the lock. schedule.KillTime then no longer advances.
	isLost                bool
	lossTime              time.Duration
	isInterrupted         bool
	wasLostWhileSuspended bool
	// wasInterruptedByKeyboard is set when the command has ended.
	wasInterruptedByKeyboard bool
	// startErr is nil or ErrNotStarted.
	startErr error

	// tenure ends when the command must end because of the lock. It outlasts the suspensions of a suspendable command.
	tenure context.Context
	// stopLimiter paces the SIGSTOP that this process sends in case the guard cannot.
	stopLimiter rate.Sometimes
}

// Command describes the program that runs under a lock.
type Command struct {
	Arguments, Environment []string
	// Input replaces the standard input, unless it is nil.
	Input *os.File
	// Output, unless it is nil, receives the standard output through a pipe. The command then lasts until the end of that
	// pipe, and its exit code is 0 only if Output has received all of it.
	// A termination signal can end a filter and so truncate it, which neither that code nor the end of the pipe shows.
	// Output must neither block nor fail.
	Output io.Writer
	// HasPIDNamespace lets the kernel end all its processes when the guard ends. It is off by default, because the command then sees no
	// other process and, unless it is root, cannot use sudo. Turn it on for a command that needs neither (journal/lock-descendants.md).
	HasPIDNamespace bool
	// ReleasesAtExit lets the host proxy release the lock once this process and the guard have exited. It is off by
	// default, because a descendant can outlive both. Turn it on with HasPIDNamespace, or for a command whose
	// descendants stay in its process group (journal/release-at-exit.md).
	ReleasesAtExit bool
	// IsSuspendable stops all its processes while the lock is in doubt, so that an outage does not end the command.
	// It is off by default, because a stopped command keeps what it holds elsewhere, and its peers may time out.
	// Turn it on for a long command that tolerates a pause (journal/suspension.md).
	IsSuspendable bool
}

// Start starts command as the child of a guard process. config lets either process renew the lease of holder.
func Start(holder *client.Lock, config client.Config, command Command) (*Supervisor, error) {
	reserveThreads()
	input := cmp.Or(command.Input, os.Stdin)
	s := &Supervisor{holder: holder, job: openJobControl(input), earlierChildIDs: processtree.ListChildren(os.Getpid()), hasPIDNamespace: command.HasPIDNamespace}
	s.schedule = guardSchedule{GracePeriod: holder.GetTTL() / 5, IsForeground: s.job.isLent}
	s.schedule.IsSuspendable = command.IsSuspendable
	s.stopLimiter.Interval = s.schedule.GracePeriod / 2
	s.retainer.lockDescription = lockDescription{
		Config: config, Key: []byte(holder.Key), Token: holder.Token, LeaseID: int64(holder.GetLease()), TTL: holder.GetTTL(),
	}
	holder.DeferRevocation()
	scheduleEnd, schedulePipe, scheduleErr := os.Pipe()
	reportPipe, reportEnd, reportErr := os.Pipe()
	if err := errors.Join(scheduleErr, reportErr, adoptOrphans()); err != nil {
		return nil, err
	}
	s.schedulePipe, s.reportPipe = schedulePipe, reportPipe
	arguments := []string{os.Args[0], GuardCommandName}
	for _, guardEnd := range []*os.File{scheduleEnd, reportEnd} {
		// The copy is inherited. ExtraFiles would replace descriptor 3, which the caller may have opened for the command.
		descriptor, err := syscall.Dup(int(guardEnd.Fd()))
		if err := errors.Join(err, guardEnd.Close()); err != nil {
			return nil, err
		}
		defer syscall.Close(descriptor)
		arguments = append(arguments, strconv.Itoa(descriptor))
	}
	output := os.Stdout
	if command.Output != nil {
		var err error
		if output, err = s.startOutputCopy(command.Output); err != nil {
			return nil, err
		}
		defer output.Close()
	}
	guard := &exec.Cmd{
		// An upgrade may have replaced the file of os.Executable.
		Path: "/proc/self/exe", Args: append(arguments, command.Arguments...),
		Stdin: input, Stdout: output, Stderr: os.Stderr, Env: command.Environment,
		// A shell stops or kills the whole group of a job.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if command.HasPIDNamespace {
		requestNamespace(guard.SysProcAttr)
	}
	if err := guard.Start(); err != nil && command.HasPIDNamespace {
		return nil, fmt.Errorf("create a PID namespace, which needs CAP_SYS_ADMIN for root and user namespaces for others: %w", err)
	} else if err != nil {
		return nil, err
	}
	s.guardID = guard.Process.Pid
	if command.ReleasesAtExit {
		// Each of the two ends the command if the other is killed.
		if err := holder.BindToProcesses(holder.Context(), os.Getpid(), s.guardID); err != nil {
			return nil, errors.Join(err, guard.Process.Kill())
		}
	}
	// Unlike an argument or a variable, the pipe does not show the password in /proc.
	if err := json.NewEncoder(schedulePipe).Encode(s.retainer.lockDescription); err != nil { //nolint:staticcheck // Config.TLS is nil.
		return nil, err
	}
	stat, err := processtree.ReadStat(s.guardID)
	s.guardStartTime = stat.Starttime
	return s, err
}

// WaitForCommand returns when the command and all its descendants have ended. The end of ctx terminates them,
// unless its cause is a Ctrl-C that the command has missed, which is only forwarded.
// It returns ErrNotStarted if the guard could not execute the command.
func (s *Supervisor) WaitForCommand(ctx context.Context) (exitCode int, err error) {
	defer s.schedulePipe.Close()
	defer s.reportPipe.Close()
	defer s.closeJobControl()
	defer s.stopOutputCopy()
	descendants, killLimiter := newDescendantSet(s.guardID, 0), newKillLimiter()
	statuses, reports := descendants.reapChildren(s.guardID, false), readMessages[guardReport](s.reportPipe)
	hasGuardEnded, isFinished := false, false
	s.tenure = s.holder.Context()
	if s.schedule.IsSuspendable {
		var stopFollowing func()
		s.tenure, stopFollowing = followTenure(s.holder)
		defer stopFollowing()
	}
	for interrupted, lost := ctx.Done(), s.tenure.Done(); !isFinished || !hasGuardEnded; {
		s.updateSchedule()
		writeMessage(s.schedulePipe, s.schedule)
		select {
		case <-time.After(s.schedule.getPollInterval(s.schedule.KillTime)):
			reapOrphansOfNamespace(s.guardID)
			if !s.schedule.isSuspended() && !s.wasLostWhileSuspended {
				s.job.resumeCommand()
			}
		case <-interrupted:
			interrupted = nil
			s.handleContextEnd()
			lost = s.tenure.Done()
		case received := <-s.job.terminationSignals:
			s.handleSignal(received)
			lost = s.tenure.Done()
		case <-lost:
			lost = nil
			s.markLost()
		case report, isOpen := <-reports:
			if isFinished = isFinished || report.IsFinished; !isOpen {
				reports = nil
			}
			s.handleReport(report)
		case <-s.job.terminalRequests:
			s.job.handleTerminalRequest()
		case <-s.outputEnd:
			s.outputEnd = nil
			s.schedule.IsOutputOpen = false
		case status := <-statuses:
			if status.Stopped() {
				_ = syscall.Kill(s.guardID, syscall.SIGCONT)
				continue
			}
			// The processes that a killed guard has left are now children of this one.
			exitCode, hasGuardEnded, statuses = getExitCode(status), true, nil
			descendants.rootID, descendants.minStartTime, descendants.processes = os.Getpid(), s.guardStartTime, nil
			descendants.earlierChildIDs = s.earlierChildIDs
		}
		if hasGuardEnded {
			// No child is reaped during a scan, which therefore finds at least a zombie while any descendant exists.
			reapExitedChildren()
		}
		now := clock.ReadBootTime()
		if isOrphaned := hasGuardEnded && reports == nil; !isFinished && (isOrphaned || s.isLost && now >= s.schedule.KillTime) {
			killLimiter.Do(func() { isFinished = !descendants.sendSignals(syscall.SIGKILL) && isOrphaned })
		}
		if s.schedule.IsSuspendable && !hasGuardEnded {
			s.stopOverdueCommand(descendants)
		} else if !isFinished {
			s.retainer.checkDescendants(descendants, s.schedule)
		}
		if !isFinished && s.isLost && now > s.lossTime+s.schedule.GracePeriod+killTimeout && !s.retainer.isRenewing.Load() {
			return 0, fmt.Errorf("%w: %w", errUnkillable, s.GetLossCause())
		}
	}
	if exitCode == 0 && !s.waitForOutputEnd(ctx) {
		exitCode = signalExitCodeBase + int(syscall.SIGTERM)
	}
	s.wasInterruptedByKeyboard = s.job.isLent && exitCode == signalExitCodeBase+int(syscall.SIGINT)
	return exitCode, s.startErr
}

// WasInterruptedByKeyboard reports whether the command had the terminal and ended with the exit code of SIGINT.
// Ctrl-C signals only the process group that has the terminal, so this process has then received no signal.
func (s *Supervisor) WasInterruptedByKeyboard() bool { return s.wasInterruptedByKeyboard }

// HasDiedOfInterrupt reports whether SIGINT has ended the command, which may also exit with that code by itself.
func (s *Supervisor) HasDiedOfInterrupt() bool { return s.hasDiedOfInterrupt }

func (s *Supervisor) updateSchedule() {
	s.schedule.FollowsStop = s.job.isWithheld()
	// The last tenth of the TTL covers NTP's largest slew, 1/12.
	if !s.isLost {
		s.schedule.KillTime = clock.ReadBootTime() + s.holder.GetRemainingTTL() - s.holder.GetTTL()/10
	}
	if s.schedule.TerminateTime = s.schedule.KillTime - s.schedule.GracePeriod; s.isInterrupted {
		s.schedule.TerminateTime = 0
	}
}

func (s *Supervisor) handleReport(report guardReport) {
	switch {
	case report.HasStartFailed:
		s.startErr = ErrNotStarted
	case report.HasDiedOfInterrupt:
		s.hasDiedOfInterrupt = true
	case report.IsOverdue:
		s.markLost()
	case report.StopSignal != 0 && !s.isLost && !s.isInterrupted && !s.schedule.isSuspended():
		if commandID, err := s.findCommandID(report); err == nil {
			s.job.handleStop(commandID, syscall.Signal(report.StopSignal))
		}
	}
}

func (s *Supervisor) findCommandID(report guardReport) (int, error) {
	if s.hasPIDNamespace {
		return findChildByInnerID(s.guardID, int(report.CommandID))
	}
	return int(report.CommandID), nil
}

// handleContextEnd leaves the decision to handleSignal if jobControl has received a termination signal.
func (s *Supervisor) handleContextEnd() {
	if s.isInterrupted || s.schedule.InterruptCount > 0 {
		return
	}
	if s.job.catchTerminationSignals(); len(s.job.terminationSignals) == 0 {
		s.markInterrupted()
	}
}

// handleSignal only forwards a SIGINT that the command would have received with the terminal.
func (s *Supervisor) handleSignal(received os.Signal) {
	if received == syscall.SIGINT && s.job.isWithheld() && !s.schedule.isSuspended() {
		s.schedule.InterruptCount++
	} else if !s.isInterrupted {
		s.markInterrupted()
	}
}

// closeJobControl leaves the signals of an interrupted run to the timer of markInterrupted, which protects the release too.
func (s *Supervisor) closeJobControl() {
	if s.job.closeTerminal(); !s.isInterrupted {
		signal.Stop(s.job.terminationSignals)
	}
}

// SignalRepetitionInterval is the time within which a further termination signal counts as a copy of the first.
const SignalRepetitionInterval = time.Second

// markInterrupted also ends the choice of suspension, because a stopped command could not terminate.
func (s *Supervisor) markInterrupted() {
	s.isInterrupted = true
	// A later signal may end this process.
	terminationSignals := s.job.terminationSignals
	time.AfterFunc(SignalRepetitionInterval, func() { signal.Stop(terminationSignals) })
	if s.schedule.isSuspended() {
		s.markLost()
	} else if !s.isLost {
		s.schedule.IsSuspendable = false
		s.tenure = s.holder.Context()
	}
}

func (s *Supervisor) markLost() {
	if !s.isLost {
		s.isLost, s.lossTime = true, clock.ReadBootTime()
		s.schedule.KillTime = min(s.schedule.KillTime, s.lossTime+s.schedule.GracePeriod)
		s.wasLostWhileSuspended = s.schedule.isSuspended()
		if s.wasLostWhileSuspended {
			s.schedule.KillTime = min(s.schedule.KillTime, s.lossTime)
		}
		s.schedule.IsSuspendable = false
	}
}

// GetLossCause returns why the command had to stop, or nil.
func (s *Supervisor) GetLossCause() error {
	// Err checks the deadline again, because this process may have been paused while the command ran.
	if s.isLost || !s.schedule.IsSuspendable && s.tenure.Err() != nil {
		// A renewal can arrive just after the guard has acted.
		return cmp.Or(context.Cause(s.tenure), client.ErrLeaseUnconfirmed)
	}
	return nil
}
