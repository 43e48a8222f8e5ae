// Package audit records what clients of an etcd v3 service send and receive, and checks
// that history against Quorate's guarantees. It uses only the client protocol.
//
// All times are offsets on the recording process's monotonic clock.
package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/api/coordinationpb"
	"quorate/test/lockcheck"
)

// History is the input of the checkers.
type History struct {
	// FailedLockCalls holds the failed try-locks and releases, with the error as the Value.
	FailedLockCalls []Operation
	Operations      []Operation
	// Changes is every change of the workload's keys through FinalRevision, as one watcher
	// received them. The checkers compare it with all other observations, so it is not trusted.
	Changes       []Change
	FinalRevision int64
	// FinalStates holds the keys that each endpoint returned at FinalRevision.
	FinalStates  map[string]map[string]KeyState
	Watches      []Watch
	Leases       []Lease
	Acquisitions []Acquisition
	// WorkIntervals are acquisitions of one lock whose holders, when told to stop, work until their leases can expire.
	WorkIntervals []Acquisition
	LockRounds    []LockRound
	// Coordination and Primitives have no events, which are among Changes.
	Coordination lockcheck.Record
	Primitives   lockcheck.Record
	// Tenures is in the order of the holders of each lock.
	Tenures     []Tenure
	BarrierUses []BarrierUse
	Isolations  []Isolation
	Grants      []Grant
	// Denials describes the requests with valid credentials that were refused for their credentials.
	Denials []string
}

// OperationKind names a request.
type OperationKind string

// The operations. The first four apply to registers.
const (
	Get            OperationKind = "get"
	Put            OperationKind = "put"
	CompareAndSwap OperationKind = "compare-and-swap"
	Delete         OperationKind = "delete"
	// Append creates Key+"a" and Key+"b" in one transaction. They are never overwritten.
	Append OperationKind = "append"
	Renew  OperationKind = "renew"
	// ReadRevision is a request without a key whose header must be linearizable: TimeToLive, or a watch from revision 0.
	ReadRevision OperationKind = "read-revision"
)

// Operation is one request and its response.
type Operation struct {
	Kind     OperationKind
	Endpoint string
	// Value is unique among all writes.
	Key, Value string
	// ExpectedRevision is the modification revision that CompareAndSwap requires.
	ExpectedRevision int64
	Start, End       time.Duration
	// IsStockCall is true if the stock client made the call, with its automatic retries.
	IsStockCall bool
	// IsAcknowledged is false after an error. A write may then still take effect, at any later time.
	IsAcknowledged bool
	// HasChanged is true if the response reports a change, which has the revision Revision.
	HasChanged bool
	// Revision is that of the response header.
	Revision int64
	// Observed is the key's state before the operation.
	Observed KeyState
}

// KeyState is a key's value and modification revision. It is zero for an absent key.
type KeyState struct {
	Value    string
	Revision int64
}

// Change is one watch event.
type Change struct {
	Key, Value                               string
	Revision, CreateRevision, Version, Lease int64
	IsDelete                                 bool
	ReceiveTime                              time.Duration
	// State is recorded only for the keys of History.Coordination and History.Primitives.
	State coordinationpb.ContenderState
}

func (c *Change) getState() KeyState {
	if c.IsDelete {
		return KeyState{}
	}
	return KeyState{Value: c.Value, Revision: c.Revision}
}

func (c *Change) computeDigest() uint32 {
	return uint32(xxh3.Hash(fmt.Appendf(nil, "%q %q %d %d %d %t %d",
		c.Key, c.Value, c.CreateRevision, c.Version, c.Lease, c.IsDelete, c.State)))
}

// Watch is what one watcher received across all its resumptions, until it ended or was cut off.
type Watch struct {
	Name, Prefix  string
	StartRevision int64
	// ThroughRevision is the revision through which Deliveries must be complete.
	ThroughRevision int64
	Deliveries      []Delivery
	// IsCanceledSilently is true if the server canceled the watch without a compact revision.
	IsCanceledSilently bool
	CancelReason       string
}

// Delivery is the compact form of a received event.
type Delivery struct {
	Revision          int64
	Digest            uint32
	IsFirstInResponse bool
}

// Lease is the life of one TTL lease, which holds the key Key.
type Lease struct {
	ID  int64
	Key string
	TTL time.Duration
	// RenewalStart and RenewalEnd delimit the last acknowledged renewal, or the grant.
	RenewalStart, RenewalEnd time.Duration
	// ExtendedUntil is the latest end that a renewal has promised beyond TTL, because of overload, or 0.
	// FirstExtensionTime is when the first such renewal was sent.
	ExtendedUntil, FirstExtensionTime time.Duration
	// HasUnknownRenewal is true if a renewal may have taken effect after RenewalEnd.
	HasUnknownRenewal bool
	// IsProxied is true if the renewals went through a proxy, which repeats them at a failover.
	IsProxied bool
	// NotFoundTime is when a renewal was answered with "not found". RevokeTime is when a revocation was sent. Zero means never.
	NotFoundTime, RevokeTime time.Duration
	// IsLive is true if the owner tried to renew until the workload stopped, at StopTime.
	IsLive   bool
	StopTime time.Duration
}

// Acquisition is one successful acquisition of a lock.
type Acquisition struct {
	// Lock is the prefix of the lock's keys. The holder's is Key, created at revision Token.
	Lock, Key string
	Style     LockStyle
	Token     int64
	// The client is entitled to act as the holder from HoldStart until HoldEnd, which
	// precedes both its release and the earliest permitted expiry of its lease.
	HoldStart, HoldEnd time.Duration
	// StaleWrite is set if the holder paused until it had a successor, and then wrote.
	StaleWrite *StaleWrite
}

// Tenure is one holder of a lock that is transferred. Its fenced writes put keys under Prefix, with Sequence as the value.
// Those that it sends after its transfer has succeeded have staleValue.
type Tenure struct {
	Prefix string
	// Sequence counts the holders of the lock, and Number is what this one would show an external resource.
	Sequence int64
	Number   int64
}

const staleValue = "stale"

// BarrierUse is one use of a barrier of two participants, whose names start with Sequence and a dot. It begins with the
// put of Sequence at getUseKey, whose transaction also resets the barrier.
type BarrierUse struct {
	Name     string
	Sequence int64
	// SecondStart is the time of the first call of the second participant.
	SecondStart time.Duration
	// FirstEnd is the time at which the first one learned of the opening, or 0.
	FirstEnd time.Duration
}

func getUseKey(barrierName string) string { return barrierName + ".use" }

// LockRound is one attempt to take a lock and release it. From End on, its worker knows of no lock whose key has Value.
type LockRound struct {
	Worker, Value string
	// Token is 0 if the worker was told that it failed.
	Token int64
	End   time.Duration
}

// StaleWrite is the outcome of an ex-holder's writes.
type StaleWrite struct {
	// IsAcceptedByStore is the result of a transaction that is conditional on the token.
	IsAcceptedByStore bool
	// IsAcceptedByResource is the result at an external resource that rejects tokens below the highest it has seen.
	IsAcceptedByResource bool
}

// Isolation is an interval in which an endpoint could not reach a majority.
type Isolation struct {
	Endpoint   string
	Start, End time.Duration
	// ReadGrace is how long reads may still succeed, as they do under a leader lease.
	ReadGrace time.Duration
}

// Grant is one user's permission on Key, which was acknowledged before the first attempt.
type Grant struct {
	Key, Revocation string
	// RevokeStart is when the revocation was first sent, and RevokeEnd when it was acknowledged.
	RevokeStart, RevokeEnd time.Duration
	// RevokedRevision is that of a change of Key that was sent after RevokeEnd.
	RevokedRevision int64
	// LastDeliveredRevision is the highest revision of an event that the user's watches received.
	LastDeliveredRevision int64
	Attempts              []AccessAttempt
}

// AccessAttempt is one request under a Grant. ReadRevision stands for the creation of a watch.
type AccessAttempt struct {
	Kind            OperationKind
	Endpoint, Value string
	Start, End      time.Duration
	// IsAnonymous is true for a request through a proxy without a token.
	IsAnonymous bool
	// Both are false after any other error.
	IsAllowed, IsDenied bool
}

// keyChanges holds each key's changes in revision order.
type keyChanges map[string][]*Change

func (h *History) indexChanges() keyChanges {
	index := keyChanges{}
	for position := range h.Changes {
		change := &h.Changes[position]
		index[change.Key] = append(index[change.Key], change)
	}
	return index
}

// findChange returns the last change of key at or before revision, or nil.
func (k keyChanges) findChange(key string, revision int64) *Change {
	changes := k[key]
	count, _ := slices.BinarySearchFunc(changes, revision, func(change *Change, revision int64) int {
		return cmp.Or(cmp.Compare(change.Revision, revision), -1)
	})
	if count == 0 {
		return nil
	}
	return changes[count-1]
}

func (k keyChanges) getState(key string, revision int64) KeyState {
	if change := k.findChange(key, revision); change != nil {
		return change.getState()
	}
	return KeyState{}
}

// findFinalDeletion returns the last change of key if it is a deletion, or nil.
func (k keyChanges) findFinalDeletion(key string) *Change {
	if change := k.findChange(key, math.MaxInt64); change != nil && change.IsDelete {
		return change
	}
	return nil
}

// WriteGap is an interval in which no endpoint acknowledged a write.
type WriteGap struct {
	Start, Length time.Duration
}

// ListWriteGaps returns the gaps of at least minLength, in time order.
func (h *History) ListWriteGaps(minLength time.Duration) (gaps []WriteGap) {
	var endTimes []time.Duration
	for _, operation := range h.Operations {
		if operation.HasChanged {
			endTimes = append(endTimes, operation.End)
		}
	}
	slices.Sort(endTimes)
	for index := 1; index < len(endTimes); index++ {
		if length := endTimes[index] - endTimes[index-1]; length >= minLength {
			gaps = append(gaps, WriteGap{Start: endTimes[index-1], Length: length})
		}
	}
	return gaps
}
