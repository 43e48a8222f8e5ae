package session

import "time"

// Register applies the registrations in the log of release 0.2.
// It ends the previous session of name and returns the ID of a new one, or 0 at a limit.
// Repeating a registration returns the same session.
func (t *Table) Register(name Name, secret uint64, userName string, logTime time.Duration) (id uint64) {
	if g := t.groups[name]; g != nil {
		for _, previous := range g.sessions {
			if previous.secret == secret {
				return previous.id
			}
			t.removeSession(previous)
		}
	}
	return t.createSession(name, secret, userName, logTime)
}
