package fsm

import (
	"bytes"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
)

// formerReceiptLifetime is the log time for which receipts outlive their signing key. A new key
// fails the waiting Lock and Campaign calls, and a proxy needs their receipts to withdraw those without a secret.
const formerReceiptLifetime = 10 * time.Second

type formerSigner struct {
	state  *auth.State
	expiry time.Duration
	// revision is the last one for which state has signed a receipt.
	revision int64
	// maxVersion3Revision is the last revision before Version4, whose puts recorded no kv.CreatorID.
	maxVersion3Revision int64
}

// retainSigner precedes the change of the auth state to next.
func (m *Machine) retainSigner(next *auth.State) {
	if current := m.GetAuthState(); len(current.SigningKey) > 0 && !bytes.Equal(current.SigningKey, next.SigningKey) {
		former := &formerSigner{current, m.GetLogTime() + formerReceiptLifetime, m.store.GetRevision(), m.version4Revision}
		if m.GetVersion() < Version4 {
			former.maxVersion3Revision = former.revision
		}
		m.formerSigner.Store(former)
	}
}

// isCreatorSecret reports whether the contender key is still as its creator wrote it at revision, and secret is that creator's.
func (m *Machine) isCreatorSecret(secret, key []byte, revision int64) bool {
	latest, _, _ := m.store.GetLatest(key)
	return latest.ModRevision == revision && latest.IsContender(kv.GetQueuePrefix(key)) && latest.CreatorID == kv.DeriveCreatorID(key, secret)
}

// VerifyReceipt is that of auth.State, but also accepts a signing key that was replaced recently, and the secret
// of kv.DeriveCreatorID, which outlasts every signing key. Any goroutine may call it.
func (m *Machine) VerifyReceipt(receipt, key []byte, revision int64) bool {
	if m.GetAuthState().VerifyReceipt(receipt, key, revision) || m.isCreatorSecret(receipt, key, revision) {
		return true
	}
	former := m.formerSigner.Load()
	if former == nil || m.GetLogTime() >= former.expiry || revision > former.revision || !former.state.VerifyReceipt(receipt, key, revision) {
		return false
	}
	// The former key may have leaked, so it is accepted only for what it can have signed and no secret can delete. A receipt deletes no other version.
	latest, _, _ := m.store.GetLatest(key)
	return latest.ModRevision != revision || kv.IsContenderKey(kv.GetQueuePrefix(key), key, latest.Lease) &&
		(revision <= former.maxVersion3Revision || latest.CreatorID == kv.ReceiptOnlyCreatorID)
}
