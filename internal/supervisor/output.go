package supervisor

import (
	"context"
	"io"
	"os"
	"time"
)

// outputDrainTimeout is ample for copying the content of a pipe that has no writer left.
const outputDrainTimeout = 5 * time.Second

// startOutputCopy returns the end of a pipe whose data goes to target. Unlike a file, a pipe keeps the order of its data
// if a process opens /dev/stdout again, and its end shows that no process can add any.
func (s *Supervisor) startOutputCopy(target io.Writer) (writeEnd *os.File, err error) {
	if s.outputPipe, writeEnd, err = os.Pipe(); err != nil {
		return nil, err
	}
	outputEnd := make(chan struct{})
	s.outputEnd = outputEnd
	s.schedule.IsOutputOpen = true
	go func() {
		defer close(outputEnd)
		// The only error is that of stopOutputCopy.
		_, _ = io.Copy(target, s.outputPipe)
	}()
	return writeEnd, nil
}

// waitForOutputEnd follows the end of all descendants. One may have passed the pipe to another process, as ssh does.
func (s *Supervisor) waitForOutputEnd(ctx context.Context) (isComplete bool) {
	if s.outputEnd == nil {
		return true
	}
	select {
	case <-s.outputEnd:
		return true
	case <-ctx.Done():
	case <-s.tenure.Done():
	}
	select {
	case <-s.outputEnd:
		return true
	case <-time.After(outputDrainTimeout):
		return false
	}
}

// stopOutputCopy returns after the last write to Command.Output.
func (s *Supervisor) stopOutputCopy() {
	if s.outputPipe != nil {
		s.outputPipe.Close()
	}
	if s.outputEnd != nil {
		<-s.outputEnd
	}
}
