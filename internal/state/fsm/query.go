package fsm

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

// Query evaluates reads concurrently with apply. One goroutine at a time may use a Query,
// and a response is valid until its next call.
//
// Permissions are checked against an auth state at least as new as the data, so
// nothing that was written after a revocation is returned.
type Query struct {
	executor executor
}

// QueryOptions holds what a read needs besides its request.
type QueryOptions struct {
	// Header supplies the response header, except for its revision.
	Header   wire.Header
	Identity auth.Identity
	Budget   Budget
	// ValueReference, if set, lets ReadRange omit the large value of a single key from its response.
	ValueReference *ValueReference
	// OmitsHeader leaves the outermost header out of the response. Query.GetRevision then returns its revision.
	OmitsHeader bool
}

// minReferencedValueBytes is the size from which a copy costs more than a reference.
const minReferencedValueBytes = 16 << 10

// ValueReference is a value in the store's immutable memory that belongs at Offset of a response.
// Value is nil if the response is complete.
type ValueReference struct {
	Value  []byte
	Offset int
}

// NewQuery returns a Query on m. Any goroutine may call it.
func (m *Machine) NewQuery() *Query {
	query := new(Query)
	query.executor.bindMachine(m)
	return query
}

// beginRead must run after the read's revision was chosen.
func (e *executor) beginRead(options *QueryOptions) (err error) {
	e.beginRequest(true, options.Budget)
	e.header, e.omitsHeader = options.Header, options.OmitsHeader
	e.user, err = e.machine.GetAuthState().ResolveUser(options.Identity)
	return err
}

func (e *executor) beginRangeRead(options *QueryOptions, request *wire.RangeRequest) error {
	err := e.beginRead(options)
	if err == nil && !e.user.CanRead(request.Key, request.End) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

func (e *executor) finishRead(err error) ([]byte, error) {
	switch {
	case err != nil:
		return nil, err
	case e.isOverBudget:
		return nil, ErrOverBudget
	}
	return e.response, nil
}

// ReadRange returns an encoded RangeResponse.
func (q *Query) ReadRange(options *QueryOptions, request *wire.RangeRequest) ([]byte, error) {
	e := &q.executor
	if len(request.End) == 0 && request.Revision <= 0 {
		keyValue, isFound, revision := e.machine.store.GetLatest(request.Key)
		if err := e.beginRangeRead(options, request); err != nil {
			return nil, err
		}
		e.appendHeader(revision)
		e.valueReference = options.ValueReference
		e.appendSingleKey(request, &keyValue, isFound)
		e.valueReference = nil
		return e.finishRead(nil)
	}
	view, revision, err := e.openRange(options, request)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	e.appendHeader(revision)
	e.evaluateRange(view, request)
	return e.finishRead(nil)
}

// openRange authorizes request and opens the view that it reads. It also returns the header's revision.
func (e *executor) openRange(options *QueryOptions, request *wire.RangeRequest) (*mvcc.View, int64, error) {
	view, openErr := e.machine.store.OpenView(request.Revision)
	if err := e.beginRangeRead(options, request); err != nil {
		if openErr == nil {
			view.Close()
		}
		return nil, 0, err
	}
	switch {
	case openErr != nil:
		return nil, 0, convertStoreError(openErr)
	case request.Revision > 0:
		return view, e.machine.store.GetRevision(), nil
	}
	return view, view.GetRevision(), nil
}

// ReadTxn returns the encoded TxnResponse of a transaction without puts and deletes.
func (q *Query) ReadTxn(options *QueryOptions, request *wire.TxnRequest) ([]byte, error) {
	e := &q.executor
	view, err := e.machine.store.OpenView(0)
	if err != nil {
		return nil, convertStoreError(err)
	}
	defer view.Close()
	if err := e.beginRead(options); err != nil {
		return nil, err
	}
	return e.finishRead(e.runTxn(view, request))
}

// GetRevision returns the header revision of the last response.
func (q *Query) GetRevision() int64 { return q.executor.revision }

// ReleaseResponse lets the memory of a large response be collected. The response becomes invalid.
func (q *Query) ReleaseResponse() {
	q.executor.beginRequest(false, Budget{})
}
