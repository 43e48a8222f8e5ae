package proxy

import (
	"slices"
	"sync"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

// streamSlots shares a number of dedicated streams among clients. Such a stream lasts as long as its client likes,
// so each group of clients must leave more slots free the more it has, and a lighter group always finds one.
type streamSlots struct {
	totalCount, maxClientCount int

	mutex       sync.Mutex
	activeCount int
	accounts    map[budget.ClientGroup]*slotAccount
	// blockedClients have waiting calls. The next one to be served is first.
	blockedClients []*slotAccount
}

// slotAccount is the usage of a budget.ClientGroup. It exists while the group has active or waiting calls.
type slotAccount struct {
	group                  budget.ClientGroup
	parent                 *slotAccount
	activeCount, callCount int
	waiting                []rpc.Flusher
}

func newStreamSlots(totalCount, maxClientCount int) *streamSlots {
	return &streamSlots{totalCount: max(totalCount, 1), maxClientCount: maxClientCount, accounts: map[budget.ClientGroup]*slotAccount{}}
}

// requestSlot defers call to flushQueue, or to that of a later releaseSlot. Once it has run, releaseSlot must follow.
func (s *streamSlots) requestSlot(flushQueue *rpc.FlushQueue, path budget.ClientPath, call rpc.Flusher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if client := s.addCallLocked(path); s.tryStartLocked(client) {
		flushQueue.Defer(call)
	} else if client.waiting = append(client.waiting, call); len(client.waiting) == 1 {
		s.blockedClients = append(s.blockedClients, client)
	}
}

// tryAcquireSlot is requestSlot for a call that does not wait.
func (s *streamSlots) tryAcquireSlot(path budget.ClientPath) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	client := s.addCallLocked(path)
	isAcquired := s.tryStartLocked(client)
	if !isAcquired {
		s.removeCallLocked(client, 0)
	}
	return isAcquired
}

func (s *streamSlots) releaseSlot(flushQueue *rpc.FlushQueue, path budget.ClientPath) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeCallLocked(s.accounts[path.GetGroup(budget.PathLength-1)], 1)
	for index := slices.IndexFunc(s.blockedClients, s.tryStartLocked); index >= 0; index = slices.IndexFunc(s.blockedClients, s.tryStartLocked) {
		client := s.blockedClients[index]
		flushQueue.Defer(client.waiting[0])
		client.waiting[0], client.waiting = nil, client.waiting[1:]
		if s.blockedClients = slices.Delete(s.blockedClients, index, index+1); len(client.waiting) > 0 {
			s.blockedClients = append(s.blockedClients, client)
		}
	}
}

func (s *streamSlots) addCallLocked(path budget.ClientPath) (client *slotAccount) {
	for level := range path {
		group := path.GetGroup(level)
		if s.accounts[group] == nil {
			s.accounts[group] = &slotAccount{group: group, parent: client}
		}
		client = s.accounts[group]
		client.callCount++
	}
	return client
}

func (s *streamSlots) removeCallLocked(client *slotAccount, slotCount int) {
	s.activeCount -= slotCount
	for account := client; account != nil; account = account.parent {
		if account.activeCount, account.callCount = account.activeCount-slotCount, account.callCount-1; account.callCount == 0 {
			delete(s.accounts, account.group)
		}
	}
}

// tryStartLocked lets one connection take half of the slots, however many clients it claims to have.
func (s *streamSlots) tryStartLocked(client *slotAccount) bool {
	requiredFreeCount, account := 1, client
	for ; account.parent != nil; account = account.parent {
		requiredFreeCount += min(account.activeCount, s.totalCount/8)
	}
	if client.activeCount == s.maxClientCount || s.totalCount-s.activeCount < requiredFreeCount+account.activeCount {
		return false
	}
	s.activeCount++
	for account = client; account != nil; account = account.parent {
		account.activeCount++
	}
	return true
}
