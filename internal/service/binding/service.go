// Package binding implements Coordination.BindLease: it revokes a lease when the kernel reports that the processes
// which its client has named have exited.
//
// Nothing else causes a revocation. A closed socket says nothing about the work.
package binding

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/bindingpb"
)

const (
	// maxProcessCount limits one binding, and maxLeaseCount all of them, because each process takes a descriptor.
	maxProcessCount = 4
	maxLeaseCount   = 16384
	retryInterval   = 100 * time.Millisecond
)

var (
	errNoProcess = newFailure(coordinationpb.Failure_REASON_PROCESS_NOT_VISIBLE,
		"BindLease needs the Unix socket of a host proxy that runs in the caller's PID namespace or in an ancestor of it")
	errTooManyLeases = newFailure(coordinationpb.Failure_REASON_LIMIT_REACHED,
		"this proxy binds up to %d leases, and no more for one process than it has left", maxLeaseCount)
)

func newFailure(reason coordinationpb.Failure_Reason, format string, arguments ...any) error {
	return (&coordinationpb.Failure{Reason: reason}).NewError("quorate: "+format, arguments...)
}

// Service holds the bindings of one process.
type Service struct {
	ctx    context.Context
	client bindingpb.BindingsClient
	logger *slog.Logger

	mutex  sync.Mutex
	leases map[leaseKey]*boundLease
	// callerCounts has the number of leases of each calling process.
	callerCounts map[int32]int
	// directory is that of RestoreBindings, or empty.
	directory string
}

// leaseKey includes the calling process, so that no other one can replace the credentials of a binding.
type leaseKey struct {
	leaseID  int64
	binding  uint64
	callerID int32
}

// boundLease is a lease whose processes are watched. The service's mutex guards it.
type boundLease struct {
	// caller has the credentials of the latest call, because a token can expire before the processes exit.
	caller    rpc.CallInfo
	ttl       time.Duration
	processes []localProcess
	// expiry ends the watch one TTL after the latest call.
	expiry *time.Timer
}

// Register adds BindLease to router. conn must reach the other handlers of the process, and pass on the identity
// in a call's context, as grpcbridge.NewLocalConn does. No lease is revoked after ctx has ended.
func Register(ctx context.Context, router *rpc.Router, conn grpc.ClientConnInterface, logger *slog.Logger) *Service {
	s := &Service{ctx: ctx, client: bindingpb.NewBindingsClient(conn), logger: logger}
	s.leases = map[leaseKey]*boundLease{}
	s.callerCounts = map[int32]int{}
	rpc.RegisterMethod(router, coordinationpb.Coordination_BindLease_FullMethodName, s.bindLease)
	return s
}

func (s *Service) bindLease(
	ctx context.Context, request *coordinationpb.BindLeaseRequest,
) (*coordinationpb.BindLeaseResponse, error) {
	caller := rpc.GetCallInfo(ctx)
	if processCount := len(request.Processes); processCount == 0 || processCount > maxProcessCount {
		return nil, status.Errorf(codes.InvalidArgument,
			"quorate: BindLease names %d processes, expected 1 to %d", processCount, maxProcessCount)
	}
	key := leaseKey{request.Lease, computeBinding(request.Processes), rpc.GetProcessID(caller)}
	if key.callerID == 0 {
		return nil, errNoProcess
	}
	defer s.saveBinding(key)
	update := &bindingpb.UpdateBindingRequest{Lease: key.leaseID, Binding: key.binding}
	if bound := s.refreshLease(key, caller); bound != nil {
		// Only apply knows whether the ID has been granted again, to a lease that has no binding yet.
		response, err := s.client.Update(ctx, update)
		if err != nil {
			return nil, err
		}
		s.setTTL(bound, time.Duration(response.TtlSeconds)*time.Second)
		return &coordinationpb.BindLeaseResponse{}, nil
	}
	if !s.hasRoom(key.callerID) {
		return nil, errTooManyLeases
	}
	processes, localProcesses, err := openProcesses(int(key.callerID), request.Processes)
	if err != nil {
		return nil, newFailure(coordinationpb.Failure_REASON_PROCESS_NOT_VISIBLE, "%v", err)
	}
	response, err := s.client.Update(ctx, update)
	if err != nil {
		processes.closeFiles()
		return nil, err
	}
	bound := &boundLease{caller: caller, ttl: time.Duration(response.TtlSeconds) * time.Second, processes: localProcesses}
	return &coordinationpb.BindLeaseResponse{}, s.startWatch(key, bound, processes)
}

func (s *Service) hasRoom(callerID int32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasRoomLocked(callerID)
}

// hasRoomLocked leaves the other processes at least as many bindings as callerID has.
func (s *Service) hasRoomLocked(callerID int32) bool {
	return s.callerCounts[callerID] < maxLeaseCount-len(s.leases)
}

// refreshLease returns nil if key is not watched. Otherwise that continues for another TTL, with the credentials of caller.
func (s *Service) refreshLease(key leaseKey, caller rpc.CallInfo) *boundLease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bound := s.leases[key]
	if bound == nil {
		return nil
	}
	if !bound.expiry.Stop() {
		s.deleteLeaseLocked(key)
		return nil
	}
	bound.caller = caller
	bound.expiry.Reset(bound.ttl)
	return bound
}

// setTTL continues the watch of bound for ttl, unless it has ended.
func (s *Service) setTTL(bound *boundLease, ttl time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bound.expiry.Stop() {
		bound.ttl = ttl
		bound.expiry.Reset(ttl)
	}
}

// startWatch takes over processes.
func (s *Service) startWatch(key leaseKey, bound *boundLease, processes processSet) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leases[key] != nil {
		// A concurrent call was first.
		processes.closeFiles()
		return nil
	}
	if !s.hasRoomLocked(key.callerID) {
		processes.closeFiles()
		return errTooManyLeases
	}
	s.leases[key] = bound
	s.callerCounts[key.callerID]++
	ctx, cancel := context.WithCancel(s.ctx)
	bound.expiry = time.AfterFunc(bound.ttl, cancel)
	context.AfterFunc(ctx, processes.closeFiles)
	go func() {
		defer s.removeLease(key, bound)
		defer cancel()
		if processes.waitForExit() {
			s.revokeLease(ctx, key, bound)
		}
	}()
	return nil
}

func (s *Service) removeLease(key leaseKey, bound *boundLease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bound.expiry.Stop()
	if s.leases[key] == bound {
		s.deleteLeaseLocked(key)
	}
}

func (s *Service) deleteLeaseLocked(key leaseKey) {
	delete(s.leases, key)
	s.callerCounts[key.callerID]--
	if s.callerCounts[key.callerID] == 0 {
		delete(s.callerCounts, key.callerID)
	}
	s.removeSavedBindingLocked(key)
}

// revokeLease repeats the revocation during an outage, until ctx ends. The lease then expires by itself.
func (s *Service) revokeLease(ctx context.Context, key leaseKey, bound *boundLease) {
	s.mutex.Lock()
	ctx = rpc.WithCallInfo(ctx, bound.caller)
	s.mutex.Unlock()
	request := &bindingpb.UpdateBindingRequest{Lease: key.leaseID, Binding: key.binding, HasExited: true}
	_, err := s.client.Update(ctx, request)
	for outcome.IsTransient(err) && clock.SleepUnlessDone(ctx, retryInterval) {
		_, err = s.client.Update(ctx, request)
	}
	// A client usually revokes its own lease before it exits.
	if err == nil {
		s.logger.Info("revoked the lease of an exited process", "lease", key.leaseID, "caller", key.callerID)
	} else if coordinationpb.GetFailure(err) == nil {
		s.logger.Warn("cannot revoke the lease of an exited process", "lease", key.leaseID, "error", err)
	}
}
