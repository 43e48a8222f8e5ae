package flow

import "quorate/internal/platform/budget"

// lightShareDivisor lets about a thousand light senders use the eighth of the limit that no other can.
const lightShareDivisor = 8192

// Client is a connection and, if that belongs to a proxy, one of the clients that the proxy names.
type Client struct{ SenderID, WorkerID uint64 }

// Shares divides a limit among clients by budget.IsWithinShare, for work that is refused instead of queued. The workers
// of a sender only divide that sender's share, however many it names. It is not safe for concurrent use.
type Shares struct {
	senderCosts map[uint64]int
	workerCosts map[Client]int
}

// TryAcquire charges cost to client if that is within its share, while freeCost of limit is unused.
// A worker's cost counts twice, so that it is refused while the others of its sender still have room.
func (s *Shares) TryAcquire(client Client, cost, freeCost, limit int) bool {
	senderCost, workerCost := s.senderCosts[client.SenderID]+cost, s.workerCosts[client]+cost
	if isLight := senderCost <= limit/lightShareDivisor && cost <= freeCost; !isLight && !budget.IsWithinShare(senderCost+workerCost, freeCost-workerCost, limit) {
		return false
	}
	if s.senderCosts == nil {
		s.senderCosts, s.workerCosts = map[uint64]int{}, map[Client]int{}
	}
	s.senderCosts[client.SenderID], s.workerCosts[client] = senderCost, workerCost
	return true
}

// CountClients returns the number of clients with a charge.
func (s *Shares) CountClients() int { return len(s.workerCosts) }

// Release undoes a successful TryAcquire.
func (s *Shares) Release(client Client, cost int) {
	subtractCost(s.senderCosts, client.SenderID, cost)
	subtractCost(s.workerCosts, client, cost)
}

func subtractCost[Key comparable](costs map[Key]int, key Key, cost int) {
	if remainingCost := costs[key] - cost; remainingCost == 0 {
		delete(costs, key)
	} else {
		costs[key] = remainingCost
	}
}
