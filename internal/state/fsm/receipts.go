package fsm

import "quorate/internal/kv"

// isCreatorSecret reports whether the contender key is still as its creator wrote it at revision, and secret is that creator's.
func (m *Machine) isCreatorSecret(secret, key []byte, revision int64) bool {
	latest, _, _ := m.store.GetLatest(key)
	return latest.ModRevision == revision && latest.IsContender(kv.GetQueuePrefix(key)) && latest.CreatorID == kv.DeriveCreatorID(key, secret)
}

// VerifyReceipt is that of auth.State, but also accepts the secret of kv.DeriveCreatorID, which outlasts every
// signing key. A replaced signing key authorizes nothing, because it may have leaked. Any goroutine may call it.
func (m *Machine) VerifyReceipt(receipt, key []byte, revision int64) bool {
	return m.GetAuthState().VerifyReceipt(receipt, key, revision) || m.isCreatorSecret(receipt, key, revision)
}
