package fsm

import (
	"cmp"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
	"quorate/internal/wire/bindingpb"
	"quorate/internal/wire/lockcallpb"
)

// ErrUpgradeNotFinalized means that a call of the Coordination service needs VersionCoordination.
var ErrUpgradeNotFinalized = newFailure(coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED,
	"this call needs cluster version 5: upgrade all replicas, and run `quorate upgrade finalize`")

var (
	errLeaseEnded = newFailure(coordinationpb.Failure_REASON_LEASE_ENDED, "the lease has ended or is unrenewable")
	errKeyExists  = newFailure(coordinationpb.Failure_REASON_KEY_EXISTS,
		"the key NAME/<lease ID> exists, but is not this lease's contender from Acquire")
	errContenderLost = newFailure(coordinationpb.Failure_REASON_CONTENDER_LOST,
		"the contender was deleted, marked as broken, or moved to another lease")
	errNotGranted = newFailure(coordinationpb.Failure_REASON_NOT_GRANTED, "the contender has not been granted the lock")
)

func newFailure(reason coordinationpb.Failure_Reason, message string) error {
	return (&coordinationpb.Failure{Reason: reason}).NewError("quorate: %s", message)
}

// applyCoordination applies a command of the Coordination service.
func (m *Machine) applyCoordination(c *command.Decoded) error {
	if m.GetVersion() < VersionCoordination {
		return ErrUpgradeNotFinalized
	}
	m.totalCost += contenderCost
	if c.Kind == command.KindAcquire {
		return m.applyAcquire(c)
	}
	if c.Kind == command.KindRelease {
		return m.applyRelease(c)
	}
	previousRevision := m.store.GetRevision()
	response, err := m.applyGeneratedCommand(c)
	if err != nil {
		return err
	}
	m.executor.appendHeader(m.store.GetRevision())
	m.executor.appendOrDeferMessage(response, previousRevision)
	return nil
}

// applyGeneratedCommand applies a command whose response is a generated message.
func (m *Machine) applyGeneratedCommand(c *command.Decoded) (proto.Message, error) {
	if c.Kind == command.KindAcquireAll {
		return m.applyAcquireAll(c)
	}
	if c.Kind == command.KindAcquireAny {
		return m.applyAcquireAny(c)
	}
	request, err := decodeCoordination(c.Kind, c.Request)
	if err != nil {
		return nil, err
	}
	var response proto.Message
	switch request := request.(type) {
	case *coordinationpb.ProclaimRequest:
		response, err = m.applyProclaim(request)
	case *coordinationpb.TransferRequest:
		response, err = m.applyTransfer(request)
	case *coordinationpb.BreakRequest:
		response, err = m.applyBreak(request)
	case *coordinationpb.RaiseEpochRequest:
		response, err = m.applyRaiseEpoch(request)
	case *lockcallpb.JoinRequest:
		response, err = m.applyJoin(c, request)
	case *bindingpb.UpdateBindingRequest:
		response, err = m.applyBindingUpdate(request)
	}
	return response, err
}

// checkEpoch returns the lease of a command, which is nil if it has ended. The epoch is part of the lease,
// so the caller needs the permission to renew it.
func (m *Machine) checkEpoch(leaseID int64, epoch uint64) (*lease.Lease, error) {
	target := m.leases.Find(leaseID)
	if target == nil {
		return nil, nil //nolint:nilnil // Release succeeds without a lease.
	}
	if !m.canWriteLease(target) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	if current := m.leases.GetLockState(target).Epoch; epoch < current {
		failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_STALE_EPOCH, Epoch: current}
		return nil, failure.NewError("quorate: the command has epoch %d, but its lease has epoch %d", epoch, current)
	}
	return target, nil
}

func isRenewable(target *lease.Lease) bool {
	return target != nil && !target.HasFlag(lease.FlagUnrenewable)
}

// checkRenewableLease is checkEpoch for a command that needs a lease which can still be renewed.
func (m *Machine) checkRenewableLease(leaseID int64, epoch uint64) (*lease.Lease, error) {
	target, err := m.checkEpoch(leaseID, epoch)
	if err == nil && !isRenewable(target) {
		return nil, errLeaseEnded
	}
	return target, err
}

// raiseEpoch follows the checks of a command, and returns the epoch of target, which stays if it is above epoch.
func (m *Machine) raiseEpoch(target *lease.Lease, epoch uint64) uint64 {
	state := m.leases.GetLockState(target)
	state.Epoch = max(state.Epoch, epoch)
	m.leases.SetLockState(target, state)
	return state.Epoch
}

// beginLossRevision gives target a loss revision unless it has one. It starts at revision, the one before the
// command, because an earlier lease with the same ID may have lost a contender whose client still renews.
func (m *Machine) beginLossRevision(target *lease.Lease, revision int64) {
	if state := m.leases.GetLockState(target); state.LossRevision == 0 {
		state.LossRevision = revision
		m.leases.SetLockState(target, state)
	}
}

// getLossRevision returns the value of coordinationpb.RenewResponse.LossRevision.
func (m *Machine) getLossRevision(target *lease.Lease) int64 {
	revision := m.leases.GetLockState(target).LossRevision
	if revision == 0 {
		return 0
	}
	return max(revision, m.locks.RangeLossRevision)
}

func (m *Machine) applyRaiseEpoch(request *coordinationpb.RaiseEpochRequest) (proto.Message, error) {
	target := m.leases.Find(request.Lease)
	switch {
	case target == nil:
		return nil, errLeaseEnded
	case !m.canWriteLease(target):
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	return &coordinationpb.RaiseEpochResponse{Epoch: m.raiseEpoch(target, request.Epoch)}, nil
}

func (m *Machine) applyAcquire(c *command.Decoded) error {
	e := &m.executor
	request := &c.Acquire
	if c.RequestErr != nil {
		return c.RequestErr
	}
	if !coord.CanUseLock(e.access, request.Name) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	target, err := m.checkRenewableLease(request.Lease, request.Epoch)
	if err != nil {
		return err
	}
	previousRevision := m.store.GetRevision()
	contender, err := m.findOrCreateAcquired(c)
	if err != nil {
		return err
	}
	m.raiseEpoch(target, request.Epoch)
	e.appendHeader(m.store.GetRevision())
	if contender == nil {
		return nil
	}
	m.beginLossRevision(target, previousRevision)
	if e.isResponding {
		record := m.store.GetUncommitted(contender.Key)
		e.response = wire.AppendAcquiredContender(e.response, &record, int64(contender.Form), request)
	}
	return nil
}

// findOrCreateAcquired returns nil if IsOnlyIfFree prevents the creation.
func (m *Machine) findOrCreateAcquired(c *command.Decoded) (*coord.Contender, error) {
	request := &c.Acquire
	share := coord.Share{Capacity: request.Capacity, Weight: request.Weight}
	existing, record := m.findContender(c.Put.Key)
	if existing == nil || existing.Form != coord.FormCoordination || existing.Lease != request.Lease {
		existing = m.findMovedAcquired(request.Name, request.Lease)
	}
	switch {
	case existing == nil && record.Version == 0:
	case existing == nil || existing.Group != nil:
		return nil, errKeyExists
	case existing.Share != share:
		return nil, errOtherShare
	default:
		return m.reuseContender(existing, request.ChecksLossRevision), nil
	}
	if err := cmp.Or(m.checkDefinition(request.Name, share), m.checkRestoreDelay()); err != nil {
		return nil, err
	}
	origin := coord.Origin{Form: coord.FormCoordination, User: string(c.Name), ChecksLoss: request.ChecksLossRevision}
	origin.Share = share
	state := m.getInitialState(request.Name, &origin)
	if request.IsOnlyIfFree && state != kv.ContenderGranted {
		return nil, nil //nolint:nilnil // The response has no contender.
	}
	return m.createContender(&c.Put, origin, state)
}

// findMovedAcquired returns a contender of Acquire for name that was moved to leaseID, or nil.
func (m *Machine) findMovedAcquired(name []byte, leaseID int64) *coord.Contender {
	if !m.locks.HasMoved() {
		return nil
	}
	for moved := range m.skipDeleted(m.locks.ScanMoved(name, leaseID, coord.Position{})) {
		if moved.Form == coord.FormCoordination {
			return moved
		}
	}
	return nil
}

func (m *Machine) getInitialState(name []byte, origin *coord.Origin) kv.ContenderState {
	if m.isFree(name, origin) {
		return kv.ContenderGranted
	}
	return kv.ContenderWaiting
}

// beginCheckedPut opens the executor's transaction, and applies the limits of a client's put to request.
func (m *Machine) beginCheckedPut(request *wire.PutRequest) (*mvcc.Transaction, error) {
	e := &m.executor
	e.transaction = m.store.Begin()
	err := e.preparePut(request)
	e.endPlanning()
	return e.transaction, err
}

// putContender executes request on apply's own behalf, and gives the key state. The caller updates the table.
func (m *Machine) putContender(transaction *mvcc.Transaction, request *wire.PutRequest, state kv.ContenderState) {
	previous := transaction.PutContender(request.Key, request.Value, request.Lease, request.CreatorID, state)
	m.changeHash += transaction.GetLastPutHash()
	m.accountForPut(request, &previous)
}

// putNewContender executes request, whose key is that of coord.FormatKey and is absent, and adds it to the table.
func (m *Machine) putNewContender(
	transaction *mvcc.Transaction, request *wire.PutRequest, origin coord.Origin, state kv.ContenderState,
) *coord.Contender {
	m.putContender(transaction, request, state)
	record := kv.KeyValue{
		Key: request.Key, Lease: request.Lease, ContenderState: state, CreateRevision: transaction.GetRevision(),
	}
	origin.CreateTime = m.GetLogTime()
	contender := coord.NewContender(&record, origin)
	m.insertContender(contender)
	m.hashOrigin(contender)
	return contender
}

// createContender checks and commits putNewContender. It runs in applyLimitedWrite.
func (m *Machine) createContender(
	request *wire.PutRequest, origin coord.Origin, state kv.ContenderState,
) (*coord.Contender, error) {
	transaction, err := m.beginCheckedPut(request)
	if err != nil {
		return nil, err
	}
	contender := m.putNewContender(transaction, request, origin, state)
	transaction.Commit()
	if state == kv.ContenderGranted {
		m.countGrant(contender)
	}
	return contender, nil
}

// rewriteContenders commits puts, each of which names the key of the same element of contenders and keeps its state.
// A guard follows the lease. It runs in applyLimitedWrite.
func (m *Machine) rewriteContenders(contenders []*coord.Contender, puts []wire.PutRequest) error {
	transaction, err := m.beginCheckedPuts(puts)
	if err != nil {
		return err
	}
	for index, contender := range contenders {
		request := &puts[index]
		m.putContender(transaction, request, contender.State)
		m.detachFromCalls(contender)
		if request.Lease == contender.Lease {
			continue
		}
		m.locks.SetLease(contender, request.Lease)
		if contender.IsAcquiredHolder() && m.hasGuard(contender.Key) {
			m.putGuard(transaction, contender)
		}
	}
	transaction.Commit()
	return nil
}

func (m *Machine) applyRelease(c *command.Decoded) error {
	e := &m.executor
	request := &c.Release
	if c.RequestErr != nil {
		return c.RequestErr
	}
	if !coord.CanUseQueue(e.access, coord.ParseName(request.Key)) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	target, err := m.checkEpoch(request.Lease, request.Epoch)
	if err != nil {
		return err
	}
	if target != nil {
		m.raiseEpoch(target, request.Epoch)
	}
	state := m.releaseContender(request)
	e.appendHeader(m.store.GetRevision())
	if e.isResponding {
		e.response = wire.AppendInt(e.response, wire.ReleasePreviousStateField, int64(state))
	}
	return nil
}

// releaseContender deletes the contender that request names, without a loss for its lease.
// It returns the contender's last state, or 0 if there is none.
func (m *Machine) releaseContender(request *wire.ReleaseRequest) kv.ContenderState {
	contender, _ := m.findContender(request.Key)
	if contender == nil || contender.Token != request.Token || cmp.Or(contender.Lease, request.Lease) != request.Lease {
		return 0
	}
	state := m.getEffectiveState(contender)
	transaction := m.store.Begin()
	if request.IsUnused {
		m.forgetWorker(contender, true)
	}
	m.deleteReleased(transaction, contender)
	if contender.Group != nil {
		// commitWrite deletes the members that a put has moved to another lease, for which that is a loss.
		for _, member := range m.listExistingMembers(contender.Group) {
			if member.Lease == request.Lease {
				m.deleteReleased(transaction, member)
			}
		}
	}
	m.commitWrite(transaction)
	return state
}

func (m *Machine) deleteReleased(transaction *mvcc.Transaction, contender *coord.Contender) {
	m.touchIfProtected(contender.Key)
	m.forgetContender(contender)
	m.deleteForgottenKey(transaction, contender.Key)
	m.totalCost += operationCost
}

// contenderRequest is a command for a contender of its own lease.
type contenderRequest interface {
	GetKey() []byte
	GetLease() int64
	GetEpoch() uint64
	GetToken() int64
}

// findIntactContender authorizes request, and returns its lease and its contender, which is not marked.
func (m *Machine) findIntactContender(request contenderRequest) (*lease.Lease, *coord.Contender, error) {
	if !coord.CanUseQueue(m.executor.access, coord.ParseName(request.GetKey())) {
		return nil, nil, rpctypes.ErrGRPCPermissionDenied
	}
	target, err := m.checkRenewableLease(request.GetLease(), request.GetEpoch())
	if err != nil {
		return nil, nil, err
	}
	contender, _ := m.findContender(request.GetKey())
	if contender == nil || contender.Token != request.GetToken() || contender.Lease != target.ID ||
		contender.Form == coord.FormClientKey || contender.State == kv.ContenderBroken {
		return nil, nil, errContenderLost
	}
	return target, contender, nil
}

func (m *Machine) applyProclaim(request *coordinationpb.ProclaimRequest) (proto.Message, error) {
	target, contender, err := m.findIntactContender(request)
	if err != nil {
		return nil, err
	}
	if contender.State != kv.ContenderGranted {
		return nil, errNotGranted
	}
	if contender.Form == coord.FormAnyWaiter {
		return nil, errAnyWaiterValue
	}
	if contender.Form == coord.FormWorker {
		return nil, errWorkerValue
	}
	put := wire.PutRequest{Key: contender.Key, Value: request.Value, Lease: contender.Lease}
	if err := m.rewriteContenders([]*coord.Contender{contender}, []wire.PutRequest{put}); err != nil {
		return nil, err
	}
	m.raiseEpoch(target, request.Epoch)
	return new(coordinationpb.ProclaimResponse), nil
}

func (m *Machine) applyTransfer(request *coordinationpb.TransferRequest) (proto.Message, error) {
	source, contender, err := m.findIntactContender(request)
	if err != nil {
		return nil, err
	}
	destination := m.leases.Find(request.NewLease)
	if !m.canWriteLease(destination) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	if !isRenewable(destination) {
		return nil, errLeaseEnded
	}
	if err := m.checkWorkerTransfer(contender, request.NewLease); err != nil {
		return nil, err
	}
	previousRevision := m.store.GetRevision()
	members, isComplete := m.listMembers(contender)
	puts := make([]wire.PutRequest, len(members))
	for index, member := range members {
		if !isComplete || member.Lease != source.ID {
			return nil, errContenderLost
		}
		puts[index] = wire.PutRequest{Key: member.Key, Lease: request.NewLease, IgnoresValue: true}
	}
	if err := m.rewriteContenders(members, puts); err != nil {
		return nil, err
	}
	m.recordHolderLease(destination)
	m.raiseEpoch(source, request.Epoch)
	m.beginLossRevision(destination, previousRevision)
	return new(coordinationpb.TransferResponse), nil
}
