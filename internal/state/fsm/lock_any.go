package fsm

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// This file applies AcquireAny. See journal/lock-any-in-apply.md.

// setNameCost is that of storing one name of a set, and of its later removal.
const setNameCost Cost = 3

var (
	errUnknownNameSet = newFailure(coordinationpb.Failure_REASON_UNKNOWN_NAME_SET,
		"the cluster has no name set with this set_id; repeat the request with names")
	errSetMemoryLimit = (&coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_LIMIT_REACHED}).NewError(
		"quorate: the name sets of AcquireAny have reached the cluster's limit of %d MiB; use fewer distinct sets",
		coord.MaxTotalSetBytes>>20)
	errAnyWaiterValue = newFailure(coordinationpb.Failure_REASON_DEFINITION_MISMATCH,
		"the value of this key is the name that AcquireAny has granted; proclaim with the holder's key")
)

func (m *Machine) applyAcquireAny(c *command.Decoded) (proto.Message, error) {
	var request wire.AcquireAnyRequest
	if err := command.DecodeAcquireAny(&request, c.Request); err != nil {
		return nil, err
	}
	set, err := m.findOrBuildSet(&request)
	if err != nil {
		return nil, err
	}
	if !set.CanUse(m.executor.access, c.Name, m.GetAuthState().Revision) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	target, err := m.checkRenewableLease(request.Lease, request.Epoch)
	if err != nil {
		return nil, err
	}
	// A later grant attaches the key of any name.
	owner := m.findOtherOwner(target)
	if owner != nil && !set.CanUse(owner.Access, []byte(owner.Name), m.GetAuthState().Revision) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	previousRevision := m.store.GetRevision()
	waiter, record := m.findContender(coord.FormatKey(set.QueueName, request.Lease))
	switch {
	case record.Version == 0:
		origin := coord.Origin{Form: coord.FormAnyWaiter, User: string(c.Name), ChecksLoss: request.ChecksLossRevision}
		origin.Set = set
		waiter, err = m.createAnyWaiter(&request, origin)
	case waiter == nil || waiter.Set != set || waiter.Lease != request.Lease:
		err = errKeyExists
	default:
		waiter = m.reuseContender(waiter, request.ChecksLossRevision)
	}
	if err != nil {
		return nil, err
	}
	m.raiseEpoch(target, request.Epoch)
	response := new(coordinationpb.AcquireAnyResponse)
	if waiter == nil {
		return response, nil
	}
	m.beginLossRevision(target, previousRevision)
	response.Contender = m.describeCurrent(waiter)
	if members, isComplete := m.listMembers(waiter); isComplete && members[0] != waiter {
		response.Holder = m.describeCurrent(members[0])
	}
	return response, nil
}

// isStoredSet reports whether set has a contender. Otherwise the table no longer has it afterwards.
func (m *Machine) isStoredSet(set *coord.NameSet) bool {
	waiter := m.findInClass(set.QueueName, coord.ClassAnyWaiter)
	return waiter != nil && waiter.Set == set
}

// findOrBuildSet reads the names of request only if it has no SetID of a stored set.
func (m *Machine) findOrBuildSet(request *wire.AcquireAnyRequest) (*coord.NameSet, error) {
	findStored := func(id coord.SetID) *coord.NameSet {
		if set := m.locks.NameSets.FindByID(id); set != nil && m.isStoredSet(set) {
			return set
		}
		return nil
	}
	if len(request.SetID) > 0 {
		if stored := findStored(coord.SetID(request.SetID)); stored != nil {
			return stored, nil
		}
	}
	if request.NameCount == 0 {
		return nil, errUnknownNameSet
	}
	names, err := command.ListSetNames(request)
	if err != nil {
		return nil, err
	}
	m.totalCost += getSetCost(len(names))
	set := coord.NewNameSet(names)
	if stored := findStored(set.ID); stored != nil {
		return stored, nil
	}
	return set, nil
}

func getSetCost(nameCount int) Cost { return setNameCost * Cost(nameCount) }

// checkSetLimits precedes the creation of the first contender of set.
func (m *Machine) checkSetLimits(set *coord.NameSet) error {
	sets := &m.locks.NameSets
	if m.findInClass(set.QueueName, coord.ClassAnyWaiter) != nil {
		// The ID of another set starts with the same bytes.
		return errKeyExists
	}
	if err := m.checkNotQueue(set.QueueName); err != nil {
		return err
	}
	for _, name := range set.Names {
		if err := m.checkNotQueue(name); err != nil {
			return err
		}
		if entries := sets.ListByName(name); len(entries) >= coord.MaxSetsPerName {
			for _, entry := range entries {
				m.isStoredSet(entry.Set)
			}
		}
		if len(sets.ListByName(name)) >= coord.MaxSetsPerName {
			failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_LIMIT_REACHED}
			return failure.NewError("quorate: the name %.256q is already in %d name sets of AcquireAny, which is the "+
				"limit; let its clients use the same names", name, coord.MaxSetsPerName)
		}
	}
	isOverLimit := func() bool { return sets.GetMemoryBytes()+set.GetMemoryBytes() > coord.MaxTotalSetBytes }
	if isOverLimit() && m.store.HasPendingDeletion() {
		for _, other := range sets.ListAll() {
			m.isStoredSet(other)
		}
	}
	if isOverLimit() {
		return errSetMemoryLimit
	}
	return nil
}

// createAnyWaiter returns nil if IsOnlyIfFree prevents the creation.
func (m *Machine) createAnyWaiter(request *wire.AcquireAnyRequest, origin coord.Origin) (*coord.Contender, error) {
	set := origin.Set
	if err := m.checkRestoreDelay(); err != nil {
		return nil, err
	}
	if !m.isStoredSet(set) {
		if err := m.checkSetLimits(set); err != nil {
			return nil, err
		}
	}
	name := m.findNameForNewWaiter(set)
	waiterKey := coord.FormatKey(set.QueueName, request.Lease)
	put := wire.PutRequest{Key: waiterKey, Value: request.Value, Lease: request.Lease}
	if name == nil {
		if request.IsOnlyIfFree {
			return nil, m.checkNoPendingGrant(set)
		}
		return m.createContender(&put, origin, kv.ContenderWaiting)
	}
	holderPut := wire.PutRequest{Key: coord.FormatKey(name, request.Lease), Value: request.Value, Lease: request.Lease}
	if m.store.GetUncommitted(holderPut.Key).Version != 0 {
		return nil, errKeyExists
	}
	put.Value = name
	origins := []coord.Origin{deriveHolderOrigin(origin), origin}
	members, err := m.createMembers([]wire.PutRequest{holderPut, put}, origins, kv.ContenderGranted)
	if err != nil {
		return nil, err
	}
	return members[1], nil
}

// findNameForNewWaiter returns a free name of set that no older waiter may get, or nil.
func (m *Machine) findNameForNewWaiter(set *coord.NameSet) []byte {
	if first := m.findFirstContender(set.QueueName); first != nil && (first.Set == nil || m.findFirstUnadmitted(first) != nil) {
		return nil
	}
	seed := m.store.GetRevision() + 1
	name := set.FindFreeName(seed, m.isUnused)
	if name == nil || !m.isAwaited(name) {
		return name
	}
	// The grant of an older waiter of another set is in the backlog.
	m.touchName(set.QueueName)
	if m.GetVersion() < VersionTenures {
		return nil
	}
	return set.FindFreeNameExcept(seed, m.isUnused, m.isAwaited)
}

func (m *Machine) isAwaited(name []byte) bool { return m.findLongestAnyWaiter(name) != nil }

// checkNoPendingGrant refuses to report that set has no free name while older waiters have yet to take theirs, because
// they may leave one. The caller repeats the request.
func (m *Machine) checkNoPendingGrant(set *coord.NameSet) error {
	if m.GetVersion() < VersionTenures {
		return nil
	}
	if name := set.FindFreeName(m.store.GetRevision()+1, m.isUnused); name != nil && m.isAwaited(name) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

func deriveHolderOrigin(waiter coord.Origin) coord.Origin {
	return coord.Origin{Form: coord.FormCoordination, User: waiter.User, ChecksLoss: waiter.ObservesMark()}
}

// isUnused reports whether name has neither a contender nor a try-lock.
func (m *Machine) isUnused(name []byte) bool {
	return m.findFirstContender(name) == nil && m.store.GetUncommitted(name).Lease == 0
}

// findSetWaiter returns the next waiter of set, or nil. A contender of another form in its queue delays the later ones.
func (m *Machine) findSetWaiter(set *coord.NameSet) *coord.Contender {
	first := m.findFirstContender(set.QueueName)
	if first == nil || first.Set != set {
		return nil
	}
	if waiter := m.findFirstUnadmitted(first); waiter != nil && waiter.Set == set {
		return waiter
	}
	return nil
}

// findLongestAnyWaiter returns the oldest waiter of all sets that contain name, or nil.
func (m *Machine) findLongestAnyWaiter(name []byte) (longest *coord.Contender) {
	for _, entry := range m.locks.NameSets.ListByName(name) {
		if waiter := m.findSetWaiter(entry.Set); waiter != nil && (longest == nil || waiter.Token < longest.Token) {
			longest = waiter
		}
	}
	return longest
}

// findDueAnyWaiter returns nil if waiter is nil or its set has no free name. Otherwise it returns waiter or an older
// one, which is the oldest for the name that grantAnyWaiter gives it.
func (m *Machine) findDueAnyWaiter(waiter *coord.Contender) *coord.Contender {
	for waiter != nil {
		name := waiter.Set.FindFreeName(waiter.Token, m.isUnused)
		if name == nil {
			return nil
		}
		longest := m.findLongestAnyWaiter(name)
		if longest == waiter {
			break
		}
		waiter = longest
	}
	return waiter
}

// findDeadlockedWaiter returns a waiter of the set that has only name, if that name is free but for a later key of
// etcd's Mutex. The Mutex waits for every older key under NAME/, and the waiter for an empty queue. No grant can end
// that, because its token would exceed that of the Mutex, which holds next (journal/mutex-any-deadlock.md).
func (m *Machine) findDeadlockedWaiter(name []byte) *coord.Contender {
	if m.GetVersion() < VersionTenures {
		return nil
	}
	for _, entry := range m.locks.NameSets.ListByName(name) {
		if len(entry.Set.Names) > 1 {
			continue
		}
		first, waiter := m.findFirstContender(name), m.findSetWaiter(entry.Set)
		if first != nil && waiter != nil && first.Form == coord.FormClientKey && waiter.Token < first.Token {
			return waiter
		}
	}
	return nil
}

// grantAnyWaiter gives waiter a free name, which must exist, or deletes it if it cannot have that name's key.
// Like any grant, it ignores quotas and the lease's key limit.
func (m *Machine) grantAnyWaiter(waiter *coord.Contender) Cost {
	name := waiter.Set.FindFreeName(waiter.Token, m.isUnused)
	value := m.store.GetUncommitted(waiter.Key).Value
	holderPut := wire.PutRequest{Key: coord.FormatKey(name, waiter.Lease), Value: value, Lease: waiter.Lease}
	target := m.leases.Find(waiter.Lease)
	user, err := m.resolveCreator(waiter)
	isPermitted := m.isExemptFromPermissions(waiter) || err == nil && coord.CanUseLock(user.Access, name)
	if !isPermitted || !isRenewable(target) ||
		m.store.GetUncommitted(holderPut.Key).Version != 0 || m.checkTryLock(&holderPut) != nil {
		return m.deleteContender(waiter)
	}
	transaction := m.store.Begin()
	holder := m.putNewContender(transaction, &holderPut, deriveHolderOrigin(waiter.Origin), kv.ContenderGranted)
	// The current caller need not have the permission to write the new key.
	target.AuthorizedWriter = 0
	waiterPut := wire.PutRequest{Key: waiter.Key, Value: name, Lease: waiter.Lease}
	m.putContender(transaction, &waiterPut, kv.ContenderGranted)
	m.locks.SetState(waiter, kv.ContenderGranted)
	transaction.Commit()
	m.locks.Groups.Join([]*coord.Contender{holder, waiter})
	m.countGrant(waiter)
	return 2*contenderCost + getPutCost(&holderPut) + getPutCost(&waiterPut)
}

// touchIfInSet follows the end of a lease of key, which may be a try-lock on a name of a set.
func (m *Machine) touchIfInSet(key []byte) {
	m.locks.NameSets.MarkName(key)
	if m.findLongestAnyWaiter(key) != nil {
		m.touchName(bytes.Clone(key))
	}
}

// touchSetsInRange precedes a large range delete, which frees names without visiting them.
func (m *Machine) touchSetsInRange(key, end []byte) {
	for _, set := range m.locks.NameSets.ListAll() {
		if set.MarkNames(key, end) && m.findSetWaiter(set) != nil {
			m.touchName(set.QueueName)
		}
	}
}
