package fsm

import (
	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

// BreakObserver is told of a Break that found its holder, and for whose result no local client waits.
// It must not block.
type BreakObserver func(userName string, revision int64, request *coordinationpb.BreakRequest)

// breakReporter passes each Break to the audit log. It is not part of the state.
type breakReporter struct {
	breakObserver BreakObserver
	// appliedBreak is nil unless the current command has broken a lock.
	appliedBreak *coordinationpb.BreakRequest
}

// ObserveBreaks is ObserveLargeDeletes for Break.
func (m *Machine) ObserveBreaks(observer BreakObserver) { m.breakObserver = observer }

func (m *Machine) reportBreak(c *command.Decoded, hasReceiver bool) {
	if !hasReceiver && m.breakObserver != nil {
		m.breakObserver(string(c.Name), m.store.GetRevision(), m.appliedBreak)
	}
	m.appliedBreak = nil
}
