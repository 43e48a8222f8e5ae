package coord

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/auth"
)

// The forms of contenders. Apply never writes those of FormClientKey and FormTryLock, and grants the others.
const (
	FormCoordination = coordinationpb.ContenderForm_CONTENDER_FORM_COORDINATION
	FormServiceCall  = coordinationpb.ContenderForm_CONTENDER_FORM_SERVICE_CALL
	FormClientKey    = coordinationpb.ContenderForm_CONTENDER_FORM_CLIENT_KEY
	FormTryLock      = coordinationpb.ContenderForm_CONTENDER_FORM_TRY_LOCK
	FormAnyWaiter    = coordinationpb.ContenderForm_CONTENDER_FORM_ANY_WAITER
	FormWorker       = coordinationpb.ContenderForm_CONTENDER_FORM_WORKER
)

// Origin is the replicated state of a contender that its record does not hold.
type Origin struct {
	// User must still have the permissions at the grant.
	User string
	// CreateTime is the log time of the creation.
	CreateTime time.Duration
	// BreakDeadline is the log time at which a marked contender is deleted, or 0.
	BreakDeadline time.Duration
	Share         Share
	// Set is nil except for FormAnyWaiter. Its encoding is the contender's name.
	Set  *NameSet
	Form coordinationpb.ContenderForm
	// ChecksLoss means that the creator checks the loss revision of each renewal.
	ChecksLoss bool
	// IsShared means that a client other than the creator may use the key as its lock.
	IsShared bool
	// IsAdmitted means that this member of a group got its part of the name before the group's grant.
	IsAdmitted bool
}

// Contender is a key in the queue of a name. Only Table modifies it. Origin, Key and Token never change,
// because a Snapshot shares them.
type Contender struct {
	Origin
	Key []byte
	// Token is the create revision of Key.
	Token int64
	Lease int64
	// Group may be nil.
	Group *Group
	// State is 0 for FormClientKey.
	State        kv.ContenderState
	nameLength   int32
	grantedIndex int
	queue        *queue
	// previous and next link the contenders of one name and Class, in no particular order.
	previous *Contender
	next     *Contender
}

// NewContender returns the contender whose current version is record.
func NewContender(record *kv.KeyValue, origin Origin) *Contender {
	return &Contender{
		Origin:     origin,
		Key:        bytes.Clone(record.Key),
		Token:      record.CreateRevision,
		Lease:      record.Lease,
		State:      record.ContenderState,
		nameLength: int32(len(ParseName(record.Key))),
	}
}

// GetName returns the name of the lock.
func (c *Contender) GetName() []byte { return c.Key[:c.nameLength] }

// IsAcquiredHolder reports whether c, which may be nil, is of FormCoordination and granted or marked.
func (c *Contender) IsAcquiredHolder() bool {
	return c != nil && c.Form == FormCoordination && c.State != kv.ContenderWaiting
}

// ObservesMark reports whether every client that can hold the lock through the contender learns of a mark within
// one renewal.
func (o *Origin) ObservesMark() bool { return o.ChecksLoss && !o.IsShared }

// GetGroupSize returns the number of contenders that end with c, including c.
func (c *Contender) GetGroupSize() int {
	if c.Group == nil {
		return 1
	}
	return len(c.Group.Members)
}

// GetPosition returns the position of c in its queue, and among the contenders of its lease.
func (c *Contender) GetPosition() Position { return Position{c.Token, c.Key} }

// CompareContenders orders contenders by their positions.
func CompareContenders(left, right *Contender) int {
	return left.GetPosition().Compare(right.GetPosition())
}

// isMoved reports whether the key of c does not end with the hexadecimal ID of its lease.
func (c *Contender) isMoved() bool {
	var digits [20]byte
	return !bytes.Equal(c.Key[c.nameLength+1:], strconv.AppendInt(digits[:0], c.Lease, 16))
}

// Position orders contenders by creation. Those of one transaction have the same token, so their keys decide.
// The zero value precedes all contenders.
type Position struct {
	Token int64
	Key   []byte
}

// Compare returns a negative number if p precedes other, and 0 if they are equal.
func (p Position) Compare(other Position) int {
	if p.Token != other.Token {
		return cmp.Compare(p.Token, other.Token)
	}
	return bytes.Compare(p.Key, other.Key)
}

// FormatKey returns the key of the contender that leaseID creates for name.
func FormatKey(name []byte, leaseID int64) []byte {
	const maxSuffixBytes = 18
	return AppendKey(make([]byte, 0, len(name)+maxSuffixBytes), name, leaseID)
}

// AppendKey appends the result of FormatKey.
func AppendKey(buffer, name []byte, leaseID int64) []byte {
	return strconv.AppendInt(append(append(buffer, name...), '/'), leaseID, 16)
}

// ParseName returns the name of the only lock for which key can be a contender.
func ParseName(key []byte) []byte { return key[:max(bytes.LastIndexByte(key, '/'), 0)] }

// IsContender reports whether record, which may be absent, is in the queue of a lock.
func IsContender(record *kv.KeyValue) bool {
	if record.Lease == 0 && record.ContenderStatus != kv.ContenderRetained {
		return false
	}
	prefix := kv.GetQueuePrefix(record.Key)
	return len(prefix) > 0 && record.IsContender(prefix)
}

// IsGuard reports whether record, which is the key NAME, excludes try-locks for the contender with holderKey.
func IsGuard(record *kv.KeyValue, holderKey []byte) bool {
	return record.Lease != 0 && bytes.Equal(record.Value, holderKey)
}

// FormatWaitMarker returns the key that a package of release 0.4 creates with its contender, and deletes once that
// holds the lock. Its value is contenderKey.
func FormatWaitMarker(contenderKey []byte) []byte {
	return slices.Concat(contenderKey, []byte("/waiting"))
}

// IsWaitMarker reports whether record, the key of FormatWaitMarker, is the wait marker of contender.
func IsWaitMarker(record *kv.KeyValue, contender *Contender) bool {
	return record.CreateRevision == contender.Token && bytes.Equal(record.Value, contender.Key)
}

// FormatCheckMarker returns the key that a holder of release 0.4 writes after it has created its guard again.
// Its value is contenderKey.
func FormatCheckMarker(contenderKey []byte) []byte {
	return slices.Concat(contenderKey, []byte("/checked"))
}

// GetQueueRange returns the range of the keys under NAME/.
func GetQueueRange(name []byte) (key, end []byte) {
	return buildQueueRange(nil, name)
}

// buildQueueRange is GetQueueRange. It uses the capacity of the empty buffer if that suffices.
func buildQueueRange(buffer, name []byte) (key, end []byte) {
	buffer = append(append(buffer, name...), '/')
	keyLength := len(buffer)
	buffer = append(append(buffer, name...), '/'+1)
	return buffer[:keyLength:keyLength], buffer[keyLength:]
}

// CanUseQueue reports whether access includes reading and writing the prefix NAME/.
func CanUseQueue(access auth.Access, name []byte) bool {
	if access.IsRoot() {
		return true
	}
	// The range of a usual name needs no allocation.
	var buffer [256]byte
	key, end := buildQueueRange(buffer[:0], name)
	return access.CanRead(key, end) && access.CanWrite(key, end)
}

// CanUseLock is CanUseQueue, but also requires reading and writing the key NAME.
func CanUseLock(access auth.Access, name []byte) bool {
	return CanUseQueue(access, name) && access.CanRead(name, nil) && access.CanWrite(name, nil)
}
