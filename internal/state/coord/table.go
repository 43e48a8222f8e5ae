package coord

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/google/btree"

	"quorate/internal/kv"
	"quorate/internal/state/shrinkmap"
)

const (
	treeDegree = 16
	// Table.granted shrinks once its capacity exceeds maxGrantedCapacityFactor times its length and minGrantedCapacity.
	maxGrantedCapacityFactor = 4
	minGrantedCapacity       = 1024
)

// Table indexes all contenders. After a large range delete it also holds deleted ones, until the store has visited
// their keys. Those differ between replicas, so its user must check each result against the store.
type Table struct {
	queues shrinkmap.Map[string, *queue]
	// lastQueue is nil, or the element of queues that was changed last. One command searches for it many times.
	lastQueue *queue
	// retired holds the queues of RetireQueue.
	retired map[string][]*queue
	// names holds the keys of queues, for ranges.
	names *btree.BTreeG[string]
	// recreatedNames holds those of RecordRecreation.
	recreatedNames *btree.BTreeG[recreatedName]
	byLease        shrinkmap.Map[int64, *list]
	// emptyList is nil, or the only empty list of byLease, that of emptyListLease. A worker's next claim reuses it.
	emptyList      *list
	emptyListLease int64
	// moved holds the contenders that cannot be found from their name and lease by FormatKey.
	moved *btree.BTreeG[*Contender]
	// marked holds the contenders that have a BreakDeadline.
	marked *btree.BTreeG[*Contender]
	// granted holds the contenders that apply grants, each at its grantedIndex, for a Snapshot.
	granted       []*Contender
	acquiredCount int
	// contenderBytes is the sum of Contender.getBytes.
	contenderBytes int64

	Groups   Groups
	NameSets NameSets
	// Backlog holds the names whose grant is due.
	Backlog Backlog
	// RangeLossRevision is that of the last range delete whose contenders were too many to be visited.
	// It is a lower bound of the loss revision of every lease that has one.
	RangeLossRevision int64

	holderCount atomic.Int64
	waiterCount atomic.Int64
	grantCount  atomic.Uint64
	waitTime    atomic.Int64
}

// Counts describes the contenders that apply grants.
type Counts struct {
	HolderCount int64
	WaiterCount int64
	// GrantCount and WaitTime are sums over the calls of Table.CountGrant.
	GrantCount uint64
	WaitTime   time.Duration
}

func isBeforeByLeaseAndName(left, right *Contender) bool {
	order := cmp.Or(cmp.Compare(left.Lease, right.Lease), bytes.Compare(left.GetName(), right.GetName()))
	return cmp.Or(order, CompareContenders(left, right)) < 0
}

func isBeforeByDeadline(left, right *Contender) bool {
	order := cmp.Compare(left.BreakDeadline, right.BreakDeadline)
	return cmp.Or(order, CompareContenders(left, right)) < 0
}

// NewTable returns an empty table.
func NewTable() *Table {
	t := new(Table)
	t.clearState()
	return t
}

func (t *Table) clearState() {
	t.queues = shrinkmap.Map[string, *queue]{}
	t.lastQueue = nil
	t.names = btree.NewOrderedG[string](treeDegree)
	t.recreatedNames = btree.NewG(treeDegree, isBeforeByDeletion)
	t.byLease = shrinkmap.Map[int64, *list]{}
	t.emptyList = nil
	t.moved = btree.NewG(treeDegree, isBeforeByLeaseAndName)
	t.marked = btree.NewG(treeDegree, isBeforeByDeadline)
	t.retired = map[string][]*queue{}
	t.Groups = newGroups()
	t.NameSets = newNameSets()
	t.granted = nil
	t.acquiredCount = 0
	t.contenderBytes = 0
	t.Backlog = Backlog{}
	t.RangeLossRevision = 0
	t.holderCount.Store(0)
	t.waiterCount.Store(0)
}

// IsEmpty reports whether the table has no contender.
func (t *Table) IsEmpty() bool { return t.queues.GetLength() == 0 && len(t.retired) == 0 }

// HasAcquired reports whether the table has a contender of FormCoordination.
func (t *Table) HasAcquired() bool { return t.acquiredCount > 0 }

// Insert adds contender, which must be absent, and its Set.
func (t *Table) Insert(contender *Contender) {
	if contender.Set != nil && t.NameSets.FindByID(contender.Set.ID) == nil {
		t.NameSets.addSet(contender.Set)
	}
	t.insertByName(contender)
	t.insertByLease(contender)
	t.indexOrigin(contender)
}

// Remove deletes contender, which must be present, and its Set unless another contender has that.
func (t *Table) Remove(contender *Contender) {
	owner := contender.queue
	t.removeByName(contender)
	t.removeByLease(contender)
	t.unindexOrigin(contender)
	if contender.Set != nil && !owner.isRetired && owner.heads[ClassAnyWaiter] == nil {
		t.NameSets.removeSet(contender.Set)
	}
}

// indexOrigin adds contender to all that depends on its Origin, except for its queue.
func (t *Table) indexOrigin(contender *Contender) {
	if contender.Form == FormCoordination {
		t.acquiredCount++
	}
	t.contenderBytes += contender.getBytes()
	t.countState(contender, 1)
	if contender.BreakDeadline != 0 {
		t.marked.ReplaceOrInsert(contender)
	}
	if contender.Form != FormClientKey {
		contender.grantedIndex = len(t.granted)
		t.granted = append(t.granted, contender)
	}
}

func (t *Table) unindexOrigin(contender *Contender) {
	if contender.Form == FormCoordination {
		t.acquiredCount--
	}
	t.contenderBytes -= contender.getBytes()
	t.countState(contender, -1)
	if contender.BreakDeadline != 0 {
		t.marked.Delete(contender)
	}
	if contender.Form != FormClientKey {
		lastIndex := len(t.granted) - 1
		last := t.granted[lastIndex]
		last.grantedIndex = contender.grantedIndex
		t.granted[last.grantedIndex] = last
		t.granted[lastIndex] = nil
		t.granted = t.granted[:lastIndex]
		if cap(t.granted) > maxGrantedCapacityFactor*max(lastIndex, minGrantedCapacity) {
			t.granted = slices.Clone(t.granted)
		}
	}
}

// findQueue returns the element of queues for name, or nil.
func (t *Table) findQueue(name []byte) *queue {
	if last := t.lastQueue; last != nil && last.name == string(name) {
		return last
	}
	return t.queues.Get(unsafe.String(unsafe.SliceData(name), len(name)))
}

func (t *Table) insertByName(contender *Contender) {
	owner := t.findQueue(contender.GetName())
	if owner == nil {
		// The key is immutable.
		owner = &queue{name: unsafe.String(unsafe.SliceData(contender.Key), contender.nameLength)}
		t.queues.Set(owner.name, owner)
		t.names.ReplaceOrInsert(owner.name)
	}
	t.lastQueue = owner
	owner.insertContender(contender)
	owner.linkContender(contender)
}

func (t *Table) removeByName(contender *Contender) {
	owner := contender.queue
	owner.unlinkContender(contender)
	owner.removeContender(contender)
	if !owner.isRetired {
		t.lastQueue = owner
	}
	switch {
	case !owner.isEmpty():
	case !owner.isRetired:
		t.unlistQueue(owner)
	case len(t.retired[owner.name]) == 1:
		delete(t.retired, owner.name)
	default:
		t.retired[owner.name] = slices.DeleteFunc(t.retired[owner.name], (*queue).isEmpty)
	}
}

func (t *Table) unlistQueue(owner *queue) {
	t.queues.Delete(owner.name)
	t.lastQueue = nil
	t.names.Delete(owner.name)
	t.forgetRecreation(owner)
}

// RetireQueue hides the queue of contender from all searches by name, if all its tokens are below revision, at which
// a range delete has deleted its keys. It takes constant time. Find and Remove still work for its contenders.
func (t *Table) RetireQueue(contender *Contender, revision int64) {
	owner := contender.queue
	if owner.isRetired || owner.entries[len(owner.entries)-1].token >= revision {
		return
	}
	owner.isRetired = true
	t.unlistQueue(owner)
	t.retired[owner.name] = append(t.retired[owner.name], owner)
	if waiter := owner.heads[ClassAnyWaiter]; waiter != nil {
		t.NameSets.removeSet(waiter.Set)
	}
}

func (t *Table) insertByLease(contender *Contender) {
	contenders := t.byLease.Get(contender.Lease)
	switch contenders {
	case nil:
		contenders = t.unlistEmptyList()
		if contenders == nil {
			contenders = new(list)
		}
		t.byLease.Set(contender.Lease, contenders)
	case t.emptyList:
		t.emptyList = nil
	}
	contenders.insertContender(contender)
	if contender.isMoved() {
		t.moved.ReplaceOrInsert(contender)
	}
}

func (t *Table) removeByLease(contender *Contender) {
	contenders := t.byLease.Get(contender.Lease)
	contenders.removeContender(contender)
	if contenders.isEmpty() {
		t.unlistEmptyList()
		t.emptyList = contenders
		t.emptyListLease = contender.Lease
	}
	if t.moved.Len() > 0 && contender.isMoved() {
		t.moved.Delete(contender)
	}
}

// unlistEmptyList removes emptyList from byLease, and returns it.
func (t *Table) unlistEmptyList() *list {
	removed := t.emptyList
	if removed != nil {
		t.byLease.Delete(t.emptyListLease)
		t.emptyList = nil
	}
	return removed
}

// SetLease records that contender was attached to leaseID.
func (t *Table) SetLease(contender *Contender, leaseID int64) {
	t.removeByLease(contender)
	contender.Lease = leaseID
	t.insertByLease(contender)
}

// SetState records that contender was granted or marked.
func (t *Table) SetState(contender *Contender, state kv.ContenderState) {
	t.countState(contender, -1)
	contender.queue.leaveAdmission(contender)
	contender.State = state
	contender.queue.enterAdmission(contender)
	t.countState(contender, 1)
}

// ReplaceOrigin replaces contender by a copy with origin, and returns that.
func (t *Table) ReplaceOrigin(contender *Contender, origin Origin) *Contender {
	owner := contender.queue
	owner.unlinkContender(contender)
	t.unindexOrigin(contender)
	replacement := new(Contender)
	*replacement = *contender
	replacement.Origin = origin
	owner.replaceContender(replacement)
	owner.linkContender(replacement)
	t.indexOrigin(replacement)
	t.byLease.Get(contender.Lease).replaceContender(replacement)
	if contender.isMoved() {
		t.moved.ReplaceOrInsert(replacement)
	}
	return replacement
}

// countState omits a granted contender of FormAnyWaiter, because the other member of its group is the holder.
func (t *Table) countState(contender *Contender, change int64) {
	switch {
	case contender.State == kv.ContenderWaiting:
		t.waiterCount.Add(change)
	case contender.State != 0 && contender.Form != FormAnyWaiter:
		t.holderCount.Add(change)
	}
}

// CountGrant adds a grant after waitTime to the Counts.
func (t *Table) CountGrant(waitTime time.Duration) {
	t.grantCount.Add(1)
	t.waitTime.Add(int64(waitTime))
}

// GetCounts may be called on any goroutine.
func (t *Table) GetCounts() Counts {
	return Counts{t.holderCount.Load(), t.waiterCount.Load(), t.grantCount.Load(), time.Duration(t.waitTime.Load())}
}
