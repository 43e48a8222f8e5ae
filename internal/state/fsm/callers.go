package fsm

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/cacheline"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/lease"
	"quorate/internal/state/slotindex"
)

// caller is all that apply reads of an auth.User with a short name. It fills one cache line.
type caller struct {
	access          auth.Access
	credentialBound auth.CredentialBound
	nameLength      uint32
	namePrefix      [28]byte
}

// callerTable holds the users of the current auth state that have sent a command in contiguous
// memory, and gives them IDs, which leases can hold in place of pointers.
type callerTable struct {
	state *auth.State
	// slots maps hashUserName to an index of callers and names, and usedIDCount counts the IDs of earlier states.
	slots       *slotindex.Index
	callers     []caller
	names       []string
	usedIDCount uint64
	// namesByOwner is nil until findOwner needs it.
	namesByOwner map[lease.Owner]string
}

func hashUserName(name []byte) uint64 { return xxh3.Hash(name) | 1 }

func (t *callerTable) isCallerAt(slot uint32, c *command.Decoded) bool {
	if int(slot) >= len(t.callers) {
		return false
	}
	switch found := &t.callers[slot]; {
	case int(found.nameLength) != len(c.Name) || !found.credentialBound.AdmitsCredential(c.CredentialVersion):
		return false
	case len(c.Name) <= len(found.namePrefix):
		return bytes.Equal(found.namePrefix[:len(c.Name)], c.Name)
	}
	return t.names[slot] == string(c.Name)
}

// resolveCaller is state.ResolveUser. It also returns an ID that no other user or auth state has had, or 0.
func (t *callerTable) resolveCaller(state *auth.State, c *command.Decoded) (_ auth.Access, id uint32, _ error) {
	if state != t.state {
		*t = callerTable{state: state, slots: slotindex.New(), usedIDCount: t.usedIDCount + uint64(len(t.callers))}
	}
	if !state.IsEnabled {
		user, _ := state.ResolveUser(auth.Identity{})
		return user.Access, 0, nil
	}
	slot := c.CallerSlotHint
	if !t.isCallerAt(slot, c) {
		var isFound bool
		if slot, isFound = t.slots.Find(hashUserName(c.Name)); !t.isCallerAt(slot, c) {
			user, err := state.ResolveUser(c.GetIdentity())
			if err != nil {
				return auth.Access{}, 0, err
			}
			if isFound {
				return user.Access, 0, nil
			}
			slot = t.addCaller(user)
		}
	}
	if number := t.usedIDCount + uint64(slot); number < math.MaxUint32 {
		id = uint32(number) + 1
	}
	return t.callers[slot].access, id, nil
}

func (t *callerTable) addCaller(user *auth.User) (slot uint32) {
	added := caller{access: user.Access, credentialBound: t.state.GetCredentialBound(user), nameLength: uint32(len(user.Name))}
	copy(added.namePrefix[:], user.Name)
	slot, t.callers, t.names = uint32(len(t.callers)), append(t.callers, added), append(t.names, user.Name)
	t.slots.Insert(hashUserName([]byte(user.Name)), slot)
	return slot
}

// prefetchIndex stores the hash of each command's name in nameHashes, and adds what prefetchCallers will read to burst.
func (t *callerTable) prefetchIndex(burst *cacheline.Burst, commands []command.Decoded, nameHashes []uint64) {
	for index := 0; index < len(commands) && len(t.callers) > 1; index++ {
		nameHashes[index] = hashUserName(commands[index].Name)
		t.slots.Prefetch(burst, nameHashes[index])
	}
}

// prefetchCallers sets each command's callerSlotHint, and adds that caller to burst.
func (t *callerTable) prefetchCallers(burst *cacheline.Burst, commands []command.Decoded, nameHashes []uint64) {
	for index := 0; index < len(commands) && len(t.callers) > 1; index++ {
		slot, _ := t.slots.Find(nameHashes[index])
		commands[index].CallerSlotHint = slot
		cacheline.AddValue(burst, &t.callers[slot])
	}
}

// prefetchRanges follows prefetchCallers, and starts to load the permissions.
func (t *callerTable) prefetchRanges(commands []*command.Decoded) {
	for index := 0; index < len(commands) && len(t.callers) > 1; index++ {
		t.callers[commands[index].CallerSlotHint].access.PrefetchRanges()
	}
}
