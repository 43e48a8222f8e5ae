package auth

import (
	"encoding/json"

	"github.com/google/btree"
)

// treeDegree trades the depth of a lookup against the bytes that a change copies.
const treeDegree = 8

type directoryEntry interface {
	*User | *Role | *Revocation
	getBytes() int64
}

type namedEntry[Entry directoryEntry] struct {
	name  string
	entry Entry
}

// Directory maps names to users, roles or revocations. A clone shares its nodes with the original until it changes them.
type Directory[Entry directoryEntry] struct {
	tree *btree.BTreeG[namedEntry[Entry]]
}

func newDirectory[Entry directoryEntry]() Directory[Entry] {
	return Directory[Entry]{btree.NewG(treeDegree, func(left, right namedEntry[Entry]) bool { return left.name < right.name })}
}

// Find returns the entry called name, or nil.
func (d Directory[Entry]) Find(name string) Entry {
	found, _ := d.tree.Get(namedEntry[Entry]{name: name})
	return found.entry
}

// ListNames returns all names in ascending order.
func (d Directory[Entry]) ListNames() (names []string) {
	d.tree.Ascend(func(item namedEntry[Entry]) bool {
		names = append(names, item.name)
		return true
	})
	return names
}

// IsZero lets a JSON encoding omit an empty directory.
func (d Directory[Entry]) IsZero() bool { return d.tree.Len() == 0 }

// MarshalJSON encodes the directory as an object.
func (d Directory[Entry]) MarshalJSON() ([]byte, error) {
	entries := make(map[string]Entry, d.tree.Len())
	d.tree.Ascend(func(item namedEntry[Entry]) bool {
		entries[item.name] = item.entry
		return true
	})
	return json.Marshal(entries)
}

// replaceEntry sets the entry called name, or deletes it if entry is nil, and updates the totals of state.
func (d Directory[Entry]) replaceEntry(state *State, name string, entry Entry) {
	var previous namedEntry[Entry]
	if entry == nil {
		previous, _ = d.tree.Delete(namedEntry[Entry]{name: name})
	} else {
		previous, _ = d.tree.ReplaceOrInsert(namedEntry[Entry]{name, entry})
		addToTotals(state, entry, 1)
	}
	if previous.entry != nil {
		addToTotals(state, previous.entry, -1)
	}
}

func addToTotals[Entry directoryEntry](state *State, entry Entry, sign int64) {
	byteCount := entry.getBytes()
	state.hash ^= computeHash(entry)
	state.byteCount += sign * byteCount
	state.changedBytes += byteCount
}

// roleGrant records that a user holds a role.
type roleGrant struct{ role, user string }

func newGrantIndex() *btree.BTreeG[roleGrant] {
	return btree.NewG(treeDegree, func(left, right roleGrant) bool {
		return left.role < right.role || (left.role == right.role && left.user < right.user)
	})
}

func (s *State) listRoleHolders(role string) (holders []*User) {
	s.grants.AscendRange(roleGrant{role: role}, roleGrant{role: role + "\x00"}, func(grant roleGrant) bool {
		holders = append(holders, s.Users.Find(grant.user))
		return true
	})
	return holders
}
