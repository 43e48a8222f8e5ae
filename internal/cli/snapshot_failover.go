package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/internal/platform/clock"
	"quorate/internal/service/backup"
)

// failoverMaintenance repeats a Snapshot call that an endpoint refuses, for timeout and until each endpoint has been tried. The connection sends each attempt to the next endpoint.
type failoverMaintenance struct {
	pb.MaintenanceClient
	timeout       time.Duration
	endpointCount int
}

// Snapshot returns once the first response has arrived.
func (m failoverMaintenance) Snapshot(ctx context.Context, request *pb.SnapshotRequest, options ...grpc.CallOption) (pb.Maintenance_SnapshotClient, error) {
	// One refusal can take longer than timeout. The order of the endpoints starts anew while connections come up, so it takes two rounds to try each.
	minAttemptCount := 2*m.endpointCount - 1
	for attemptCount, deadline := 1, clock.ReadMonotonic()+m.timeout; ; attemptCount++ {
		started := &startedSnapshot{}
		var err error
		if started.Maintenance_SnapshotClient, err = m.MaintenanceClient.Snapshot(ctx, request, options...); err == nil {
			started.firstResponse, err = started.Maintenance_SnapshotClient.Recv()
		}
		if !isUnavailable(err) || (attemptCount >= minAttemptCount && clock.ReadMonotonic() > deadline) || !clock.SleepUnlessDone(ctx, retryInterval) {
			return started, err
		}
	}
}

// saveFile starts the download again if it is interrupted. It cannot resume, because each Snapshot call captures another state.
func (m failoverMaintenance) saveFile(ctx context.Context, path string, warnings io.Writer, reportProgress backup.ProgressFunc) (size int64, err error) {
	// A rolling restart can interrupt one transfer per replica, also behind a single endpoint.
	maxRestartCount := max(m.endpointCount, 5)
	for restartCount := 0; ; restartCount++ {
		hasStarted := false
		size, err = backup.SaveFile(ctx, m, path, func(done, total int64) {
			hasStarted = true
			reportProgress(done, total)
		})
		if !hasStarted || !isUnavailable(err) || restartCount == maxRestartCount {
			return size, err
		}
		fmt.Fprintf(warnings, "the transfer was interrupted, and starts again: %v\n", err)
	}
}

// startedSnapshot is a stream whose first response has been received.
type startedSnapshot struct {
	pb.Maintenance_SnapshotClient
	firstResponse *pb.SnapshotResponse
}

func (s *startedSnapshot) Recv() (*pb.SnapshotResponse, error) {
	if response := s.firstResponse; response != nil {
		s.firstResponse = nil
		return response, nil
	}
	return s.Maintenance_SnapshotClient.Recv()
}
