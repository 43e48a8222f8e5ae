package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"quorate/internal/bench/driver"
	"quorate/internal/launcher"
	"quorate/internal/platform/clock"
)

// RestartServers stops each server with SIGTERM and starts it again, and waits for checkReady before the next.
func (w *Workspace) RestartServers(ctx context.Context, checkReady func(address string) error) error {
	for index := range w.Processes {
		if err := w.stopServer(ctx, index, syscall.SIGTERM); err != nil {
			return err
		}
		if err := w.resumeServer(ctx, index, checkReady); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workspace) stopServer(ctx context.Context, index int, signal syscall.Signal) error {
	if err := errors.Join(ctx.Err(), launcher.CheckRunning(w.Processes)); err != nil {
		return err
	}
	process := w.Processes[index]
	if err := process.Command.Process.Signal(signal); err != nil {
		return err
	}
	select {
	case <-process.Exited:
		return nil
	case <-time.After(readyTimeout):
		return fmt.Errorf("%s still runs %v after signal %d", process.Name, readyTimeout, signal)
	}
}

// resumeServer starts a server that has exited, and waits until it is ready.
func (w *Workspace) resumeServer(ctx context.Context, index int, checkReady func(address string) error) error {
	server := w.servers[index]
	process, err := w.startProcess(server)
	if err != nil {
		return err
	}
	w.Processes[index] = process
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	checkServer := func(int) error { return checkReady(server.Address) }
	return launcher.WaitUntilReady(ctx, w.Processes[index:index+1], checkServer)
}

func (c *Cluster) newReadyCheck(ctx context.Context) func(address string) error {
	return func(address string) error { return launcher.CheckReady(ctx, address, c.tlsConfig) }
}

// RestartReplicas is a rolling restart.
func (c *Cluster) RestartReplicas(ctx context.Context) error {
	return c.RestartServers(ctx, c.newReadyCheck(ctx))
}

// DestroyFollower kills a follower, deletes its data, starts it again and waits until it is ready.
func (c *Cluster) DestroyFollower(ctx context.Context) error {
	leaderIndex, err := c.findLeader(ctx)
	if err != nil {
		return err
	}
	index := (leaderIndex + 1) % len(c.members)
	if err := c.stopServer(ctx, index, syscall.SIGKILL); err != nil {
		return err
	}
	if err := os.RemoveAll(c.members[index].DataDirectory); err != nil {
		return err
	}
	return c.resumeServer(ctx, index, c.newReadyCheck(ctx))
}

// FreezeLeader pauses the leader's process for duration.
func (c *Cluster) FreezeLeader(ctx context.Context, duration time.Duration) error {
	return c.suspendLeader(ctx, duration, func(index int) (func() error, error) {
		process := c.Processes[index].Command.Process
		return func() error { return process.Signal(syscall.SIGCONT) }, process.Signal(syscall.SIGSTOP)
	})
}

// StallLeaderDisk blocks the writes to the leader's disk for duration. It needs ClusterConfig.UseLoopDisks.
func (c *Cluster) StallLeaderDisk(ctx context.Context, duration time.Duration) error {
	if len(c.mountPaths) == 0 {
		return errors.New("the replicas have no file systems of their own")
	}
	return c.suspendLeader(ctx, duration, func(index int) (func() error, error) {
		return FreezeFileSystem(c.mountPaths[index])
	})
}

// suspendLeader calls suspend with the leader's index and resume after duration, and waits for all replicas.
func (c *Cluster) suspendLeader(
	ctx context.Context, duration time.Duration, suspend func(index int) (resume func() error, err error),
) error {
	index, err := c.findLeader(ctx)
	if err != nil {
		return err
	}
	resume, err := suspend(index)
	if err != nil {
		return err
	}
	clock.SleepUnlessDone(ctx, duration)
	if err := resume(); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx, c.Endpoints, c.newReadyCheck(ctx))
}

// findLeader waits until a replica leads, and returns its index.
func (c *Cluster) findLeader(ctx context.Context) (int, error) {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		for index, address := range c.Endpoints {
			metrics, err := driver.ScrapeMetrics(ctx, address, c.tlsConfig)
			if err == nil && metrics[leaderMetricName] == 1 {
				return index, nil
			}
		}
		if !clock.SleepUnlessDone(ctx, pollInterval) {
			return 0, fmt.Errorf("no replica has %s 1: %w", leaderMetricName, ctx.Err())
		}
	}
}

const leaderMetricName = "quorate_is_leader"
