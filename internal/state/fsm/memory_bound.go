package fsm

import (
	"math"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// This file bounds the copies: the bytes that apply writes although no request contains them, such as the job of a
// grant or the values of a transferred group. Admission bounds all other writes. Every put is metered, so a command
// needs no estimate. See journal/apply-copy-bound.md.

// These constants determine how entries of VersionTenures apply. A step is a command, or the grants of one command,
// one expiry or one name of the backlog.
const (
	// freeCopyBytesPerStep are not counted, because admission charges a command of a lock at least as much.
	freeCopyBytesPerStep = 2 << 10
	// putOverheadBytes is counted for each put besides its key and value.
	putOverheadBytes = 128
	// Readers release history only between entries. Once an entry has copied maxGrantedBytesPerEntry, its further
	// grants join the backlog. From maxCopiedBytesPerEntry, its commands may cost smallCommandCost more than their
	// requests. The difference keeps grants from causing the refusal of other clients' commands.
	maxGrantedBytesPerEntry      = 8 << 20
	maxCopiedBytesPerEntry       = 16 << 20
	smallCommandCost        Cost = 64
	// The history is checked each time that the copies reach MemoryLimits.HistoryBytes/historyCheckDivisor.
	historyCheckDivisor  = 8
	minHistoryCheckBytes = 1 << 20
	maxHistoryCheckBytes = 64 << 20
)

// MemoryLimits are the leader's settings, which are replicated because apply must decide alike on all replicas.
// The zero value limits nothing.
type MemoryLimits struct {
	QuotaBytes   int64
	HistoryBytes int64
}

// copyBucket is replicated state once it has limits.
type copyBucket struct {
	limits MemoryLimits
	// uncheckedBytes were copied since the last check of the history.
	uncheckedBytes int64
}

// The fields of a copyBucket follow those of leakyBuckets.
const (
	quotaLimitField = 3 + iota
	historyLimitField
	uncheckedBytesField
)

// copyMeter counts the copies of the current entry.
type copyMeter struct {
	stepBytes  int64
	entryBytes int64
}

func (b *copyBucket) hasLimits() bool { return b.limits != MemoryLimits{} }

func (b *copyBucket) appendFields(buffer []byte) []byte {
	if !b.hasLimits() {
		return buffer
	}
	buffer = wire.AppendInt(buffer, quotaLimitField, b.limits.QuotaBytes)
	buffer = wire.AppendInt(buffer, historyLimitField, b.limits.HistoryBytes)
	return wire.AppendInt(buffer, uncheckedBytesField, b.uncheckedBytes)
}

func decodeCopyBucket(data []byte) (bucket copyBucket, err error) {
	// Each call fails for the same malformed data.
	bucket.limits.QuotaBytes, _ = wire.DecodeInt(data, quotaLimitField)
	bucket.limits.HistoryBytes, _ = wire.DecodeInt(data, historyLimitField)
	bucket.uncheckedBytes, err = wire.DecodeInt(data, uncheckedBytesField)
	return bucket, err
}

func (b *copyBucket) getHash() uint64 {
	if !b.hasLimits() {
		return 0
	}
	return xxh3.Hash(b.appendFields(nil))
}

// BuildLimitsCommand returns the command that replicates limits, whose fields must be positive.
// It returns nil if the machine has them, or is below VersionTenures.
func (m *Machine) BuildLimitsCommand(limits MemoryLimits) []byte {
	if m.GetVersion() < VersionTenures || m.costBuckets.copies.limits == limits {
		return nil
	}
	bucket := copyBucket{limits: limits}
	return command.Append(nil, command.KindSetMemoryLimits, auth.Identity{}, bucket.appendFields(nil))
}

func (m *Machine) applyMemoryLimits(request []byte) error {
	bucket, err := decodeCopyBucket(request)
	if err != nil || m.GetVersion() < VersionTenures || min(bucket.limits.QuotaBytes, bucket.limits.HistoryBytes) <= 0 {
		return wire.ErrMalformed
	}
	m.costBuckets.copies = bucket
	return nil
}

// meterPut follows every put.
func (m *Machine) meterPut(request *wire.PutRequest) {
	byteCount := int64(len(request.Key) + len(request.Value))
	m.copyMeter.stepBytes += byteCount + putOverheadBytes
	if byteCount > freeCopyBytesPerStep {
		m.copySizes.recordPut(request.Key, request.Lease, byteCount)
	}
}

// finishCommandCopies is finishCopyStep for the puts of c itself.
func (m *Machine) finishCommandCopies(c *command.Decoded) {
	// The proposer has estimated what a put or transaction keeps with ignore_value.
	if c.Kind < command.KindAcquire {
		m.copyMeter.stepBytes = 0
		return
	}
	m.copyMeter.stepBytes -= int64(len(c.Request))
	m.finishCopyStep()
}

// finishCopyStep compacts the history if the copies have taken it past its limit, and reclaims the memory of earlier
// compactions. No transaction may be open.
func (m *Machine) finishCopyStep() {
	copiedBytes := m.copyMeter.stepBytes - freeCopyBytesPerStep
	m.copyMeter.stepBytes = 0
	if copiedBytes <= 0 {
		return
	}
	m.copyMeter.entryBytes += copiedBytes
	bucket := &m.costBuckets.copies
	bucket.uncheckedBytes += copiedBytes
	checkBytes := min(max(bucket.limits.HistoryBytes/historyCheckDivisor, minHistoryCheckBytes), maxHistoryCheckBytes)
	if bucket.uncheckedBytes < checkBytes {
		return
	}
	if bucket.hasLimits() {
		// The size of the history excludes a pending deletion, which also keeps all later events in memory.
		m.store.FinishDeletions()
		// The margin leaves ordinary compactions to the leader.
		if m.store.GetSizes().HistoryBytes-checkBytes > bucket.limits.HistoryBytes {
			// It fails only if the current revision alone exceeds the limit, and is compacted already.
			_ = m.store.Compact(m.store.FindCompactionRevision(bucket.limits.HistoryBytes))
		}
	}
	m.store.ReclaimBacklog(bucket.uncheckedBytes)
	bucket.uncheckedBytes = 0
}

// hasReachedCopyLimit reports whether the current entry has copied limitBytes, and must leave further copies to later ones.
func (m *Machine) hasReachedCopyLimit(limitBytes int64) bool {
	return m.copyMeter.entryBytes+m.copyMeter.stepBytes >= limitBytes && m.GetVersion() >= VersionTenures
}

// getCopyCostLimit returns the cost above which c fails with refusal, because it would copy too much.
func (m *Machine) getCopyCostLimit(c *command.Decoded) (limit Cost, refusal error) {
	switch {
	// A queue's commands write their requests. Their grants are reserved, and can join the backlog.
	case c.Kind < command.KindAcquire || isPrimitiveKind(c.Kind):
		return math.MaxInt64, nil
	case m.hasReachedCopyLimit(maxCopiedBytesPerEntry):
		refusal = rpctypes.ErrGRPCRequestTooManyRequests
	case (c.Kind == command.KindAcquireAll || c.Kind == command.KindAcquireAny) && m.exceedsQuotaLimit(0):
		// These create keys that are larger than their requests.
		refusal = rpctypes.ErrGRPCNoSpace
	default:
		return math.MaxInt64, nil
	}
	return smallCommandCost + Cost(2*len(c.Request)/copiedBytesPerCost), refusal
}

// exceedsQuotaLimit reports whether the keys and values alone exceed MemoryLimits.QuotaBytes by more than marginBytes.
func (m *Machine) exceedsQuotaLimit(marginBytes int64) bool {
	bucket := &m.costBuckets.copies
	if !bucket.hasLimits() || m.store.GetSizes().LiveBytes-marginBytes <= bucket.limits.QuotaBytes {
		return false
	}
	// The size includes the keys that a pending deletion hides, which differ between replicas.
	m.store.FinishDeletions()
	return m.store.GetSizes().LiveBytes-marginBytes > bucket.limits.QuotaBytes
}
