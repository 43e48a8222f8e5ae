package proxy

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
)

const (
	accessBucketCount, prefixBucketCount, anyKeyBucketCount = 1 << 14, 1 << 14, 64
	// A range is recorded under at most maxPrefixBytes of the prefix that its keys share.
	maxPrefixBytes = 128
	// A key is contended for contentionLifetime after other connections have used it during all PING rounds of a change. Further rounds would only cost time.
	contentionLifetime = 10 * time.Second
)

var (
	// unboundedEnd is the range end that means no upper bound.
	unboundedEnd = []byte{0}
	// serialCallKey stands for all users, roles and members.
	serialCallKey = []byte("\x00serial")
)

// accessTable records when each key was last named by a call, and by which connection. It can report an access that did not happen, but misses none.
type accessTable struct {
	seed            maphash.Seed
	keys            [accessBucketCount]keyBucket
	prefixes        [prefixBucketCount]accessBucket
	hasPrefixLength [maxPrefixBytes + 1]atomic.Bool
	// anyKey has every call, by client ID. The change of a range conflicts with all of them.
	anyKey                 [anyKeyBucketCount]accessBucket
	rangeContentionEndTime atomic.Int64
}

type accessBucket struct {
	mutex    sync.Mutex
	clientID uint64
	// ownTime is the latest access of clientID, and otherTime at least that of all other clients.
	ownTime, otherTime time.Duration
}

// keyBucket also has a record of only the key that was checked last, so that collisions do not make that key contended.
type keyBucket struct {
	mutex               sync.Mutex
	checkedHash         uint64
	allKeys, checkedKey accessBucket
	contentionEndTime   atomic.Int64
}

func (b *keyBucket) recordAccess(hash, clientID uint64, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.allKeys.recordAccess(clientID, now); hash == b.checkedHash {
		b.checkedKey.recordAccess(clientID, now)
	}
}

func (b *keyBucket) hasOtherAccess(hash, clientID uint64, sinceTime time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if hash != b.checkedHash {
		b.checkedHash, b.checkedKey = hash, accessBucket{clientID: b.allKeys.clientID, ownTime: b.allKeys.ownTime, otherTime: b.allKeys.otherTime}
	}
	return b.checkedKey.hasOtherAccess(clientID, sinceTime)
}

func newAccessTable() *accessTable {
	return &accessTable{seed: maphash.MakeSeed()}
}

func (b *accessBucket) recordAccess(clientID uint64, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.clientID != clientID {
		b.clientID, b.otherTime = clientID, b.ownTime
	}
	b.ownTime = max(b.ownTime, now)
}

func (b *accessBucket) hasOtherAccess(clientID uint64, sinceTime time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.otherTime >= sinceTime || (b.clientID != clientID && b.ownTime >= sinceTime)
}

func (t *accessTable) selectPrefixBucket(prefix []byte) *accessBucket {
	return &t.prefixes[maphash.Bytes(t.seed, prefix)%prefixBucketCount]
}

func (t *accessTable) recordCall(c *forwardedCall, now time.Duration) {
	clientID := c.caller.ClientID
	t.anyKey[clientID%anyKeyBucketCount].recordAccess(clientID, now)
	c.visitRanges(func(key, end []byte, _ bool) {
		if len(end) == 0 {
			hash := maphash.Bytes(t.seed, key)
			t.keys[hash%accessBucketCount].recordAccess(hash, clientID, now)
		} else if key != nil {
			prefix := findCommonPrefix(key, end)
			if t.selectPrefixBucket(prefix).recordAccess(clientID, now); !t.hasPrefixLength[len(prefix)].Load() {
				t.hasPrefixLength[len(prefix)].Store(true)
			}
		}
	})
}

// findCommonPrefix returns at most maxPrefixBytes with which all keys from key to end start.
func findCommonPrefix(key, end []byte) []byte {
	if string(end) == string(unboundedEnd) {
		return nil
	}
	length := 0
	for length < min(len(key), len(end), maxPrefixBytes) && (key[length] == end[length] || (length == len(end)-1 && key[length]+1 == end[length])) {
		length++
	}
	return key[:length]
}

// checkConflict reports whether a call of another connection that arrived from sinceTime on may have used
// a key that c changes, and that is not contended. If isLastCheck, such a key becomes contended instead.
func (t *accessTable) checkConflict(c *forwardedCall, sinceTime, now time.Duration, isLastCheck bool) (hasConflict bool) {
	clientID := c.caller.ClientID
	c.visitRanges(func(key, end []byte, isChanged bool) {
		endTime := &t.rangeContentionEndTime
		if len(end) == 0 {
			endTime = &t.keys[maphash.Bytes(t.seed, key)%accessBucketCount].contentionEndTime
		}
		switch {
		case hasConflict || !isChanged || now < time.Duration(endTime.Load()):
		case len(end) > 0 && !t.hasOtherCall(clientID, sinceTime):
		case len(end) == 0 && !t.hasOtherAccess(key, clientID, sinceTime):
		case isLastCheck:
			endTime.Store(int64(now + contentionLifetime))
		default:
			hasConflict = true
		}
	})
	return hasConflict
}

func (t *accessTable) hasOtherCall(clientID uint64, sinceTime time.Duration) bool {
	for index := range t.anyKey {
		if t.anyKey[index].hasOtherAccess(clientID, sinceTime) {
			return true
		}
	}
	return false
}

func (t *accessTable) hasOtherAccess(key []byte, clientID uint64, sinceTime time.Duration) bool {
	for length := range min(len(key), maxPrefixBytes) + 1 {
		if t.hasPrefixLength[length].Load() && t.selectPrefixBucket(key[:length]).hasOtherAccess(clientID, sinceTime) {
			return true
		}
	}
	hash := maphash.Bytes(t.seed, key)
	return t.keys[hash%accessBucketCount].hasOtherAccess(hash, clientID, sinceTime)
}

// visitRanges visits the keys and ranges that the request names. key is nil for the unknown keys of a lease or a lock.
// It skips a malformed request, which no replica executes.
func (c *forwardedCall) visitRanges(visit func(key, end []byte, isChanged bool)) {
	var operation wire.Operation
	switch kind := c.method.kind; {
	case c.method.isSerial:
		visit(serialCallKey, nil, !c.method.isRepeatable)
	case kind == batchrpc.KindRevoke || c.method.path == wire.BreakLockMethod || c.method.path == wire.WithdrawKeyMethod:
		visit(nil, unboundedEnd, true)
	case (kind == batchrpc.KindRange || c.method.path == pb.KV_RangeStream_FullMethodName) && operation.Range.Decode(c.request) == nil:
		visit(operation.Range.Key, operation.Range.End, false)
	case kind == batchrpc.KindPut && operation.Put.Decode(c.request) == nil:
		visit(operation.Put.Key, nil, true)
	case kind == batchrpc.KindDelete && operation.Delete.Decode(c.request) == nil:
		visit(operation.Delete.Key, operation.Delete.End, true)
	case kind == batchrpc.KindTxn || kind == batchrpc.KindReadTxn:
		request := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(request)
		if request.Decode(c.request) == nil {
			visitTxnRanges(request, visit)
		}
	}
}

func visitTxnRanges(request *wire.TxnRequest, visit func(key, end []byte, isChanged bool)) {
	for _, compare := range request.Compares {
		visit(compare.Key, compare.End, false)
	}
	for _, branch := range request.GetBranches() {
		for index := range branch {
			switch operation := &branch[index]; operation.Kind {
			case wire.OperationRange:
				visit(operation.Range.Key, operation.Range.End, false)
			case wire.OperationPut:
				visit(operation.Put.Key, nil, true)
			case wire.OperationDelete:
				visit(operation.Delete.Key, operation.Delete.End, true)
			case wire.OperationTxn:
				visitTxnRanges(operation.Txn, visit)
			}
		}
	}
}
