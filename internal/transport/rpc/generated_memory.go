package rpc

import (
	"sync"

	"quorate/internal/platform/budget"
)

const (
	// A client's generated calls beyond maxUnreservedCallCount reserve generatedCallBytes each, for their goroutines.
	maxUnreservedCallCount = 64
	generatedCallBytes     = 16 << 10
	// A request above maxUnreservedRequestBytes is reserved requestCopyCount times: decoded, and as the calls that its handler makes.
	maxUnreservedRequestBytes = 4 << 10
	requestCopyCount          = 3
)

// generatedMemory charges the calls of generated handlers, which may block for any time, to their clients.
type generatedMemory struct {
	budget *budget.Budget

	mutex             sync.Mutex
	callCountByClient map[uint64]int
}

// SetOutputBudget replaces the router's own budget for the calls of generated handlers by that of the process.
func (r *Router) SetOutputBudget(outputBudget *budget.Budget) {
	r.generatedMemory.budget = outputBudget
}

func (m *generatedMemory) addCalls(clientID uint64, delta int) (callCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.callCountByClient[clientID] += delta; m.callCountByClient[clientID] == 0 {
		delete(m.callCountByClient, clientID)
	}
	return m.callCountByClient[clientID]
}

// runCall returns the result of handle, or refuses the call.
func (m *generatedMemory) runCall(clientID uint64, handle func(*budget.Reservation) error) error {
	memory := m.budget.NewReservation(clientID)
	defer memory.ReleaseBytes()
	defer m.addCalls(clientID, -1)
	if m.addCalls(clientID, 1) > maxUnreservedCallCount {
		if err := memory.SetBytes(generatedCallBytes); err != nil {
			return err
		}
	}
	return handle(memory)
}

func (g *generatedStream) reserveRequest(requestBytes int) error {
	// A handler of many requests keeps none, and may receive on another goroutine.
	if g.acceptsManyRequests || requestBytes <= maxUnreservedRequestBytes {
		return nil
	}
	return g.memory.SetBytes(generatedCallBytes + requestCopyCount*requestBytes)
}
