package supervisor

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/time/rate"

	"quorate/client"
	"quorate/internal/platform/clock"
)

// suspension is the guard's state of a suspendable command.
type suspension struct {
	// isActive means that the command has been stopped, by either process, and not continued.
	isActive bool
	// stopCount is that of the latest schedule.
	stopCount uint32
	// stopLimiter paces the repetitions of SIGSTOP, for processes that a scan has missed or that another has continued.
	stopLimiter *rate.Sometimes
	// isDenied means that a process belongs to another user or is hidden, and so cannot be stopped.
	isDenied bool
}

// applySchedule stops or continues the command. It returns false if the command is subject to SIGTERM and SIGKILL.
// isRunning is false once the command has exited or has been told to.
func (s *suspension) applySchedule(
	schedule guardSchedule, isRunning bool, descendants *descendantSet,
) (isSuspendable bool) {
	isSuspended := schedule.isSuspended()
	if !s.isActive && (isSuspended && isRunning || schedule.StopCount > s.stopCount) {
		s.isActive = true
		s.stopLimiter = &rate.Sometimes{First: 5, Interval: groupBindInterval}
	}
	s.stopCount = schedule.StopCount
	switch {
	case !schedule.IsSuspendable || !isRunning || s.isDenied:
		return false
	case isSuspended:
		s.stopLimiter.Do(func() {
			descendants.sendSignals(syscall.SIGSTOP)
			s.isDenied = !descendants.canStopAll()
		})
	case s.isActive:
		descendants.sendSignals(syscall.SIGCONT)
		s.isActive = false
	}
	return !s.isDenied
}

// followTenure returns a context that ends with the cause of the loss of holder, and reports its suspensions.
func followTenure(holder *client.Lock) (tenure context.Context, stop func()) {
	tenure, cancel := context.WithCancelCause(context.Background())
	followCtx, stop := context.WithCancel(context.Background())
	go func() {
		wasSuspended := false
		err := holder.RunSuspendable(followCtx, func(ctx context.Context) error {
			if wasSuspended {
				go printNotice("lock confirmed, command continued")
			}
			<-ctx.Done()
			wasSuspended = errors.Is(context.Cause(ctx), client.ErrSuspended)
			if wasSuspended {
				go printNotice("no lease renewal was acknowledged in time, command suspended")
			}
			return ctx.Err()
		})
		if followCtx.Err() == nil {
			cancel(err)
		}
	}()
	return tenure, stop
}

// stopOverdueCommand stops the command halfway between TerminateTime and KillTime, in case the guard has not.
func (s *Supervisor) stopOverdueCommand(descendants *descendantSet) {
	s.updateSchedule()
	if clock.ReadBootTime() >= s.schedule.KillTime-s.schedule.GracePeriod/2 {
		s.stopLimiter.Do(func() {
			descendants.sendSignals(syscall.SIGSTOP)
			s.schedule.StopCount++
			if !descendants.canStopAll() {
				s.markLost()
			}
		})
	}
}
