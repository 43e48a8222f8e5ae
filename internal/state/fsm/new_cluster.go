package fsm

import "quorate/internal/state/auth"

// ReplaceAuthState sets the users and roles of a machine that is not yet part of a cluster.
func (m *Machine) ReplaceAuthState(state *auth.State) { m.authState.Store(state) }

// PrepareNewCluster turns restored or imported state into the initial state of a new cluster.
// The former cluster issued tokens for auth versions that the new one will reuse, so signingKey must be new.
func (m *Machine) PrepareNewCluster(revision int64, signingKey []byte) {
	m.RaiseVersion(NewestVersion)
	m.store.AdvanceRevision(revision)
	m.GetSessions().RemoveAll()
	if state := m.GetAuthState(); state.IsEnabled {
		settings := state.Settings
		settings.SigningKey = signingKey
		m.ReplaceAuthState(auth.BuildState(settings, state.Users, state.Roles))
	}
}
