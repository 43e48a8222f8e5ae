package fsm

import (
	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/lockcall"
)

// ReplaceAuthState sets the users and roles of a machine that is not yet part of a cluster.
func (m *Machine) ReplaceAuthState(state *auth.State) { m.authState.Store(state) }

// AttachImportedKeys attaches the keys of mvcc.Store.Import to their leases, which must exist.
func (m *Machine) AttachImportedKeys() {
	m.isImported = true
	m.store.Begin().Scan([]byte{0}, []byte{0}, func(imported kv.KeyValue) bool {
		if imported.Lease != 0 {
			m.attachKey(imported.Lease, imported.Key)
		}
		m.indexClientKey(imported.Key)
		return true
	})
}

// PrepareNewCluster turns restored or imported state into the initial state of a new cluster.
// The former cluster issued tokens for auth versions that the new one will reuse, so signingKey must be new.
func (m *Machine) PrepareNewCluster(revision int64, signingKey []byte) {
	movedContenders := m.findMovedContenders()
	m.RaiseVersion(NewestVersion)
	m.store.AdvanceRevision(revision)
	m.retainContenders(movedContenders)
	m.markLargeLeases()
	m.overloadEnd.Store(0)
	m.GetSessions().RemoveAll()
	m.lockCalls = lockcall.NewTable()
	m.ReplaceAuthState(m.GetAuthState().ReplaceSigningKey(signingKey))
}

// BuildBackupImage is BuildImage without compacted data, and without what would let the reader of a
// backup act in the running cluster: the key that signs tokens, the sessions and the lock calls.
// It lists clusterID, the running cluster, as an ancestor of any that is restored from it.
func (c *Capture) BuildBackupImage(unusedSigningKey []byte, clusterID uint64) kv.Image {
	c.sessions = nil
	c.sessionRuns = nil
	c.lockCalls = newBytesEncoder(nil)
	return c.BuildReplayableImage(unusedSigningKey, clusterID)
}

// BuildReplayableImage is BuildBackupImage with the sessions and the lock calls, on which later entries depend.
func (c *Capture) BuildReplayableImage(unusedSigningKey []byte, clusterID uint64) kv.Image {
	c.origin = c.origin.addAncestors(clusterID)
	c.authState = c.authState.ReplaceSigningKey(unusedSigningKey)
	return c.extendImage(c.store.BuildBackupImage())
}
