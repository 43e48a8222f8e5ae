package kv

// IsGrantOrMark reports whether a waiter or a holder may be waiting for this version of a contender.
// It is also true for a holder's new value, but not for a lock that is granted at its creation.
func (k *KeyValue) IsGrantOrMark() bool { return k.ContenderState >= ContenderGranted && k.Version > 1 }

// RemoveContenderState clears the ContenderState of both versions.
func (e *Event) RemoveContenderState() {
	e.ContenderState = 0
	e.Previous.ContenderState = 0
}
