package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/prometheus/procfs"

	"quorate/api/coordinationpb"
)

// BindToProcesses asks the host proxy to revoke the session's lease as soon as all of processIDs have exited.
// Each is this process, an ancestor or a child of it, and together they must outlive the session's work.
// The client's endpoint must be the proxy's Unix socket. A lease keeps its first binding.
func (s *Session) BindToProcesses(ctx context.Context, processIDs ...int) error {
	request := &coordinationpb.BindLeaseRequest{Lease: s.leaseID}
	for _, processID := range processIDs {
		process, err := describeProcess(processID)
		if err != nil {
			return fmt.Errorf("bind lease %x to process %d: %w", s.leaseID, processID, err)
		}
		request.Processes = append(request.Processes, process)
	}
	if err := s.sendBinding(ctx, request); err != nil {
		return fmt.Errorf("bind lease %x to processes %v: %w", s.leaseID, processIDs, err)
	}
	go s.repeatBinding(request)
	return nil
}

// BindToProcesses is Session.BindToProcesses for the lease of GetLease.
func (l *Lock) BindToProcesses(ctx context.Context, processIDs ...int) error {
	own, err := l.tryTakeOwnLease()
	if own == nil {
		return cmp.Or(context.Cause(l.ctx), err)
	}
	return own.BindToProcesses(ctx, processIDs...)
}

func describeProcess(processID int) (*coordinationpb.Process, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return nil, err
	}
	stat, err := process.Stat()
	return &coordinationpb.Process{Id: int32(processID), StartTicks: stat.Starttime}, err
}

func (s *Session) sendBinding(ctx context.Context, request *coordinationpb.BindLeaseRequest) error {
	ctx, cancel := joinContexts(s.cluster.bindContext(ctx), s.ctx)
	defer cancel(nil)
	return s.client.connection.sendRequest(ctx, true, func(ctx context.Context, l *link) error {
		_, err := coordinationpb.NewCoordinationClient(l).BindLease(ctx, request)
		return err
	})
}

// repeatBinding tells a proxy that has restarted, and gives the others a current auth token.
func (s *Session) repeatBinding(request *coordinationpb.BindLeaseRequest) {
	for sleepUnlessDone(s.ctx, s.scaleTTL(renewFraction)) {
		// Without a binding, the lease expires after its TTL.
		_ = s.sendBinding(context.Background(), request)
	}
}
