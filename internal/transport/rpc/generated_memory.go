package rpc

import (
	"sync"

	"quorate/internal/platform/budget"
)

const (
	// A connection's generated calls beyond maxUnreservedCallCount reserve generatedCallBytes each, for their goroutines.
	maxUnreservedCallCount = 64
	generatedCallBytes     = 16 << 10
	// A request above maxUnreservedRequestBytes is reserved requestCopyCount times: decoded, and as the calls that its handler makes.
	maxUnreservedRequestBytes = 4 << 10
	requestCopyCount          = 3
)

// generatedMemory charges the calls of generated handlers, which may block for any time, to their clients.
type generatedMemory struct {
	budget *budget.Budget

	mutex                 sync.Mutex
	callCountByConnection map[uint64]int
}

// SetOutputBudget replaces the router's own budget for the calls of generated handlers by that of the process.
func (r *Router) SetOutputBudget(outputBudget *budget.Budget) {
	r.generatedMemory.budget = outputBudget
}

func (m *generatedMemory) addCalls(connectionID uint64, delta int) (callCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.callCountByConnection[connectionID] += delta; m.callCountByConnection[connectionID] == 0 {
		delete(m.callCountByConnection, connectionID)
	}
	return m.callCountByConnection[connectionID]
}

// RunChargedCall is for other calls that have a goroutine. It counts them with those of generated handlers,
// and returns the result of handle or a *budget.LimitError. The reservation is empty for a connection's first calls.
func (r *Router) RunChargedCall(client budget.ClientPath, handle func(*budget.Reservation) error) error {
	return r.generatedMemory.runCall(client, handle)
}

// runCall returns the result of handle, or refuses the call.
func (m *generatedMemory) runCall(client budget.ClientPath, handle func(*budget.Reservation) error) error {
	memory := m.budget.NewReservation(client)
	defer memory.ReleaseBytes()
	defer m.addCalls(client[0], -1)
	if m.addCalls(client[0], 1) > maxUnreservedCallCount {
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
