package endurance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/fleet"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// The faults that an Injector executes, because a generator does not own the replicas.
const (
	RestartReplicas = "restart-replicas"
	DestroyReplica  = "destroy-replica"
	FreezeLeader    = "freeze-leader"
	StallDisk       = "stall-disk"
)

// The faults that the generators execute.
const (
	RestartProxies = "restart-proxies"
	Backup         = "backup"
	LoseHosts      = "lose-hosts"
)

// Config describes an endurance run.
type Config struct {
	fleet.Config
	// FaultDuration is how long the leader is frozen, and how long the disk is stalled.
	FaultDuration time.Duration
	// InjectFault is needed in process 0 only.
	InjectFault Injector
}

// NewConfig returns the workload at full size.
func NewConfig() Config {
	config := Config{Config: fleet.NewConfig(), FaultDuration: 12 * time.Second}
	config.HostCount = 25_000
	config.WorkersPerHost = 40
	config.ChurnRate = 5000
	return config
}

// Validate checks the settings of the faults, for the generator process processIndex.
func (c *Config) Validate(processIndex int) error {
	if c.FaultDuration <= 0 {
		return fmt.Errorf("--fault-duration is %v, expected a positive value", c.FaultDuration)
	}
	if c.InjectFault == nil && processIndex == 0 {
		return errors.New("endurance needs --fault-command in process 0, unless run-local starts it")
	}
	return nil
}

// Execute implements driver.Workload. c must have passed Validate.
func (c *Config) Execute(ctx context.Context, run *driver.Run) error {
	run.Result.Endurance = &report.Endurance{}
	// A restart changes the process IDs, so their CPU time would cover only the start of the run.
	run.Options.ProxyPIDs = nil
	run.Options.HostProxyPIDs = nil
	run.ExtendsMeasurement.Store(true)
	config := c.Config
	config.InjectFaults = func(ctx context.Context, loseHosts func(context.Context) error) {
		defer run.ExtendsMeasurement.Store(false)
		runSchedule(ctx, run, c.buildSchedule(run, loseHosts))
	}
	return config.Execute(ctx, run)
}

type scheduledFault struct {
	name string
	// startFraction is the part of the duration that precedes the fault.
	startFraction float64
	// inject is nil if this process has no part in the fault. It returns when the fault has ended.
	inject func(context.Context) error
}

func (c *Config) buildSchedule(run *driver.Run, loseHosts func(context.Context) error) []scheduledFault {
	scheduleOnce := func(name string, startFraction float64, inject Injector) scheduledFault {
		fault := scheduledFault{name: name, startFraction: startFraction}
		if run.Options.ProcessIndex == 0 {
			fault.inject = func(ctx context.Context) error { return inject(ctx, name, c.FaultDuration) }
		}
		return fault
	}
	return []scheduledFault{
		scheduleOnce(RestartReplicas, 0.1, c.InjectFault),
		{RestartProxies, 0.25, run.Options.RestartProxies},
		scheduleOnce(Backup, 0.35, func(ctx context.Context, _ string, _ time.Duration) error {
			return readBackup(ctx, run)
		}),
		scheduleOnce(DestroyReplica, 0.45, c.InjectFault),
		scheduleOnce(FreezeLeader, 0.6, c.InjectFault),
		scheduleOnce(StallDisk, 0.72, c.InjectFault),
		{LoseHosts, 0.85, loseHosts},
	}
}

// runSchedule injects one fault at a time, and stores each in the result. It stops at a fault that fails,
// because the state of the cluster is then unknown.
func runSchedule(ctx context.Context, run *driver.Run, schedule []scheduledFault) {
	getElapsedTime := func() time.Duration { return clock.ReadMonotonic() - run.MeasurementStartTime }
	for _, scheduled := range schedule {
		if scheduled.inject == nil {
			continue
		}
		startTime := time.Duration(scheduled.startFraction * float64(run.Options.Duration))
		clock.SleepUnlessDone(ctx, startTime-getElapsedTime())
		fault := report.Fault{Name: scheduled.name, StartSeconds: getElapsedTime().Seconds()}
		// An interrupted run lacks this fault, and so must not meet the objective.
		err := ctx.Err()
		if err == nil {
			run.Logf("fault %s begins", fault.Name)
			err = scheduled.inject(ctx)
		}
		fault.EndSeconds = getElapsedTime().Seconds()
		if err != nil {
			fault.Error = err.Error()
		}
		run.Result.Endurance.Faults = append(run.Result.Endurance.Faults, fault)
		if err != nil {
			run.Logf("fault %s failed: %v", fault.Name, err)
			return
		}
		run.Logf("fault %s ended after %.1f s", fault.Name, fault.EndSeconds-fault.StartSeconds)
	}
}

// readBackup transfers a backup from a replica, and discards it.
func readBackup(ctx context.Context, run *driver.Run) error {
	const backupTimeout = 10 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	ctx, connection, err := run.Control.Connect(ctx)
	if err != nil {
		return err
	}
	stream, err := etcdserverpb.NewMaintenanceClient(connection).Snapshot(ctx, &etcdserverpb.SnapshotRequest{})
	byteCount := 0
	for err == nil {
		var response *etcdserverpb.SnapshotResponse
		response, err = stream.Recv()
		byteCount += len(response.GetBlob())
	}
	if !errors.Is(err, io.EOF) || byteCount == 0 {
		return fmt.Errorf("the backup ended after %d bytes: %w", byteCount, err)
	}
	run.Logf("the backup has %d bytes", byteCount)
	return nil
}
