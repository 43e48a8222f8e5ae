package endurance

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"quorate/internal/bench/local"
)

// Injector executes the fault name on the replicas, and returns when all are ready again.
// duration applies to FreezeLeader and StallDisk.
type Injector func(ctx context.Context, name string, duration time.Duration) error

// NewClusterInjector returns the Injector of a cluster that this process started.
func NewClusterInjector(cluster *local.Cluster) Injector {
	return func(ctx context.Context, name string, duration time.Duration) error {
		switch name {
		case RestartReplicas:
			return cluster.RestartReplicas(ctx)
		case DestroyReplica:
			return cluster.DestroyFollower(ctx)
		case FreezeLeader:
			return cluster.FreezeLeader(ctx, duration)
		case StallDisk:
			return cluster.StallLeaderDisk(ctx, duration)
		}
		return fmt.Errorf("fault %q is unknown", name)
	}
}

// NewCommandInjector returns an Injector that runs program with the fault's name and duration in seconds.
func NewCommandInjector(program string) (Injector, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return nil, fmt.Errorf("--fault-command: %w", err)
	}
	return func(ctx context.Context, name string, duration time.Duration) error {
		command := exec.CommandContext(ctx, path, name, fmt.Sprint(duration.Seconds()))
		command.Stdout = os.Stderr
		command.Stderr = os.Stderr
		return command.Run()
	}, nil
}

// faultRequest goes from generator process 0 to its parent, run-local. The answer is the text of an error, or "".
type faultRequest struct {
	Name     string
	Duration time.Duration
}

// NewParentInjector returns an Injector whose faults ServeFaults executes at the other end of socket.
func NewParentInjector(socket *os.File) Injector {
	decoder := json.NewDecoder(socket)
	return func(ctx context.Context, name string, duration time.Duration) error {
		defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
		if err := json.NewEncoder(socket).Encode(faultRequest{name, duration}); err != nil {
			return err
		}
		var errorText string
		if err := decoder.Decode(&errorText); err != nil || errorText == "" {
			return cmp.Or(ctx.Err(), err)
		}
		return errors.New(errorText)
	}
}

// ServeFaults executes the requests of NewParentInjector until socket is closed.
func ServeFaults(ctx context.Context, socket io.ReadWriter, injectFault Injector) {
	decoder := json.NewDecoder(socket)
	var request faultRequest
	for decoder.Decode(&request) == nil {
		errorText := ""
		if err := injectFault(ctx, request.Name, request.Duration); err != nil {
			errorText = err.Error()
		}
		if json.NewEncoder(socket).Encode(errorText) != nil {
			return
		}
	}
}
