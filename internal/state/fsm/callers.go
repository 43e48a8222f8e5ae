package fsm

import (
	"math"
	"unsafe"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/cacheline"
	"quorate/internal/state/auth"
	"quorate/internal/state/slotindex"
)

// callerTable finds the users of the current auth state that have sent a command, and
// gives them IDs, which leases can hold in place of pointers.
type callerTable struct {
	state *auth.State
	// slots maps hashUserName to an index of users, and usedIDCount counts the IDs of earlier states.
	slots       *slotindex.Index
	users       []*auth.User
	usedIDCount uint64
}

func hashUserName(name []byte) uint64 { return xxh3.Hash(name) | 1 }

// resolveCaller is state.ResolveUser. It also returns an ID that no other user or auth state has had, or 0.
func (t *callerTable) resolveCaller(state *auth.State, name []byte, credentialVersion uint64) (_ *auth.User, id uint32, _ error) {
	if state != t.state {
		*t = callerTable{state: state, slots: slotindex.New(), usedIDCount: t.usedIDCount + uint64(len(t.users))}
	}
	if !state.IsEnabled {
		user, err := state.ResolveUser(auth.Identity{})
		return user, 0, err
	}
	nameHash := hashUserName(name)
	slot, isFound := t.slots.Find(nameHash)
	if !isFound || t.users[slot].Name != string(name) || !state.IsCredentialCurrent(t.users[slot], credentialVersion) {
		user, err := state.ResolveUser(auth.Identity{Name: string(name), CredentialVersion: credentialVersion})
		if err != nil || isFound {
			return user, 0, err
		}
		slot, t.users = uint32(len(t.users)), append(t.users, user)
		t.slots.Insert(nameHash, slot)
	}
	if number := t.usedIDCount + uint64(slot); number < math.MaxUint32 {
		id = uint32(number) + 1
	}
	return t.users[slot], id, nil
}

// prefetchedCaller is the caller of a command that will be applied soon.
type prefetchedCaller struct {
	nameHash uint64
	hasKeys  bool
}

// prefetchSlot appends a caller for prefetchUsers, unless the users are so few that they stay in the cache.
func (t *callerTable) prefetchSlot(callers []prefetchedCaller, name []byte, hasKeys bool) []prefetchedCaller {
	if len(t.users) <= cacheline.GroupLength {
		return callers
	}
	nameHash := hashUserName(name)
	t.slots.Prefetch(nameHash)
	return append(callers, prefetchedCaller{nameHash, hasKeys})
}

// prefetchUsers loads what the checks of up to MaxPrefetchedCommands commands will read, one level of pointers at a time.
func (t *callerTable) prefetchUsers(callers []prefetchedCaller) {
	users, keyUsers := make([]*auth.User, 0, MaxPrefetchedCommands), make([]*auth.User, 0, MaxPrefetchedCommands)
	for _, caller := range callers {
		if slot, isFound := t.slots.Find(caller.nameHash); isFound {
			cacheline.PrefetchValue(t.users[slot])
			if users = append(users, t.users[slot]); caller.hasKeys {
				keyUsers = append(keyUsers, t.users[slot])
			}
		}
	}
	for _, user := range users {
		cacheline.Prefetch(unsafe.Pointer(unsafe.StringData(user.Name)))
	}
	auth.PrefetchPermissions(keyUsers)
}
