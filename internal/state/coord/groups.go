package coord

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
)

// Group is a set of contenders that are granted, marked, transferred and deleted together.
type Group struct {
	// Members never changes, because a Snapshot shares it.
	Members []Position
	// lowestKey and highestKey are those of Members.
	lowestKey  []byte
	highestKey []byte
	// admittedCount counts the members in the table that have Origin.IsAdmitted.
	admittedCount int
	isRemoved     bool
}

// LacksOneAdmission reports whether all members but one have Origin.IsAdmitted.
// It differs between replicas if a range delete has deleted a member.
func (g *Group) LacksOneAdmission() bool { return g.admittedCount == len(g.Members)-1 }

// IsRemoved reports whether Groups.Remove was called for g.
func (g *Group) IsRemoved() bool { return g.isRemoved }

// Member is an element of Group.Members.
type Member struct {
	Position
	Group *Group
}

func isBeforeByKey(left, right Member) bool {
	return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(left.Token, right.Token)) < 0
}

// keyRange is in etcd's convention, with an end that is not empty.
type keyRange struct{ key, end []byte }

func (r keyRange) computeHash() uint64 { return xxh3.HashSeed(r.key, xxh3.Hash(r.end)) }

// Groups is replicated state. Unlike a contender, a group stays until apply removes it, even if a range delete has
// deleted its members. So every replica visits the same ones.
type Groups struct {
	members *btree.BTreeG[Member]
	// unswept lists the ranges that may have a deleted member.
	unswept []keyRange
	hash    uint64
	// byteCount is the sum of Group.getBytes.
	byteCount int64
}

func newGroups() Groups { return Groups{members: btree.NewG(treeDegree, isBeforeByKey)} }

func (m Member) computeHash() uint64 {
	return xxh3.HashSeed(m.Key, uint64(m.Token)+xxh3.Hash(m.Group.Members[0].Key))
}

func (g *Groups) addGroup(members []Position) *Group {
	group := &Group{Members: members}
	g.byteCount += group.getBytes()
	for _, position := range members {
		if group.lowestKey == nil || bytes.Compare(position.Key, group.lowestKey) < 0 {
			group.lowestKey = position.Key
		}
		if bytes.Compare(position.Key, group.highestKey) > 0 {
			group.highestKey = position.Key
		}
		member := Member{position, group}
		g.members.ReplaceOrInsert(member)
		g.hash += member.computeHash()
	}
	return group
}

// Join makes contenders, which must be in the table and have no group, a group.
func (g *Groups) Join(contenders []*Contender) {
	members := make([]Position, len(contenders))
	for index, contender := range contenders {
		members[index] = contender.GetPosition()
	}
	group := g.addGroup(members)
	for _, contender := range contenders {
		contender.Group = group
		if contender.IsAdmitted {
			group.admittedCount++
		}
	}
}

// Remove forgets group, whose remaining members the caller deletes.
func (g *Groups) Remove(group *Group) {
	group.isRemoved = true
	g.byteCount -= group.getBytes()
	for _, position := range group.Members {
		member := Member{position, group}
		g.members.Delete(member)
		g.hash -= member.computeHash()
	}
}

// IsEmpty reports whether there is no group.
func (g *Groups) IsEmpty() bool { return g.members.Len() == 0 }

// Clear forgets all groups.
func (g *Groups) Clear() { *g = newGroups() }

// ListMembers returns the first maxCount members in a range in etcd's convention, whose end is not empty.
func (g *Groups) ListMembers(key, end []byte, maxCount int) (members []Member) {
	g.members.AscendGreaterOrEqual(Member{Position: Position{Key: key}}, func(member Member) bool {
		if len(members) == maxCount || !kv.IsKeyInRange(member.Key, key, end) {
			return false
		}
		members = append(members, member)
		return true
	})
	return members
}

// ScanSplitGroups yields one member in a range in etcd's convention for each group that also has one outside of it.
func (g *Groups) ScanSplitGroups(key, end []byte) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		first, _ := g.members.Min()
		last, _ := g.members.Max()
		if g.IsEmpty() || (kv.IsKeyInRange(first.Key, key, end) && kv.IsKeyInRange(last.Key, key, end)) {
			return
		}
		visited := map[*Group]bool{}
		g.members.AscendGreaterOrEqual(Member{Position: Position{Key: key}}, func(member Member) bool {
			if !kv.IsKeyInRange(member.Key, key, end) {
				return false
			}
			group := member.Group
			if visited[group] || (kv.IsKeyInRange(group.lowestKey, key, end) && kv.IsKeyInRange(group.highestKey, key, end)) {
				return true
			}
			visited[group] = true
			return yield(member)
		})
	}
}

// NeedsSweep reports whether FindUnswept may be called.
func (g *Groups) NeedsSweep() bool { return len(g.unswept) > 0 }

// ScheduleSweep makes FindUnswept return the members in a range in etcd's convention.
func (g *Groups) ScheduleSweep(key, end []byte) {
	if len(end) == 0 {
		end = slices.Concat(key, []byte{0})
	}
	added := keyRange{bytes.Clone(key), bytes.Clone(end)}
	g.unswept = append(g.unswept, added)
	g.hash += added.computeHash()
}

// FindUnswept returns the first member of the oldest scheduled range. The caller must remove its group or call
// SkipUnswept. If the range has no member, FindUnswept drops it instead.
func (g *Groups) FindUnswept() (member Member, isFound bool) {
	oldest := g.unswept[0]
	if members := g.ListMembers(oldest.key, oldest.end, 1); len(members) > 0 {
		return members[0], true
	}
	g.hash -= oldest.computeHash()
	g.unswept[0] = keyRange{}
	g.unswept = g.unswept[1:]
	return Member{}, false
}

// SkipUnswept continues the sweep after member, which exists, and so is the newest member with its key.
func (g *Groups) SkipUnswept(member Member) {
	oldest := &g.unswept[0]
	g.hash -= oldest.computeHash()
	oldest.key = slices.Concat(member.Key, []byte{0})
	g.hash += oldest.computeHash()
}
