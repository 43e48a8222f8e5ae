package fsm

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/lockcall"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
)

// This file applies the commands behind etcd's Lock and Campaign calls. See journal/lock-calls-in-apply.md.

// These constants determine how entries apply. A step is one command, or one grantStepInterval of log time.
const (
	// abandonedKeysPerStep limits the deletions of failed calls' keys.
	abandonedKeysPerStep = 128
	// sweptRecordsPerStep and sweptRecordsPerJoin pace lockcall.Table.SweepRecords.
	sweptRecordsPerStep, sweptRecordsPerJoin = 4, 2
)

var (
	// ErrInvalidProcessSecret refuses a request of lockcallpb.
	ErrInvalidProcessSecret = status.Errorf(codes.InvalidArgument,
		"quorate: process_secret must have %d bytes", len(lockcall.Secret{}))
	// errInvalidProcessID refuses a request of lockcallpb.
	errInvalidProcessID = status.Errorf(codes.InvalidArgument,
		"quorate: process_id must have %d bytes", len(lockcall.ProcessID{}))
	errTooManyCalls = status.Errorf(codes.ResourceExhausted,
		"quorate: too many Lock and Campaign calls wait on one key, at most %d for one name and lease; use another lease",
		lockcall.MaxCallsPerKey)
)

// NewForeignKeyError refuses a Lock or Campaign call whose key exists, but is no contender that the call may share.
func NewForeignKeyError(key []byte) error {
	return status.Errorf(codes.FailedPrecondition,
		"quorate: the key %.256q exists, but is not this lease's lock key; delete it, or use another lease", key)
}

// NewTiedKeyError refuses a Lock or Campaign call whose key has the token of another contender.
func NewTiedKeyError(key []byte) error {
	return status.Errorf(codes.FailedPrecondition,
		"quorate: one transaction created the key %.256q and another contender of its lock; "+
			"delete either, or use another lease", key)
}

// prepareJoin replaces the process's secret by its ID.
func (m *Machine) prepareJoin(message []byte) (Write, error) {
	decoded, err := decodeCoordination(command.KindJoinLockCall, message)
	if err != nil {
		return Write{}, err
	}
	request := decoded.(*lockcallpb.JoinRequest)
	secret, isValid := lockcall.ParseSecret(request.ProcessSecret)
	if !isValid {
		return Write{}, ErrInvalidProcessSecret
	}
	processID := secret.DeriveProcessID()
	request.ProcessId = processID[:]
	request.ProcessSecret = nil
	message, err = proto.Marshal(request)
	cost := coordinationCost + m.estimateNameCopy(request.Name)
	return Write{Kind: command.KindJoinLockCall, Request: message, Cost: cost}, err
}

func (m *Machine) applyJoin(c *command.Decoded, request *lockcallpb.JoinRequest) (proto.Message, error) {
	processID, isValid := lockcall.ParseProcessID(request.ProcessId)
	switch {
	case !isValid:
		return nil, errInvalidProcessID
	case !coord.CanUseQueue(m.executor.access, request.Name) || !m.canWriteLease(m.leases.Find(request.Lease)):
		return nil, rpctypes.ErrGRPCPermissionDenied
	case request.MemberId != 0 && len(m.MemberIDs) > 0 && !slices.Contains(m.MemberIDs, request.MemberId):
		// A removed member could not withdraw the key.
		return nil, rpctypes.ErrGRPCStopped
	}
	registration, isAdmitted := m.lockCalls.AdmitCall(processID, request.MemberId, request.Registration, request.CallNumber)
	response := &lockcallpb.JoinResponse{Registration: registration}
	if !isAdmitted {
		return response, nil
	}
	put := wire.PutRequest{
		Key:       coord.FormatKey(request.Name, request.Lease),
		Value:     request.Value,
		Lease:     request.Lease,
		CreatorID: kv.RecordedCreatorID,
	}
	contender, record := m.findContender(put.Key)
	var err error
	if record.Version == 0 {
		if err := m.checkNotQueue(request.Name); err != nil && m.GetVersion() >= VersionTenures {
			return nil, err
		}
		origin := coord.Origin{Form: coord.FormServiceCall, User: string(c.Name)}
		contender, err = m.createContender(&put, origin, m.getInitialState(request.Name, &origin))
	} else {
		put.IgnoresValue = request.KeepsValue
		contender, err = m.shareCallKey(contender, &record, &put)
	}
	if err != nil {
		return nil, err
	}
	if record.Version == 0 {
		m.lockCalls.SweepRecords(sweptRecordsPerJoin, m.isExistingKey)
		m.lockCalls.AddCreator(processID, request.CallNumber, lockcall.Key{Name: string(put.Key), Token: contender.Token})
	} else {
		m.lockCalls.AddSharer(processID, request.CallNumber, contender.Token)
	}
	response.Token = contender.Token
	response.IsGranted = contender.State == kv.ContenderGranted
	return response, nil
}

// shareCallKey writes the existing key of a call, whose current version is record. The key keeps its position.
// contender is nil if it is data, which as a contender would precede a holder that has ignored it.
func (m *Machine) shareCallKey(
	contender *coord.Contender, record *kv.KeyValue, put *wire.PutRequest,
) (*coord.Contender, error) {
	switch {
	case contender == nil || contender.Lease != put.Lease ||
		(contender.Form != coord.FormServiceCall && contender.Form != coord.FormClientKey):
		return nil, NewForeignKeyError(put.Key)
	case m.hasTiedContender(contender):
		return nil, NewTiedKeyError(put.Key)
	case !isRenewable(m.leases.Find(put.Lease)):
		// Break has given its holder notice.
		return nil, rpctypes.ErrGRPCLeaseNotFound
	case contender.State == kv.ContenderWaiting && !m.lockCalls.CanAddSharer(contender.Token):
		return nil, errTooManyCalls
	}
	transaction, err := m.beginCheckedPut(put)
	if err != nil {
		return nil, err
	}
	// This put would hide that a client has written the key. Calls that succeed never leave, so a holder's can reach
	// the limit.
	if record.CreatorID != kv.RecordedCreatorID || !m.lockCalls.CanAddSharer(contender.Token) {
		m.lockCalls.RemoveRecord(contender.Token)
	}
	m.lockCalls.ResolveStoppedCalls(contender.Token, m.wasGranted)
	state := kv.ContenderWaiting
	if m.findFirstContender(contender.GetName()) == contender {
		state = kv.ContenderGranted
	}
	m.putContender(transaction, put, state)
	transaction.Commit()
	m.locks.SetState(contender, state)
	// From now on apply grants a client's own key too, because the call waits for that write.
	origin := contender.Origin
	origin.IsShared = true
	if origin.Form == coord.FormClientKey {
		origin.Form = coord.FormServiceCall
		origin.CreateTime = m.GetLogTime()
	}
	return m.replaceOrigin(contender, origin), nil
}

// hasTiedContender reports whether one transaction created contender and another of its queue.
// Neither precedes the other for a stock client, and their fencing tokens are equal.
func (m *Machine) hasTiedContender(contender *coord.Contender) bool {
	for other := range m.skipDeleted(m.locks.ScanQueue(contender.GetName(), coord.Position{Token: contender.Token})) {
		if other != contender {
			return other.Token == contender.Token
		}
	}
	return false
}

func (m *Machine) isExistingKey(key lockcall.Key) bool {
	return m.store.GetUncommitted([]byte(key.Name)).CreateRevision == key.Token
}

// detachFromCalls follows a command of the Coordination service that has written the key of contender.
// Its caller now uses that key, so no failed or stopped call may delete it.
func (m *Machine) detachFromCalls(contender *coord.Contender) {
	if contender.Form == coord.FormServiceCall && m.GetVersion() >= VersionTenures {
		m.lockCalls.RemoveRecord(contender.Token)
	}
}

// wasGranted implements lockcall.GrantCheck. After a grant, a Join, a client's put or rewriteContenders can change the
// mod revision. The first resolves the stopped calls beforehand, and no failed call deletes a key after the others.
func (m *Machine) wasGranted(key lockcall.Key, revision int64) bool {
	record := m.store.GetUncommitted([]byte(key.Name))
	return record.CreateRevision == key.Token && record.ContenderState != kv.ContenderWaiting &&
		record.ModRevision <= revision
}

// applyLeave needs no caller, because the proposer has derived the process's ID from its secret.
func (m *Machine) applyLeave(message []byte) error {
	if m.GetVersion() < VersionCoordination {
		return ErrUpgradeNotFinalized
	}
	var request lockcallpb.LeaveRequest
	if proto.Unmarshal(message, &request) != nil {
		return wire.ErrMalformed
	}
	processID, isValid := lockcall.ParseProcessID(request.ProcessId)
	if !isValid {
		return errInvalidProcessID
	}
	m.totalCost += Cost(len(request.CallNumbers))
	m.lockCalls.LeaveCalls(processID, request.CallNumbers)
	if request.StopsProcess {
		m.lockCalls.StopProcess(processID, m.store.GetRevision())
	}
	m.deleteAbandonedKeys(abandonedKeysPerStep)
	return nil
}

// dropMemberCalls stops the processes of a removed member. The caller holds leaseMutex.
func (m *Machine) dropMemberCalls(memberID uint64) {
	for _, processID := range m.lockCalls.ListProcesses(memberID) {
		m.lockCalls.StopProcess(processID, m.store.GetRevision())
	}
	m.deleteAbandonedKeys(abandonedKeysPerStep)
}

// deleteAbandonedKeys deletes keys that all their calls have left, in one revision, and grants their successors.
// A key stays if a client has written it, which includes the transaction of etcd's concurrency package.
func (m *Machine) deleteAbandonedKeys(maxCount int) {
	if !m.lockCalls.HasBacklog() {
		return
	}
	keys := m.lockCalls.TakeAbandonedKeys(maxCount, m.wasGranted)
	transaction := m.store.Begin()
	for _, key := range keys {
		name := []byte(key.Name)
		record, _ := transaction.Get(name)
		if record.CreateRevision == key.Token && record.CreatorID == kv.RecordedCreatorID {
			m.deleteKey(transaction, name)
			m.totalCost += contenderCost + operationCost
		}
	}
	m.commitWrite(transaction)
	m.grantTouchedNames()
}

// advanceLockCalls continues the deletion of abandoned keys, and the removal of deleted keys' records.
func (m *Machine) advanceLockCalls(previousTime, logTime time.Duration) {
	stepCount := int(min(logTime/grantStepInterval-previousTime/grantStepInterval, maxGrantSteps))
	if stepCount == 0 || m.lockCalls.GetRecordCount() == 0 && !m.lockCalls.HasBacklog() {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	m.deleteAbandonedKeys(stepCount * abandonedKeysPerStep)
	m.lockCalls.SweepRecords(stepCount*sweptRecordsPerStep, m.isExistingKey)
}

func (m *Machine) restoreLockCalls(image []byte) error {
	table, err := lockcall.DecodeTable(image)
	if err == nil {
		m.leaseMutex.Lock()
		defer m.leaseMutex.Unlock()
		m.lockCalls = table
	}
	return err
}

// HasLockProcess reports whether the process may have calls. Any goroutine may call it.
func (m *Machine) HasLockProcess(processID lockcall.ProcessID) (hasProcess bool) {
	m.readLeaseTable(func() { hasProcess = m.lockCalls.HasProcess(processID) })
	return hasProcess
}

// ListLockProcesses returns the processes of a member that may have calls. Any goroutine may call it.
func (m *Machine) ListLockProcesses(memberID uint64) (processIDs []lockcall.ProcessID) {
	m.readLeaseTable(func() { processIDs = m.lockCalls.ListProcesses(memberID) })
	return processIDs
}
