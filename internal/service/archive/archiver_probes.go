package archive

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/platform/clock"
	"quorate/internal/wire/replicationpb"
)

const (
	// probeInterval is the precision of the entries' times.
	probeInterval = 200 * time.Millisecond
	// slowProbeInterval applies to a replica that refuses probes, or that writes each to its audit log, as release 0.5 does.
	slowProbeInterval = time.Second
)

// probeEndpoint samples one replica until ctx ends. It has its own connection and needs no store, so the entries' times
// stay exact while the log waits for a slow link or a stalled store. archiveLog reports the failures of the endpoints.
func (a *Archiver) probeEndpoint(ctx context.Context, endpoint string) {
	for {
		connectCtx, cancel := context.WithTimeout(ctx, a.options.Timeout)
		conn, err := a.options.Connect(connectCtx, endpoint, func(int) {})
		cancel()
		if err == nil {
			err = a.repeatProbes(ctx, endpoint, conn)
			conn.Close()
		}
		interval := probeInterval
		if isRefusal(err) {
			interval = slowProbeInterval
		}
		if !clock.SleepUnlessDone(ctx, interval) {
			return
		}
	}
}

func (a *Archiver) repeatProbes(ctx context.Context, endpoint string, conn *grpc.ClientConn) error {
	for {
		startTime := clock.ReadBootTime()
		batch, err := a.sendProbe(ctx, conn)
		if err != nil {
			return err
		}
		sample := barrierSample{index: batch.After.GetIndex(), startTime: startTime, endTime: clock.ReadBootTime()}
		a.timeline.addSample(sample)
		a.labelClock.recordReplicaTime(endpoint, batch.UnixMicroseconds, sample)
		interval := probeInterval
		if batch.UnixMicroseconds == 0 {
			interval = slowProbeInterval
		}
		if !clock.SleepUnlessDone(ctx, interval) {
			return ctx.Err()
		}
	}
}

func (a *Archiver) sendProbe(ctx context.Context, conn *grpc.ClientConn) (*replicationpb.LogBatch, error) {
	// A late response is still a valid sample, and the other endpoints do not wait for it.
	ctx, cancel := context.WithTimeout(ctx, 5*a.options.Timeout)
	defer cancel()
	request := &replicationpb.FollowLogRequest{ClusterId: a.archive.ClusterID, IsProbe: true}
	stream, err := replicationpb.NewReplicationClient(conn).FollowLog(ctx, request, grpc.MaxCallRecvMsgSize(maxBatchBytes))
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}
