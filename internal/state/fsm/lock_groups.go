package fsm

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// This file applies AcquireAll, and keeps the members of a group together. See journal/shares-and-groups.md.

// maxCascadeCost limits the deletions that one revision adds to end groups before VersionTenures, to about 1,000.
// The sweep ends the remaining groups. It determines how entries apply.
const maxCascadeCost = 1024 * (contenderCost + operationCost)

func (m *Machine) applyAcquireAll(c *command.Decoded) (proto.Message, error) {
	request, shares, err := command.DecodeAcquireAll(c.Request)
	if err != nil {
		return nil, err
	}
	for _, resource := range request.Resources {
		if !coord.CanUseLock(m.executor.access, resource.Name) {
			return nil, rpctypes.ErrGRPCPermissionDenied
		}
	}
	target, err := m.checkRenewableLease(request.Lease, request.Epoch)
	if err != nil {
		return nil, err
	}
	previousRevision := m.store.GetRevision()
	members := m.findSameGroup(request, shares)
	if members == nil {
		origin := coord.Origin{Form: coord.FormCoordination, User: string(c.Name)}
		origin.ChecksLoss = request.ChecksLossRevision
		if members, err = m.createGroup(request, shares, origin); err != nil {
			return nil, err
		}
	} else {
		members[0] = m.reuseContender(members[0], request.ChecksLossRevision)
	}
	m.raiseEpoch(target, request.Epoch)
	response := new(coordinationpb.AcquireAllResponse)
	for _, member := range members {
		m.beginLossRevision(target, previousRevision)
		description := m.describeCurrent(member)
		description.Value = nil
		response.Contenders = append(response.Contenders, description)
	}
	return response, nil
}

// findSameGroup returns the members that an equal request has created, or nil.
func (m *Machine) findSameGroup(request *coordinationpb.AcquireAllRequest, shares []coord.Share) []*coord.Contender {
	first, _ := m.findContender(coord.FormatKey(request.Resources[0].Name, request.Lease))
	if first == nil || first.Group == nil {
		return nil
	}
	members, isComplete := m.listMembers(first)
	if !isComplete || len(members) != len(shares) {
		return nil
	}
	for index, member := range members {
		if member.Form != coord.FormCoordination || member.Lease != request.Lease || member.Share != shares[index] ||
			!slices.Equal(member.GetName(), request.Resources[index].Name) {
			return nil
		}
	}
	return members
}

// createGroup returns no members if OnlyIfFree prevents the creation.
func (m *Machine) createGroup(
	request *coordinationpb.AcquireAllRequest, shares []coord.Share, origin coord.Origin,
) ([]*coord.Contender, error) {
	puts := make([]wire.PutRequest, len(shares))
	origins := make([]coord.Origin, len(shares))
	state := kv.ContenderGranted
	for index, resource := range request.Resources {
		key := coord.FormatKey(resource.Name, request.Lease)
		if m.store.GetUncommitted(key).Version != 0 || m.findMovedAcquired(resource.Name, request.Lease) != nil {
			return nil, errKeyExists
		}
		if err := m.checkDefinition(resource.Name, shares[index]); err != nil {
			return nil, err
		}
		puts[index] = wire.PutRequest{Key: key, Value: request.Value, Lease: request.Lease}
		origin.Share = shares[index]
		origin.IsAdmitted = m.isFree(resource.Name, &origin)
		origins[index] = origin
		if !origin.IsAdmitted {
			state = kv.ContenderWaiting
		}
	}
	if err := m.checkRestoreDelay(); err != nil || (request.OnlyIfFree && state != kv.ContenderGranted) {
		return nil, err
	}
	return m.createMembers(puts, origins, state)
}

// createMembers commits puts, whose keys are absent, as one group. It runs in applyLimitedWrite.
func (m *Machine) createMembers(
	puts []wire.PutRequest, origins []coord.Origin, state kv.ContenderState,
) ([]*coord.Contender, error) {
	transaction, err := m.beginCheckedPuts(puts)
	if err != nil {
		return nil, err
	}
	members := make([]*coord.Contender, len(puts))
	for index := range puts {
		members[index] = m.putNewContender(transaction, &puts[index], origins[index], state)
	}
	transaction.Commit()
	m.locks.Groups.Join(members)
	for index, member := range members {
		m.copySizes.recordContender(member, len(puts[index].Value))
	}
	m.totalCost += contenderCost * Cost(len(members))
	if state == kv.ContenderGranted {
		m.countGrant(members[0])
	}
	return members, nil
}

// beginCheckedPuts is beginCheckedPut for the sum of several puts.
func (m *Machine) beginCheckedPuts(puts []wire.PutRequest) (transaction *mvcc.Transaction, err error) {
	e := &m.executor
	e.transaction = m.store.Begin()
	e.plan.isOpen = true
	for index := 0; index < len(puts) && err == nil; index++ {
		err = e.preparePut(&puts[index])
	}
	err = e.closePlan(err)
	e.endPlanning()
	return e.transaction, err
}

// listMembers returns the existing members of the group of contender, or contender itself if it has none.
// A group that is not complete awaits the sweep.
func (m *Machine) listMembers(contender *coord.Contender) (members []*coord.Contender, isComplete bool) {
	if contender.Group == nil {
		return []*coord.Contender{contender}, true
	}
	members = m.listExistingMembers(contender.Group)
	return members, len(members) == len(contender.Group.Members)
}

func (m *Machine) listExistingMembers(group *coord.Group) (members []*coord.Contender) {
	for _, position := range group.Members {
		if record := m.store.GetUncommitted(position.Key); record.CreateRevision == position.Token {
			members = append(members, m.locks.Find(&record))
		}
	}
	return members
}

// admitMember gives waiter its part of its name, and grants its group if all other members have theirs.
func (m *Machine) admitMember(waiter *coord.Contender) Cost {
	if waiter.Group.LacksOneAdmission() {
		if members, isComplete := m.listMembers(waiter); isComplete {
			return m.grantMembers(members)
		}
	}
	origin := waiter.Origin
	origin.IsAdmitted = true
	m.replaceOrigin(waiter, origin)
	return contenderCost
}

func (m *Machine) grantMembers(members []*coord.Contender) Cost {
	for _, member := range members {
		if !m.isStillPermitted(member) {
			return m.deleteContender(member)
		}
	}
	m.countGrant(members[0])
	return m.putContenderStates(kv.ContenderGranted, members...)
}

// recordGroupsInRange precedes a large range delete.
func (m *Machine) recordGroupsInRange(key, end []byte) {
	members := m.locks.Groups.ListMembers(key, end, maxVisitedContenders)
	m.deletedMembers = append(m.deletedMembers, members...)
	if len(members) == maxVisitedContenders {
		m.locks.Groups.ScheduleSweep(key, end)
	}
}

// endGroups deletes the groups of m.deletedMembers in transaction. It leaves a group to the sweep once it has used up
// remainingCost, or if transaction has put a member, because a revision has at most one event per key.
func (m *Machine) endGroups(transaction *mvcc.Transaction, remainingCost Cost) (cost Cost) {
	isPut := func(member *coord.Contender) bool {
		return m.store.GetUncommitted(member.Key).ModRevision > m.store.GetRevision()
	}
	//nolint:intrange // deleteKey appends.
	for index := 0; index < len(m.deletedMembers); index++ {
		deleted := m.deletedMembers[index]
		if deleted.Group.IsRemoved() {
			continue
		}
		var members []*coord.Contender
		if cost < remainingCost {
			members = m.listExistingMembers(deleted.Group)
		}
		if cost >= remainingCost || slices.ContainsFunc(members, isPut) {
			m.locks.Groups.ScheduleSweep(deleted.Key, nil)
			continue
		}
		m.locks.Groups.Remove(deleted.Group)
		for _, member := range members {
			m.deleteKey(transaction, member.Key)
			cost += contenderCost + operationCost
		}
	}
	clear(m.deletedMembers)
	m.deletedMembers = m.deletedMembers[:0]
	m.totalCost += cost
	return cost
}

// sweepGroups ends the groups that have lost a member, until it has used up remainingCost.
func (m *Machine) sweepGroups(remainingCost Cost) {
	groups := &m.locks.Groups
	for ; remainingCost > 0 && groups.NeedsSweep(); remainingCost -= contenderCost {
		switch member, isFound := groups.FindUnswept(); {
		case !isFound:
		case m.store.GetUncommitted(member.Key).CreateRevision == member.Token:
			groups.SkipUnswept(member)
		default:
			m.deletedMembers = append(m.deletedMembers, member)
			m.commitWrite(m.store.Begin())
			remainingCost -= Cost(len(member.Group.Members))*(contenderCost+operationCost) + m.grantTouchedNames()
		}
	}
}
