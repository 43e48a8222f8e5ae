package budget

// IsWithinShare reports whether a client may hold clientBytes if that leaves freeBytes of limitBytes. One client can take half
// of the limit, a second a tenth, and each further one about 1/17 of what remains above an eighth. See journal/request-costs.md.
func IsWithinShare(clientBytes, freeBytes, limitBytes int) bool {
	return freeBytes >= limitBytes/8+min(16*clientBytes, (limitBytes+clientBytes)/4)
}

// lightShareDivisor lets about a thousand light senders use the eighth of the limit that no other can.
const lightShareDivisor = 8192

// undividedShareDivisor bounds the part of a limit that one sender holds without a charge to its workers.
const undividedShareDivisor = 32

// Shares divides a limit among clients by IsWithinShare, for work that is refused instead of queued. The workers
// of a sender only divide that sender's share, however many it names. It is not safe for concurrent use.
type Shares struct {
	// The keys are the first one and two IDs of a ClientPath.
	senderCosts costTable[uint64]
	workerCosts costTable[[2]uint64]
}

// TryAcquire charges cost to client if that is within its share, while freeCost of limit is unused.
// A worker's cost counts twice, so that it is refused while the others of its sender still have room.
func (s *Shares) TryAcquire(client ClientPath, cost, freeCost, limit int) bool {
	sender, worker := s.senderCosts.selectCost(client[0]), s.workerCosts.selectCost([2]uint64(client[:]))
	senderCost, workerCost := *sender+cost, *worker+cost
	if isLight := senderCost <= limit/lightShareDivisor && cost <= freeCost; !isLight && !IsWithinShare(senderCost+workerCost, freeCost-workerCost, limit) {
		return false
	}
	*sender, *worker = senderCost, workerCost
	return true
}

// TryAcquireForSender is TryAcquire without a charge to the worker, which is a cache miss among thousands. It succeeds only while the
// sender holds little, and would be within its share if one worker held all of that.
func (s *Shares) TryAcquireForSender(client ClientPath, cost, freeCost, limit int) bool {
	sender := s.senderCosts.selectCost(client[0])
	if senderCost := *sender + cost; senderCost > limit/undividedShareDivisor || !IsWithinShare(2*senderCost, freeCost-senderCost, limit) {
		return false
	}
	*sender += cost
	return true
}

// IsEmpty reports whether all charges have been released.
func (s *Shares) IsEmpty() bool { return s.senderCosts.isEmpty() && s.workerCosts.isEmpty() }

// Release undoes a successful TryAcquire.
func (s *Shares) Release(client ClientPath, cost int) {
	s.ReleaseForSender(client, cost)
	*s.workerCosts.selectCost([2]uint64(client[:])) -= cost
}

// ReleaseForSender undoes a successful TryAcquireForSender.
func (s *Shares) ReleaseForSender(client ClientPath, cost int) {
	*s.senderCosts.selectCost(client[0]) -= cost
}

// costTable is a map with a write-back cache of one key, because consecutive calls usually have the same sender.
type costTable[Key comparable] struct {
	// costs has no zero values. That of selectedKey is stale.
	costs        map[Key]int
	selectedKey  Key
	selectedCost int
}

// selectCost returns the cost of key, which the caller may change until the next call.
func (t *costTable[Key]) selectCost(key Key) *int {
	if key != t.selectedKey {
		t.storeSelectedCost()
		t.selectedKey, t.selectedCost = key, t.costs[key]
	}
	return &t.selectedCost
}

func (t *costTable[Key]) storeSelectedCost() {
	switch {
	case t.selectedCost == 0:
		delete(t.costs, t.selectedKey)
	case t.costs == nil:
		t.costs = map[Key]int{t.selectedKey: t.selectedCost}
	default:
		t.costs[t.selectedKey] = t.selectedCost
	}
}

func (t *costTable[Key]) isEmpty() bool {
	t.storeSelectedCost()
	return len(t.costs) == 0
}
