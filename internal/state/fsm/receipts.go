package fsm

import (
	"bytes"
	"time"

	"quorate/internal/state/auth"
)

// formerReceiptLifetime is the log time for which receipts outlive their signing key. A new key
// fails the waiting Lock and Campaign calls, and a proxy needs their receipts to withdraw them.
const formerReceiptLifetime = 10 * time.Second

type formerSigner struct {
	state  *auth.State
	expiry time.Duration
}

// retainSigner precedes the change of the auth state to next.
func (m *Machine) retainSigner(next *auth.State) {
	if current := m.GetAuthState(); len(current.SigningKey) > 0 && !bytes.Equal(current.SigningKey, next.SigningKey) {
		m.formerSigner.Store(&formerSigner{current, m.GetLogTime() + formerReceiptLifetime})
	}
}

// VerifyReceipt is that of auth.State, but also accepts a signing key that was replaced recently. Any goroutine may call it.
func (m *Machine) VerifyReceipt(receipt, key []byte, revision int64) bool {
	if m.GetAuthState().VerifyReceipt(receipt, key, revision) {
		return true
	}
	former := m.formerSigner.Load()
	return former != nil && m.GetLogTime() < former.expiry && former.state.VerifyReceipt(receipt, key, revision)
}
