package budget

// IsWithinShare reports whether a client may hold clientBytes if that leaves freeBytes of limitBytes. One client can take half
// of the limit, a second a tenth, and each further one about 1/17 of what remains above an eighth. See journal/request-costs.md.
func IsWithinShare(clientBytes, freeBytes, limitBytes int) bool {
	return freeBytes >= limitBytes/8+min(16*clientBytes, (limitBytes+clientBytes)/4)
}

// lightShareDivisor lets about a thousand light senders use the eighth of the limit that no other can.
const lightShareDivisor = 8192

// Shares divides a limit among clients by IsWithinShare, for work that is refused instead of queued. The workers
// of a sender only divide that sender's share, however many it names. It is not safe for concurrent use.
type Shares struct {
	// The keys are the first one and two IDs of a ClientPath. Renewals and proposals pass here, and a ClientGroup as the key takes almost twice as long.
	senderCosts map[uint64]int
	workerCosts map[[2]uint64]int
}

// TryAcquire charges cost to client if that is within its share, while freeCost of limit is unused.
// A worker's cost counts twice, so that it is refused while the others of its sender still have room.
func (s *Shares) TryAcquire(client ClientPath, cost, freeCost, limit int) bool {
	worker := [2]uint64(client[:])
	senderCost, workerCost := s.senderCosts[client[0]]+cost, s.workerCosts[worker]+cost
	if isLight := senderCost <= limit/lightShareDivisor && cost <= freeCost; !isLight && !IsWithinShare(senderCost+workerCost, freeCost-workerCost, limit) {
		return false
	}
	if s.senderCosts == nil {
		s.senderCosts, s.workerCosts = map[uint64]int{}, map[[2]uint64]int{}
	}
	s.senderCosts[client[0]], s.workerCosts[worker] = senderCost, workerCost
	return true
}

// CountClients returns the number of clients with a charge.
func (s *Shares) CountClients() int { return len(s.workerCosts) }

// Release undoes a successful TryAcquire.
func (s *Shares) Release(client ClientPath, cost int) {
	subtractCost(s.senderCosts, client[0], cost)
	subtractCost(s.workerCosts, [2]uint64(client[:]), cost)
}

func subtractCost[Key comparable](costs map[Key]int, key Key, cost int) {
	if remainingCost := costs[key] - cost; remainingCost == 0 {
		delete(costs, key)
	} else {
		costs[key] = remainingCost
	}
}
