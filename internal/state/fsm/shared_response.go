package fsm

import "quorate/internal/wire"

// AuthorizeRange returns the error with which ReadRange would refuse the caller of options.
func (q *Query) AuthorizeRange(options *QueryOptions, request *wire.RangeRequest) error {
	return q.executor.beginRangeRead(options, request)
}

// DetachResponse keeps the last response valid for as long as the caller refers to it.
func (q *Query) DetachResponse() { q.executor.response = nil }
