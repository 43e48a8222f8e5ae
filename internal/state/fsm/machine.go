// Package fsm is the replicated state machine: keys, leases and auth. Its state
// depends only on the sequence of entries and commands, never on a clock.
//
// The store has no rollback, so every command is authorized and checked in full
// before its first write.
package fsm

import (
	"fmt"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/session"
	"quorate/internal/transport/wire"
)

// The cost of replaying a command, each operation of a transaction, and its bytes (journal/restart.md).
const (
	operationTime      = time.Microsecond
	bytesPerNanosecond = 2
)

// Result is the outcome of a command.
type Result struct {
	// Response is the encoded etcd response. It is valid until the next Apply.
	Response []byte
	// Deferred replaces Response if a range or the previous values of a delete are too large
	// to be read by apply. The receiver must close it.
	Deferred *DeferredResponse
	// Err, if not nil, is a gRPC status error. The command then changed nothing, except with ErrWriteResponseTooLarge.
	Err error
	// Revision is the store's revision after the command.
	Revision int64
}

// Machine is the state machine. Its methods run on the apply goroutine, unless they say otherwise.
type Machine struct {
	store     *mvcc.Store
	authState atomic.Pointer[auth.State]
	logTime   atomic.Int64
	version   atomic.Uint32

	// leaseMutex is held while a command, an expiry or a pending range delete runs, and while a lease query copies its result.
	leaseMutex   sync.Mutex
	leases       *lease.Table
	expiredCount atomic.Uint64

	sessions        *session.Table
	tokenExtensions auth.Extensions

	// replayTime is the estimate that GetReplayTime returns.
	replayTime time.Duration

	// Scratch space of the command being applied.
	executor executor
	txn      wire.TxnRequest
	outcome  []byte
}

// New returns an empty machine.
func New() *Machine {
	machine := &Machine{store: mvcc.New(), leases: lease.NewTable(), sessions: session.NewTable()}
	machine.authState.Store(auth.NewState())
	machine.RaiseVersion(Version1)
	machine.executor.bindMachine(machine)
	return machine
}

// GetStore returns the key-value store, which stays the same across Restore. Any goroutine may call it.
func (m *Machine) GetStore() *mvcc.Store {
	return m.store
}

// GetAuthState returns the current auth state. Any goroutine may call it. An auth
// change is visible here before any later write is visible in the store.
func (m *Machine) GetAuthState() *auth.State {
	return m.authState.Load()
}

// GetLogTime returns the log time of the last entry. Any goroutine may call it.
func (m *Machine) GetLogTime() time.Duration {
	return time.Duration(m.logTime.Load())
}

// GetReplayTime estimates the time that a restart would take to replay all commands that were passed to Apply.
func (m *Machine) GetReplayTime() time.Duration { return m.replayTime }

// SetIdentity sets the IDs that response headers carry.
func (m *Machine) SetIdentity(clusterID, memberID uint64) {
	m.executor.header.ClusterID, m.executor.header.MemberID = clusterID, memberID
}

// BeginEntry must be called for every entry, before its commands. It expires leases that are
// due at logTime: at least one, and at most one per timePerExpiry since the previous entry, up to MaxExpiriesPerEntry.
func (m *Machine) BeginEntry(index, term uint64, logTime time.Duration) {
	previous := m.GetLogTime()
	if logTime < previous {
		panic(fmt.Sprintf("begin entry %d: logTime is %v, expected at least %v", index, logTime, previous))
	}
	m.executor.header.Term = term
	m.logTime.Store(int64(logTime))
	m.store.AdvanceTime(logTime - previous)
	m.expireLeases(previous, logTime)
	m.sessions.ExpireSessions(previous, logTime)
}

// Apply executes a command. result is nil if no local client waits; no response is built then.
func (m *Machine) Apply(command []byte, result *Result) {
	if number, inner := cutWriteNumber(command); number.SessionID != 0 {
		m.applyNumberedWrite(number, inner, result)
	} else {
		m.applyCommand(inner, result)
	}
}

func (m *Machine) applyCommand(command []byte, result *Result) {
	m.executor.beginRequest(result != nil, UnlimitedBudget)
	m.executor.inlineKeyCount, m.executor.operationCount = maxInlineKeyCount, 0
	m.leaseMutex.Lock()
	err := m.executeCommand(command)
	m.leaseMutex.Unlock()
	m.replayTime += time.Duration(1+m.executor.operationCount)*operationTime + time.Duration(len(command)/bytesPerNanosecond)
	if result == nil {
		return
	}
	if err == nil && m.executor.isOverBudget {
		err = ErrWriteResponseTooLarge
	}
	*result = Result{Err: err, Revision: m.store.GetRevision()}
	switch deferred := m.executor.takeDeferredResponse(command); {
	case err != nil:
		deferred.Close()
	case deferred != nil:
		result.Deferred = deferred
	default:
		result.Response = m.executor.response
	}
}

func (m *Machine) executeCommand(command []byte) error {
	if len(command) == 0 {
		return wire.ErrMalformed
	}
	kind := Kind(command[0])
	if kind < KindPut || kind >= KindNumberedWrite {
		// Clients do not choose the kind. Skipping the command would make this replica diverge.
		panic(fmt.Sprintf("apply command: kind %d is unknown; the log was written by a newer version", kind))
	}
	name, credentialVersion, request, err := decodeCaller(command[1:])
	if err != nil {
		return err
	}
	if kind == KindAutoCompact {
		return m.applyCompact(request)
	}
	if kind == KindRaiseVersion {
		return m.applyRaiseVersion(request)
	}
	if kind == KindRefusal {
		return wire.DecodeStatus(request)
	}
	user, err := m.GetAuthState().ResolveUser(auth.Identity{Name: string(name), CredentialVersion: credentialVersion})
	if err != nil {
		return err
	}
	m.executor.user = user
	switch kind {
	case KindPut:
		return m.applyPut(request)
	case KindDelete:
		return m.applyDelete(request)
	case KindTxn:
		return m.applyTxn(request)
	case KindLeaseGrant:
		return m.applyLeaseGrant(request)
	case KindLeaseRevoke:
		return m.applyLeaseRevoke(request)
	case KindLeaseRenew:
		return m.applyLeaseRenew(request)
	case KindExtendToken:
		return m.applyTokenExtension(auth.Identity{Name: string(name), CredentialVersion: credentialVersion}, request)
	case KindRegisterSession:
		return m.applyRegistration(string(name), request)
	}
	if !user.IsRoot() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	if kind == KindCompact {
		return m.applyCompact(request)
	}
	return m.applyAuthChange(request)
}

func (m *Machine) applyCompact(request []byte) error {
	revision, err := wire.DecodeInt(request, wire.CompactRevisionField)
	if err != nil {
		return err
	}
	// etcd accepts revision 0 on a store that was never compacted.
	if revision != 0 || m.store.GetCompactRevision() != 0 {
		if err := m.store.Compact(revision); err != nil {
			return convertStoreError(err)
		}
	}
	m.executor.appendHeader(m.store.GetRevision())
	return nil
}

func (m *Machine) applyAuthChange(request []byte) error {
	change, err := auth.DecodeChange(request)
	if err != nil {
		return wire.ErrMalformed
	}
	next, err := m.GetAuthState().ApplyChange(change)
	if err != nil {
		return err
	}
	m.authState.Store(next)
	m.executor.appendHeader(m.store.GetRevision())
	return nil
}

// GetExpiryDeadline returns a lower bound of the log time at which the next lease
// expires. needsLogTime tells the leader to keep log time advancing. It is true
// while leases exist, and while auth is enabled, because tokens expire on log time.
func (m *Machine) GetExpiryDeadline() (logTime time.Duration, needsLogTime bool) {
	if deadline, hasLeases := m.leases.GetEarliestDeadline(); hasLeases {
		return deadline, true
	}
	return math.MaxInt64, m.GetAuthState().IsEnabled
}

// BuildCompactionCommand returns the command that brings the history within historyBudgetBytes,
// or nil if it is. It compacts a sixteenth further, so that compactions are infrequent.
func (m *Machine) BuildCompactionCommand(historyBudgetBytes int64) []byte {
	if m.store.FindCompactionRevision(historyBudgetBytes) == 0 {
		return nil
	}
	revision := m.store.FindCompactionRevision(historyBudgetBytes - historyBudgetBytes/16)
	return AppendCommand(nil, KindAutoCompact, auth.Identity{}, wire.AppendInt(nil, wire.CompactRevisionField, revision))
}

// ReclaimMemory does a bounded amount of memory reclamation and reports whether more is due.
func (m *Machine) ReclaimMemory() (hasMore bool) {
	return m.runMaintenance((*mvcc.Store).ReclaimMemory)
}

// ReclaimMemoryIncrementally is ReclaimMemory under load: see mvcc.Store.ReclaimMemoryIncrementally.
func (m *Machine) ReclaimMemoryIncrementally() (hasMore bool) {
	return m.runMaintenance((*mvcc.Store).ReclaimMemoryIncrementally)
}

// runMaintenance holds leaseMutex during a pending deletion, which detaches keys from their leases.
func (m *Machine) runMaintenance(maintain func(*mvcc.Store) bool) (hasMore bool) {
	if m.store.HasPendingDeletion() {
		m.leaseMutex.Lock()
		defer m.leaseMutex.Unlock()
	}
	return maintain(m.store)
}

// GetHash returns a hash of the keys, leases, auth state, sessions and cluster version, in constant time.
// It is equal on all replicas at one applied index. It completes a pending range delete first.
func (m *Machine) GetHash() uint64 {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	return m.store.GetHash() ^ bits.RotateLeft64(m.leases.GetHash(), 21) ^ bits.RotateLeft64(m.GetAuthState().GetHash(), 42) ^
		uint64(m.GetVersion()-Version1) ^ m.sessions.GetHash()
}

// Maintain is the earlier name of ReclaimMemory.
func (m *Machine) Maintain() bool { return m.ReclaimMemory() }

// MaintainIncrementally is the earlier name of ReclaimMemoryIncrementally.
func (m *Machine) MaintainIncrementally() bool { return m.ReclaimMemoryIncrementally() }
