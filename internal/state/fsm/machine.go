package fsm

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/cacheline"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/lockcall"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/quota"
	"quorate/internal/state/session"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// The time to replay a command, each unit of its Cost, and its bytes (journal/restart.md).
const (
	commandTime        = time.Microsecond
	timePerCost        = 100 * time.Nanosecond
	bytesPerNanosecond = 2
	// An auth change also takes these, per auth.State.GetChangedBytes.
	authChangeTime  = 20 * time.Microsecond
	timePerAuthByte = 10 * time.Nanosecond
)

// MaxDecodedCommands limits the commands of one PrefetchState. Each level of pointers costs one memory latency per call,
// and only some of the commands have a miss at that level, so it exceeds cacheline.GroupLength (journal/apply-prefetch.md).
const MaxDecodedCommands = mvcc.MaxPrefetchedWrites

// maxLockedCost is the work after which a series of commands lets a lease query run, about 150 µs.
const maxLockedCost Cost = 1024

// Result is the outcome of a command.
type Result struct {
	// Response is the encoded etcd response. It is valid until the next command is applied.
	Response []byte
	// Deferred replaces Response if a range, the previous values of a delete or a job are too large
	// to be read by apply. The receiver must close it.
	Deferred *DeferredResponse
	// Err, if not nil, is a gRPC status error. The command then changed nothing.
	Err error
	// Revision is the store's revision after the command, but before the grants that it causes.
	Revision int64
	// LargeDelete is nil unless the command deleted at least minLargeDeleteKeyCount keys.
	LargeDelete *DeleteSummary
}

// Machine is the state machine. Its methods run on the apply goroutine, unless they say otherwise.
type Machine struct {
	store     *mvcc.Store
	authState atomic.Pointer[auth.State]
	version   atomic.Uint32
	origin    atomic.Pointer[Origin]
	// leaseCosts maps the ID of each lease with many keys to the Cost of deleting them.
	leaseCosts sync.Map
	copySizes  copySizes

	// Readers load the fields above for every request, and these for some.
	_          cacheline.Padding
	logTime    atomic.Int64
	_          cacheline.Padding
	leaseCount atomic.Int64
	// tableBytes is the part of GetDataBytes that publishTableBytes computes.
	tableBytes atomic.Int64
	_          cacheline.Padding

	// leaseMutex is held while a command, an expiry or a pending range delete runs, and while a lease query copies its result.
	leaseMutex       sync.Mutex
	leases           *lease.Table
	expiredCount     atomic.Uint64
	leaseReaderMutex sync.Mutex
	// exactLeases holds leases that have no key of the pending deletions up to exactLeasesSequence.
	exactLeases         map[int64]bool
	exactLeasesSequence uint64
	locks               *coord.Table
	// movedContenders holds, before VersionContenders, every key with a retained event
	// that changed the lease of a contender.
	// It may hold further keys, which differ between replicas.
	movedContenders map[mvcc.KeyID]struct{}
	callers         callerTable
	costBuckets     leakyBuckets
	copyMeter       copyMeter
	quotas          quota.Table

	queues          *workqueue.Table
	lockCalls       *lockcall.Table
	sessions        *session.Table
	tokenExtensions auth.Extensions
	// version4Revision is the revision at which the cluster version became VersionContenders.
	version4Revision int64
	// version6Revision is that at which it became VersionTenures.
	version6Revision atomic.Int64
	// overloadEnd is the log time until which the last report of overload holds, or 0.
	overloadEnd atomic.Int64
	// changeHash is the sum of the hashes of all puts, token extensions and outcomes of numbered writes
	// since VersionContenders.
	changeHash uint64
	// maxHolderTTLSeconds is the longest TTL of a lease that was renewed or held a contender since VersionCoordination.
	maxHolderTTLSeconds int64
	// isImported marks state that was read from etcd, whose renewals left no record. An image does not hold it.
	isImported bool

	// MemberIDs is the membership before the current entry. The caller of BeginEntry sets it, and an image does not hold it.
	MemberIDs []uint64
	// IsReplaying marks the entries that an earlier run of the process has applied. It affects only the audit log and the metrics.
	IsReplaying         bool
	largeDeleteObserver LargeDeleteObserver
	expiryObserver      func() (continues bool)
	breakReporter
	queueCounters queueCounters

	// replayTime is the part of GetReplayTime that does not follow from totalCost.
	replayTime time.Duration
	// totalCost is that of all puts, transactions and removed leases.
	totalCost Cost

	// decoded is the part of commands that has not been applied.
	decoded  []command.Decoded
	commands [MaxDecodedCommands]command.Decoded
	burst    cacheline.Burst

	// Scratch space of the command being applied.
	executor executor
	callerID uint32
	keyIDs   []mvcc.KeyID
	txn      wire.TxnRequest
	outcome  []byte
	result   Result
	// primitives belongs to the commands of work queues, barriers and counters.
	primitives primitiveBuffers
	// touchedNames lists the locks whose grant may have become due, and deletedHolderKeys the holders whose guard
	// the open transaction must delete.
	touchedNames      [][]byte
	deletedHolderKeys [][]byte
	// deletedMembers lists the contenders whose group the open transaction must end.
	deletedMembers []coord.Member
	lockEffects    lockEffects
}

// New returns an empty machine.
func New() *Machine { return NewWithStore(mvcc.New()) }

// NewWithStore is New with the given empty store.
func NewWithStore(store *mvcc.Store) *Machine {
	machine := &Machine{store: store, sessions: session.NewTable(), locks: coord.NewTable()}
	machine.sessions.ShouldPreserve = machine.shouldPreserveOutcome
	machine.movedContenders = map[mvcc.KeyID]struct{}{}
	machine.lockCalls = lockcall.NewTable()
	machine.queues = workqueue.NewTable()
	machine.leases = lease.NewTable(machine.store.GetKey)
	machine.authState.Store(auth.NewState())
	machine.origin.Store(&Origin{})
	machine.RaiseVersion(VersionInitial)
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
func (m *Machine) GetReplayTime() time.Duration {
	return m.replayTime + time.Duration(m.totalCost)*timePerCost
}

// VisitLeases calls visit for each lease until it returns false.
func (m *Machine) VisitLeases(visit func(*lease.Lease) bool) { m.leases.VisitLeases(visit) }

// SetIdentity sets the IDs that response headers carry.
func (m *Machine) SetIdentity(clusterID, memberID uint64) {
	m.executor.header.ClusterID, m.executor.header.MemberID = clusterID, memberID
}

// BeginEntry must be called for every entry, before its commands. It expires leases that are due at logTime, at a limited rate.
func (m *Machine) BeginEntry(index, term uint64, logTime time.Duration) {
	previous := m.GetLogTime()
	if logTime < previous {
		panic(fmt.Sprintf("begin entry %d: logTime is %v, expected at least %v", index, logTime, previous))
	}
	m.executor.header.Term = term
	m.logTime.Store(int64(logTime))
	m.store.AdvanceTime(logTime - previous)
	m.costBuckets.advanceTime(logTime - previous)
	m.copyMeter = copyMeter{}
	m.expireLeases(previous, logTime)
	m.advanceQueueSweep(previous, logTime)
	m.advanceLocks(previous, logTime)
	m.advanceLockCalls(previous, logTime)
	m.advanceQuotaCounts(index, previous, logTime)
	m.sessions.ExpireSessions(previous, logTime)
	m.publishTableBytes()
}

// Apply decodes and executes one command. result is nil if no local client waits; no response is built then.
func (m *Machine) Apply(command []byte, result *Result) {
	if m.DecodeCommand(command); result == nil {
		m.ApplyDecoded(1, nil)
	} else {
		m.ApplyDecoded(1, func(applied *Result) { *result = *applied })
	}
}

// DecodeCommand adds a command to those that await ApplyDecoded. A series has up to MaxDecodedCommands, which may belong to several
// entries. It starts once all earlier ones are applied, and their memory must not change until then.
func (m *Machine) DecodeCommand(data []byte) { m.addCommand().Decode(data) }

// DecodePacked is DecodeCommand for the next command of unpacker.
func (m *Machine) DecodePacked(unpacker *command.Unpacker) {
	if unpacker.UnpackCommand(m.addCommand()); unpacker.IsMalformed {
		panic("decode packed command: the entry is malformed")
	}
}

func (m *Machine) addCommand() *command.Decoded {
	if len(m.decoded) == 0 {
		m.decoded = m.commands[:0]
	}
	m.decoded = m.decoded[:len(m.decoded)+1]
	return &m.decoded[len(m.decoded)-1]
}

// GetDecodedCount returns the number of commands that await ApplyDecoded.
func (m *Machine) GetDecodedCount() int { return len(m.decoded) }

// PeekDecoded returns the next command of ApplyDecoded, which must exist.
func (m *Machine) PeekDecoded() *command.Decoded { return &m.decoded[0] }

// ApplyDecoded executes the next count commands, and passes the result of each to receiveResult, which must
// not use the machine. receiveResult is nil if no local client waits; no response is built then.
func (m *Machine) ApplyDecoded(count int, receiveResult func(*Result)) {
	var result *Result
	if receiveResult != nil {
		result = &m.result
	}
	for count > 0 {
		m.leaseMutex.Lock()
		for endCost := m.totalCost + maxLockedCost; count > 0 && m.totalCost < endCost; count-- {
			c := &m.decoded[0]
			m.executor.deletions.KeyCount = 0
			if m.decoded = m.decoded[1:]; c.Number.SessionID != 0 {
				m.applyNumberedWrite(c, result)
			} else {
				m.applyCommand(c, result)
			}
			if receiveResult == nil && m.executor.deletions.isLarge() {
				m.reportLargeDelete(c)
			}
			if m.appliedBreak != nil {
				m.reportBreak(c, receiveResult != nil)
			}
			if hasUnchargedWork(c) {
				endCost = 0
			}
			c.ReleaseMemory()
			if receiveResult != nil {
				receiveResult(result)
			}
		}
		m.publishTableBytes()
		m.leaseMutex.Unlock()
	}
}

func (m *Machine) applyCommand(c *command.Decoded, result *Result) {
	m.executor.beginRequest(result != nil, inlineWriteBudget)
	m.executor.operationCount, m.executor.deletions.KeyCount = 0, 0
	err := m.executeCommand(c)
	revision := m.store.GetRevision()
	if c.Kind == command.KindComplete && err == nil {
		// The next claim has a revision of its own.
		revision = m.executor.revision
	}
	m.finishCommandCopies(c)
	if len(m.touchedNames) > 0 {
		m.grantTouchedNames()
	}
	m.replayTime += commandTime + time.Duration(c.EncodedBytes/bytesPerNanosecond)
	if result == nil {
		return
	}
	*result = Result{Err: err, Revision: revision, LargeDelete: m.executor.deletions.copyIfLarge()}
	switch deferred := m.executor.takeDeferredResponse(); {
	case err != nil:
		deferred.Close()
	case deferred != nil:
		result.Deferred = deferred
	default:
		result.Response = m.executor.response
	}
}

func (m *Machine) executeCommand(c *command.Decoded) (err error) {
	switch {
	case c.IsMalformed:
		return wire.ErrMalformed
	case c.Kind == command.KindAutoCompact:
		return m.applyCompact(c.Request)
	case c.Kind == command.KindSetMemoryLimits:
		return m.applyMemoryLimits(c.Request)
	case c.Kind == command.KindReportOverload:
		return m.applyOverloadReport()
	case c.Kind == command.KindRaiseVersion:
		return m.applyRaiseVersion(c.Request)
	case c.Kind == command.KindLeaveLockCalls:
		return m.applyLeave(c.Request)
	case c.Kind == command.KindRefusal:
		return wire.DecodeStatus(c.Request)
	}
	if m.executor.access, m.callerID, err = m.callers.resolveCaller(m.GetAuthState(), c); err != nil {
		return err
	}
	if m.leases.SlotHint = c.LeaseSlotHint; c.Kind == command.KindLeaseRenew {
		return m.applyLeaseRenew(c)
	}
	m.executor.callerName = c.Name
	switch m.store.SelectPrefetchedKey(int(c.KeyHint)); c.Kind {
	case command.KindPut, command.KindTxn, command.KindAcquire, command.KindRelease, command.KindProclaim,
		command.KindTransfer, command.KindBreak, command.KindRaiseEpoch, command.KindJoinLockCall,
		command.KindUpdateBinding, command.KindAcquireAll, command.KindAcquireAny:
		return m.applyLimitedWrite(c)
	case command.KindSubmit, command.KindClaim, command.KindComplete, command.KindArrive, command.KindAdd:
		return m.applyLimitedWrite(c)
	case command.KindDelete:
		if c.Condition.Kind != 0 {
			return m.applyLimitedWrite(c)
		}
		return m.applyDelete(c)
	case command.KindEstimatedWrite, command.KindConditionalWrite:
		return wire.ErrMalformed
	case command.KindLeaseGrant:
		return m.applyLeaseGrant(c.Request)
	case command.KindLeaseRevoke:
		return m.applyLeaseRevoke(c)
	case command.KindExtendToken:
		return m.applyTokenExtension(c.GetIdentity(), c.Request)
	case command.KindOpenClientSession:
		return m.applyOpenClientSession(string(c.Name), c.Request)
	case command.KindRegisterSession:
		return m.applyRegistration(string(c.Name), c.Request)
	}
	if !m.executor.access.IsRoot() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	if c.Kind == command.KindCompact {
		return m.applyCompact(c.Request)
	}
	if c.Kind == command.KindSetQuota {
		return m.applySetQuota(c.Request)
	}
	return m.applyAuthChange(c.Request)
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
	m.replayTime += authChangeTime
	change, err := auth.DecodeChange(request)
	if err != nil {
		return wire.ErrMalformed
	}
	change.RemovesDuplicates = m.GetVersion() >= VersionContenders
	next, err := m.GetAuthState().ApplyChange(change)
	if err != nil {
		return err
	}
	m.replayTime += time.Duration(next.GetChangedBytes()-m.GetAuthState().GetChangedBytes()) * timePerAuthByte
	m.authState.Store(next)
	m.executor.appendHeader(m.store.GetRevision())
	return nil
}

// BuildCompactionCommand returns the command that brings the history within historyBudgetBytes,
// or nil if it is. It compacts a sixteenth further, so that compactions are infrequent.
func (m *Machine) BuildCompactionCommand(historyBudgetBytes int64) []byte {
	if m.store.GetSizes().HistoryBytes <= historyBudgetBytes {
		return nil
	}
	revision := m.store.FindCompactionRevision(historyBudgetBytes - historyBudgetBytes/16)
	if revision == 0 {
		return nil
	}
	return command.Append(nil, command.KindAutoCompact, auth.Identity{},
		wire.AppendInt(nil, wire.CompactRevisionField, revision))
}

// ReclaimMemory does a bounded amount of memory reclamation and reports whether more is due.
func (m *Machine) ReclaimMemory() (hasMore bool) {
	return m.runMaintenance((*mvcc.Store).ReclaimMemory)
}

// ReclaimMemoryIncrementally is ReclaimMemory under load: see mvcc.Store.ReclaimMemoryIncrementally.
func (m *Machine) ReclaimMemoryIncrementally() (hasMore bool) {
	return m.runMaintenance((*mvcc.Store).ReclaimMemoryIncrementally)
}

// runMaintenance holds leaseMutex during a pending deletion, which detaches keys from their leases, and while it
// shrinks the table of leases.
func (m *Machine) runMaintenance(maintain func(*mvcc.Store) bool) (hasMore bool) {
	needsShrink := m.leases.NeedsShrink()
	if needsShrink || m.store.HasPendingDeletion() {
		m.leaseMutex.Lock()
		defer m.leaseMutex.Unlock()
	}
	if needsShrink {
		m.leases.Shrink()
	}
	defer m.publishTableBytes()
	return maintain(m.store)
}
