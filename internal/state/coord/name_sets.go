package coord

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/google/btree"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
)

// The limits of AcquireAny. They determine how entries apply.
const (
	MaxSetNames     = 16_384
	MaxSetNameBytes = 1 << 20
	MaxSetsPerName  = 32
	// MaxTotalSetBytes limits the sum of NameSet.GetMemoryBytes.
	MaxTotalSetBytes = 64 << 20

	setOverheadBytes  = 2048
	nameOverheadBytes = 128
)

// SetID is coordinationpb.AcquireAnyRequest.SetId.
type SetID [sha256.Size]byte

// NameSet is the set of names of AcquireAny. Its exported fields never change, because a Snapshot shares them.
type NameSet struct {
	ID SetID
	// Names is sorted.
	Names [][]byte
	// QueueName is the name of the set's waiters.
	QueueName []byte

	// end is above every name and its keys.
	end       []byte
	nameBytes int
	// The remaining fields are caches, which differ between replicas.
	// candidates has a bit for each name, which is set if that may be free.
	candidates []uint64
	// isPermitted has the result of CanUse for each user, at authRevision.
	isPermitted  map[string]bool
	authRevision uint64
}

// SortNames sorts names in place, and returns the distinct ones with their ID.
func SortNames(names [][]byte) ([][]byte, SetID) {
	slices.SortFunc(names, bytes.Compare)
	names = slices.CompactFunc(names, bytes.Equal)
	digest := sha256.New()
	var length [4]byte
	for _, name := range names {
		binary.BigEndian.PutUint32(length[:], uint32(len(name)))
		digest.Write(length[:])
		digest.Write(name)
	}
	return names, SetID(digest.Sum(nil))
}

// NewNameSet takes ownership of the slice names, which must not be empty, and copies its elements.
func NewNameSet(names [][]byte) *NameSet {
	const queueNameIDBytes = 16
	set := new(NameSet)
	set.Names, set.ID = SortNames(names)
	storage := slices.Concat(set.Names...)
	set.nameBytes = len(storage)
	var end []byte
	for index, name := range set.Names {
		set.Names[index] = storage[:len(name):len(name)]
		storage = storage[len(name):]
		end = append(append(end[:0], name...), '/'+1)
		if bytes.Compare(end, set.end) > 0 {
			set.end = append(set.end[:0], end...)
		}
	}
	set.QueueName = hex.AppendEncode(slices.Concat(set.Names[0], []byte("/any-")), set.ID[:queueNameIDBytes])
	set.candidates = make([]uint64, (len(set.Names)+63)/64)
	set.markRange(0, len(set.Names))
	return set
}

// GetMemoryBytes returns the set's part of MaxTotalSetBytes.
func (s *NameSet) GetMemoryBytes() int {
	return setOverheadBytes + nameOverheadBytes*len(s.Names) + s.nameBytes
}

func (s *NameSet) markRange(start, end int) {
	for index := start; index < end; index++ {
		s.candidates[index/64] |= 1 << (index % 64)
	}
}

// FindFreeName returns the first name for which isFree holds, in a cyclic order whose start seed selects, or nil.
// It calls isFree only for the names that were marked since they were last found in use.
func (s *NameSet) FindFreeName(seed int64, isFree func(name []byte) bool) []byte {
	return s.FindFreeNameExcept(seed, isFree, nil)
}

// FindFreeNameExcept is FindFreeName, but skips the free names for which isSkipped holds, unless that is nil.
func (s *NameSet) FindFreeNameExcept(seed int64, isFree, isSkipped func(name []byte) bool) []byte {
	const multiplier = 0x9e3779b97f4a7c15
	start, _ := bits.Mul64(uint64(seed)*multiplier, uint64(len(s.Names)))
	if name := s.findFreeFrom(int(start), isFree, isSkipped); name != nil {
		return name
	}
	return s.findFreeFrom(0, isFree, isSkipped)
}

func (s *NameSet) findFreeFrom(start int, isFree, isSkipped func(name []byte) bool) []byte {
	mask := ^uint64(0) << (start % 64)
	for wordIndex := start / 64; wordIndex < len(s.candidates); wordIndex++ {
		for word := s.candidates[wordIndex] & mask; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			switch name := s.Names[wordIndex*64+bit]; {
			case !isFree(name):
				s.candidates[wordIndex] &^= 1 << bit
			case isSkipped == nil || !isSkipped(name):
				return name
			}
		}
		mask = ^uint64(0)
	}
	return nil
}

// CanUse reports whether CanUseLock holds for every name. access is that of user at authRevision.
func (s *NameSet) CanUse(access auth.Access, user []byte, authRevision uint64) bool {
	if access.CanRead(s.Names[0], s.end) && access.CanWrite(s.Names[0], s.end) {
		return true
	}
	// The limit keeps the cache's memory in proportion to that of the set.
	if s.isPermitted == nil || s.authRevision != authRevision || len(s.isPermitted) > 2*len(s.Names) {
		s.isPermitted = map[string]bool{}
		s.authRevision = authRevision
	}
	isPermitted, isCached := s.isPermitted[string(user)]
	if !isCached {
		isPermitted = !slices.ContainsFunc(s.Names, func(name []byte) bool { return !CanUseLock(access, name) })
		s.isPermitted[string(user)] = isPermitted
	}
	return isPermitted
}

// SetEntry is a set that contains some name.
type SetEntry struct {
	Set   *NameSet
	index int
}

// NameSets holds each set whose queue has a contender of FormAnyWaiter. Like the Table that owns it, it may hold those
// whose contenders a range delete hides, so its user must check each result.
type NameSets struct {
	byID        map[SetID]*NameSet
	byQueueName *btree.BTreeG[*NameSet]
	// The slices of byName never change, so a loop over one may remove sets.
	byName      map[string][]SetEntry
	memoryBytes int
}

func newNameSets() NameSets {
	isBefore := func(left, right *NameSet) bool { return bytes.Compare(left.QueueName, right.QueueName) < 0 }
	return NameSets{
		byID: map[SetID]*NameSet{}, byQueueName: btree.NewG(treeDegree, isBefore), byName: map[string][]SetEntry{},
	}
}

// IsEmpty reports whether there is no set.
func (n *NameSets) IsEmpty() bool { return len(n.byID) == 0 }

// GetMemoryBytes returns the sum of NameSet.GetMemoryBytes.
func (n *NameSets) GetMemoryBytes() int { return n.memoryBytes }

// FindByID returns nil if there is no such set.
func (n *NameSets) FindByID(id SetID) *NameSet { return n.byID[id] }

// ListByName returns the sets that contain name, in an order that differs between replicas.
func (n *NameSets) ListByName(name []byte) []SetEntry { return n.byName[string(name)] }

// ListAll returns all sets in the order of their queue names.
func (n *NameSets) ListAll() []*NameSet {
	sets := make([]*NameSet, 0, len(n.byID))
	n.byQueueName.Ascend(func(set *NameSet) bool {
		sets = append(sets, set)
		return true
	})
	return sets
}

// MarkName must be called whenever name may have become free, before the next FindFreeName.
func (n *NameSets) MarkName(name []byte) {
	for _, entry := range n.byName[string(name)] {
		entry.Set.markRange(entry.index, entry.index+1)
	}
}

// MarkNames is MarkName for the set's names in a range in etcd's convention, whose end is not empty.
// It reports whether there are any.
func (s *NameSet) MarkNames(key, end []byte) bool {
	startIndex, _ := slices.BinarySearchFunc(s.Names, key, bytes.Compare)
	endIndex := len(s.Names)
	if !kv.IsUnbounded(end) {
		endIndex, _ = slices.BinarySearchFunc(s.Names, end, bytes.Compare)
	}
	s.markRange(startIndex, endIndex)
	return startIndex < endIndex
}

func (n *NameSets) addSet(set *NameSet) {
	n.byID[set.ID] = set
	n.byQueueName.ReplaceOrInsert(set)
	n.memoryBytes += set.GetMemoryBytes()
	entries := make([]SetEntry, len(set.Names))
	for index, name := range set.Names {
		entries[index] = SetEntry{set, index}
		n.setEntries(name, append(entries[index:index+1:index+1], n.byName[string(name)]...))
	}
}

func (n *NameSets) removeSet(set *NameSet) {
	delete(n.byID, set.ID)
	n.byQueueName.Delete(set)
	n.memoryBytes -= set.GetMemoryBytes()
	isOfSet := func(entry SetEntry) bool { return entry.Set == set }
	for _, name := range set.Names {
		entries := n.byName[string(name)]
		if len(entries) == 1 {
			delete(n.byName, string(name))
			continue
		}
		n.setEntries(name, slices.DeleteFunc(slices.Clone(entries), isOfSet))
	}
}

// setEntries gives the map a key in the memory of the first set, so that it retains no removed one.
func (n *NameSets) setEntries(name []byte, entries []SetEntry) {
	stored := entries[0].Set.Names[entries[0].index]
	n.byName[unsafe.String(unsafe.SliceData(stored), len(name))] = entries
}
