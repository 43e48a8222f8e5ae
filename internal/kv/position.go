package kv

// Position addresses the history between two events. It has the same meaning on every replica.
type Position struct {
	Revision int64
	// EventIndex is the number of events of Revision, of all keys, that precede the position.
	EventIndex int64
}
