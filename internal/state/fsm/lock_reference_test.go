package fsm

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

// lockReference states the rules of locks by scans of all keys. It has no index, no backlog and no revisions.
// A method that can fail returns the name of the reason, or "".
type lockReference struct {
	keys    map[string]*referenceKey
	leases  map[int64]*referenceLease
	logTime time.Duration
	// creationCount orders the keys.
	creationCount int
	// lostLeaseIDs holds the leases that the current step has taken a contender from.
	lostLeaseIDs map[int64]bool
}

type referenceKey struct {
	value         string
	leaseID       int64
	creationIndex int
	isContender   bool
	// state is 0 unless Acquire created the key.
	state         kv.ContenderState
	observesMark  bool
	breakDeadline time.Duration
}

type referenceLease struct {
	ttl           time.Duration
	deadline      time.Duration
	epoch         uint64
	isUnrenewable bool
}

func getReferenceName(key string) string { return key[:max(strings.LastIndexByte(key, '/'), 0)] }

func (k *referenceKey) isAcquiredHolder() bool { return k != nil && k.state > kv.ContenderWaiting }

func (r *lockReference) listQueue(name string) (queue []string) {
	for key, stored := range r.keys {
		if stored.isContender && getReferenceName(key) == name {
			queue = append(queue, key)
		}
	}
	slices.SortFunc(queue, func(left, right string) int {
		return cmp.Compare(r.keys[left].creationIndex, r.keys[right].creationIndex)
	})
	return queue
}

func (r *lockReference) findFirst(name string) (key string, first *referenceKey) {
	if queue := r.listQueue(name); len(queue) > 0 {
		return queue[0], r.keys[queue[0]]
	}
	return "", nil
}

func (r *lockReference) getLeaseID(key string) int64 {
	if stored := r.keys[key]; stored != nil {
		return stored.leaseID
	}
	return 0
}

func (r *lockReference) hasGuard(holderKey string) bool {
	name := getReferenceName(holderKey)
	return r.getLeaseID(name) != 0 && r.keys[name].value == holderKey
}

func (r *lockReference) hasOtherKeys(leaseID int64, holderKey string) bool {
	for key, stored := range r.keys {
		isGuard := r.keys[holderKey].isContender && key == getReferenceName(holderKey) && r.hasGuard(holderKey)
		if stored.leaseID == leaseID && key != holderKey && !isGuard {
			return true
		}
	}
	return false
}

func (r *lockReference) storeKey(key, value string, leaseID int64) *referenceKey {
	stored := r.keys[key]
	if stored == nil {
		r.creationCount++
		isContender := leaseID != 0 && strings.HasSuffix(key, fmt.Sprintf("/%x", leaseID))
		stored = &referenceKey{creationIndex: r.creationCount, isContender: isContender}
		r.keys[key] = stored
	}
	stored.value = value
	stored.leaseID = leaseID
	return stored
}

func (r *lockReference) shareKey(key string) {
	stored := r.keys[key]
	stored.observesMark = false
	if stored.breakDeadline != 0 && stored.leaseID != 0 {
		stored.breakDeadline = 0
		if !r.hasOtherKeys(stored.leaseID, key) {
			r.leases[stored.leaseID].isUnrenewable = true
		}
	}
}

func (r *lockReference) checkPut(key, value string, leaseID int64) string {
	if leaseID == 0 {
		return ""
	}
	if target := r.leases[leaseID]; target == nil || (target.isUnrenewable && r.getLeaseID(key) != leaseID) {
		return "NotFound"
	}
	firstKey, first := r.findFirst(key)
	isProtected := slices.ContainsFunc(r.listQueue(key), func(other string) bool { return r.keys[other].state != 0 })
	isOtherGuard := first.isAcquiredHolder() && r.hasGuard(firstKey) && r.getLeaseID(key) != leaseID
	if !isProtected || (r.getLeaseID(key) != 0 && !isOtherGuard) {
		return ""
	}
	if first.isAcquiredHolder() && first.leaseID == leaseID {
		return ""
	}
	if first.state == 0 && value == firstKey && value == fmt.Sprintf("%s/%x", key, leaseID) {
		return ""
	}
	return "REASON_LOCK_IN_USE"
}

func (r *lockReference) putKey(key, value string, leaseID int64) string {
	if reason := r.checkPut(key, value, leaseID); reason != "" {
		return reason
	}
	previous := r.keys[key]
	isMove := previous != nil && previous.isContender && previous.leaseID != leaseID
	if isMove {
		r.lostLeaseIDs[previous.leaseID] = true
	}
	r.storeKey(key, value, leaseID)
	if isMove {
		r.shareKey(key)
	}
	return ""
}

// tryLock is the transaction of buildTryLock.
func (r *lockReference) tryLock(put *pb.PutRequest) string {
	key := string(put.Key)
	holderKey, first := r.findFirst(key)
	if r.keys[key] == nil && put.Lease != 0 && first.isAcquiredHolder() && first.leaseID != 0 {
		r.storeKey(key, holderKey, first.leaseID)
	}
	if r.keys[key] == nil {
		return r.putKey(key, string(put.Value), put.Lease)
	}
	if stored := r.keys[key]; stored.state != 0 && put.Lease != 0 && stored.leaseID != put.Lease &&
		strings.HasSuffix(key, fmt.Sprintf("/%x", put.Lease)) {
		return "FailedPrecondition"
	}
	if put.Lease != 0 && r.keys[key].leaseID == put.Lease {
		r.shareKey(key)
	}
	return ""
}

func (r *lockReference) deleteKeys(isSelected func(key string, stored *referenceKey) bool) {
	var holderKeys []string
	for key, stored := range r.keys {
		if !isSelected(key, stored) {
			continue
		}
		if stored.isContender {
			r.lostLeaseIDs[stored.leaseID] = true
		}
		if stored.isAcquiredHolder() {
			holderKeys = append(holderKeys, key)
		}
		delete(r.keys, key)
	}
	for _, key := range holderKeys {
		if r.hasGuard(key) {
			delete(r.keys, getReferenceName(key))
		}
	}
}

func (r *lockReference) deleteKey(key string) {
	r.deleteKeys(func(other string, _ *referenceKey) bool { return other == key })
}

func (r *lockReference) revokeLease(leaseID int64) string {
	if r.leases[leaseID] == nil {
		return "NotFound"
	}
	delete(r.leases, leaseID)
	r.deleteKeys(func(_ string, stored *referenceKey) bool { return stored.leaseID == leaseID })
	return ""
}

func (r *lockReference) grantWaiters() {
	for key, stored := range r.keys {
		if stored.state != kv.ContenderWaiting {
			continue
		}
		name := getReferenceName(key)
		if _, first := r.findFirst(name); first == stored && r.getLeaseID(name) == 0 {
			stored.state = kv.ContenderGranted
		}
	}
}

func (r *lockReference) setLogTime(logTime time.Duration) {
	r.logTime = logTime
	leaseIDs := slices.SortedFunc(maps.Keys(r.leases), func(left, right int64) int {
		return cmp.Or(cmp.Compare(r.leases[left].deadline, r.leases[right].deadline), cmp.Compare(left, right))
	})
	for _, leaseID := range leaseIDs {
		if r.leases[leaseID].deadline <= logTime {
			r.revokeLease(leaseID)
			r.grantWaiters()
		}
	}
	r.deleteKeys(func(_ string, stored *referenceKey) bool {
		return stored.breakDeadline != 0 && stored.breakDeadline <= logTime
	})
	r.grantWaiters()
}

func (r *lockReference) checkLease(leaseID int64, epoch uint64) string {
	switch target := r.leases[leaseID]; {
	case target != nil && epoch < target.epoch:
		return "REASON_STALE_EPOCH"
	case target == nil || target.isUnrenewable:
		return "REASON_LEASE_ENDED"
	}
	return ""
}

func (r *lockReference) acquireLock(request *coordinationpb.AcquireRequest) string {
	if reason := r.checkLease(request.Lease, request.Epoch); reason != "" {
		return reason
	}
	name := string(request.Name)
	key := fmt.Sprintf("%s/%x", name, request.Lease)
	queue := r.listQueue(name)
	isOwn := func(other string) bool { return r.keys[other].state != 0 && r.keys[other].leaseID == request.Lease }
	switch {
	case slices.ContainsFunc(queue, isOwn):
		ownKey := key
		if !slices.Contains(queue, key) || !isOwn(key) {
			ownKey = queue[slices.IndexFunc(queue, isOwn)]
		}
		if own := r.keys[ownKey]; own.breakDeadline == 0 && !request.ChecksLossRevision {
			own.observesMark = false
		}
	case r.keys[key] != nil:
		return "REASON_KEY_EXISTS"
	case !request.OnlyIfFree || (len(queue) == 0 && r.getLeaseID(name) == 0):
		stored := r.storeKey(key, string(request.Value), request.Lease)
		stored.state = kv.ContenderWaiting
		stored.observesMark = request.ChecksLossRevision
	}
	r.leases[request.Lease].epoch = request.Epoch
	return ""
}

// In the methods below, isCurrent means that the request's token is the create revision of its key.

func (r *lockReference) releaseLock(request *coordinationpb.ReleaseRequest, isCurrent bool) string {
	if reason := r.checkLease(request.Lease, request.Epoch); reason == "REASON_STALE_EPOCH" {
		return reason
	}
	if target := r.leases[request.Lease]; target != nil {
		target.epoch = request.Epoch
	}
	key := string(request.Key)
	if isCurrent && r.keys[key].isContender && cmp.Or(r.getLeaseID(key), request.Lease) == request.Lease {
		wasLost := r.lostLeaseIDs[request.Lease]
		r.deleteKey(key)
		r.lostLeaseIDs[request.Lease] = wasLost
	}
	return ""
}

func (r *lockReference) transferLock(request *coordinationpb.TransferRequest, isCurrent bool) string {
	if reason := r.checkLease(request.Lease, request.Epoch); reason != "" {
		return reason
	}
	key := string(request.Key)
	stored := r.keys[key]
	if !isCurrent || stored.state == 0 || stored.state == kv.ContenderBroken || stored.leaseID != request.Lease {
		return "REASON_CONTENDER_LOST"
	}
	if target := r.leases[request.NewLease]; target == nil || target.isUnrenewable {
		return "REASON_LEASE_ENDED"
	}
	if stored.isAcquiredHolder() && r.hasGuard(key) && request.NewLease != request.Lease {
		r.keys[getReferenceName(key)].leaseID = request.NewLease
	}
	stored.leaseID = request.NewLease
	r.leases[request.Lease].epoch = request.Epoch
	return ""
}

// listHolders returns the first contender if it holds name, and then the try-lock.
func (r *lockReference) listHolders(name string) (keys []string) {
	firstKey, first := r.findFirst(name)
	if first != nil && first.state != kv.ContenderWaiting {
		keys = append(keys, firstKey)
	}
	if r.getLeaseID(name) != 0 && (len(keys) == 0 || !r.hasGuard(firstKey)) {
		keys = append(keys, name)
	}
	return keys
}

// breakLock takes the key whose create revision is the request's token, or "".
func (r *lockReference) breakLock(request *coordinationpb.BreakRequest, key string) string {
	if !slices.Contains(r.listHolders(string(request.Name)), key) {
		return ""
	}
	switch stored := r.keys[key]; {
	case request.Immediately:
		if stored.isContender && r.hasGuard(key) {
			r.deleteKey(getReferenceName(key))
		}
		r.deleteKey(key)
	case stored.breakDeadline != 0:
	case stored.leaseID == 0:
		return "REASON_HOLDER_HAS_NO_LEASE"
	case stored.observesMark:
		stored.state = kv.ContenderBroken
		stored.breakDeadline = r.logTime + r.leases[stored.leaseID].ttl
		r.lostLeaseIDs[stored.leaseID] = true
	case !request.Force && !r.leases[stored.leaseID].isUnrenewable && r.hasOtherKeys(stored.leaseID, key):
		return "REASON_LEASE_HAS_OTHER_KEYS"
	default:
		r.leases[stored.leaseID].isUnrenewable = true
	}
	return ""
}

// formatQueue is formatContenders for a listing by name.
func (r *lockReference) formatQueue(name string) string {
	holders := r.listHolders(name)
	var parts []string
	for _, key := range holders {
		state := map[bool]string{false: "granted", true: "broken"}[r.keys[key].state == kv.ContenderBroken]
		parts = append(parts, key+":"+state)
	}
	for _, key := range r.listQueue(name) {
		if !slices.Contains(holders, key) {
			parts = append(parts, key+":waiting")
		}
	}
	return strings.Join(parts, " ")
}
