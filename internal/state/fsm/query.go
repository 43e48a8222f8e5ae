package fsm

import (
	"cmp"
	"hash/crc32"
	"time"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// Query evaluates reads concurrently with apply. One goroutine at a time may use a Query,
// and a response is valid until its next call.
//
// Permissions are checked against an auth state at least as new as the data, so
// nothing that was written after a revocation is returned.
type Query struct {
	executor executor
	leases   leaseReading
	latest   mvcc.PointReader
}

// QueryOptions holds what a read needs besides its request.
type QueryOptions struct {
	// Header supplies the response header, except for its revision.
	Header   wire.Header
	Identity auth.Identity
	Budget   Budget
	// MinLogTime replaces a lower applied log time in the remaining TTL of a lease. It expires no lease.
	MinLogTime time.Duration
	// ValueReference, if set, lets ReadRange omit the large value of a single key from its response.
	ValueReference *ValueReference

	// user is that of Identity at authVersion, or nil.
	user        *auth.User
	authVersion uint64
	// OmitsHeader leaves the outermost header out of the response. Query.GetRevision then returns its revision.
	OmitsHeader bool
}

// SetCaller sets Identity, and saves the read a lookup of its user.
func (o *QueryOptions) SetCaller(caller auth.Resolution) {
	o.Identity, o.user, o.authVersion = caller.Identity, caller.User, caller.StateVersion
}

// PinRevision makes reads of single keys use the current revision until ReleaseResponse, which must follow
// without blocking. They then share no cache line that apply writes, except those of their own keys.
func (q *Query) PinRevision() { q.latest = q.executor.machine.store.OpenPointReader() }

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
func (e *executor) beginRead(options *QueryOptions) error {
	e.beginRequest(true, options.Budget)
	e.header, e.omitsHeader = options.Header, options.OmitsHeader
	user, err := e.resolveReader(options)
	if err != nil {
		e.access = auth.Access{}
		return err
	}
	e.access = user.Access
	return nil
}

// resolveReader must run after the read's revision was chosen.
func (e *executor) resolveReader(options *QueryOptions) (*auth.User, error) {
	state := e.machine.GetAuthState()
	if options.user != nil && options.authVersion == state.Version {
		return options.user, nil
	}
	return state.ResolveUser(options.Identity)
}

func (e *executor) beginRangeRead(options *QueryOptions, request *wire.RangeRequest) error {
	err := e.beginRead(options)
	if err == nil && (!e.access.CanRead(request.Key, request.End) || request.RequiresWritePermission && !e.access.CanWrite(request.Key, request.End)) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// openView returns a view that stays open until the read ends. A second pass receives the views of the first.
func (e *executor) openView(revision int64) (*mvcc.View, error) {
	if e.isSecondPass() {
		e.stream.viewIndex++
		return e.views[e.stream.viewIndex-1], nil
	}
	view, err := e.machine.store.OpenView(revision)
	if err != nil {
		return nil, convertStoreError(err)
	}
	view.MakeRevocable()
	view.SetMeter(e)
	e.views = append(e.views, view)
	return view, nil
}

func (e *executor) closeViews() {
	for _, view := range e.views {
		view.Close()
	}
	e.views = e.views[:0]
}

func (e *executor) finishRead(err error) ([]byte, error) {
	if e.stream == nil {
		e.closeViews()
	}
	if e.stopEvaluation(err); e.err != nil {
		return nil, e.err
	}
	return e.response, nil
}

// ReadRange returns an encoded RangeResponse.
func (q *Query) ReadRange(options *QueryOptions, request *wire.RangeRequest) ([]byte, error) {
	e := &q.executor
	// A streamed response is evaluated twice, which needs a view.
	if len(request.End) == 0 && request.Revision <= 0 && e.stream == nil {
		var keyValue kv.KeyValue
		revision := q.latest.GetRevision()
		if revision != 0 {
			q.latest.ReadKey(request.Key, mvcc.HashKey(request.Key), &keyValue)
		} else {
			keyValue, _, revision = e.machine.store.GetLatest(request.Key)
		}
		if err := e.beginRangeRead(options, request); err != nil {
			return nil, err
		}
		e.appendHeader(revision)
		e.valueReference = options.ValueReference
		e.appendSingleKey(request, &keyValue, keyValue.Version != 0)
		e.valueReference = nil
		return e.finishRead(nil)
	}
	view, revision, err := e.openRange(options, request)
	if err != nil {
		return e.finishRead(err)
	}
	e.appendHeader(revision)
	e.evaluateRange(view, request)
	return e.finishRead(nil)
}

// ReadKey is ReadRange for a request that has only a key, without the encoding and the Budget. It requires PinRevision.
// Its other arguments and versionID are those of mvcc.PointReader.ReadKey.
func (q *Query) ReadKey(options *QueryOptions, key []byte, keyHash mvcc.KeyHash, keyValue *kv.KeyValue) (versionID uint64, err error) {
	user, err := q.executor.resolveReader(options)
	if err != nil {
		return 0, err
	}
	if !user.CanRead(key, nil) {
		return 0, rpctypes.ErrGRPCPermissionDenied
	}
	return q.latest.ReadKey(key, keyHash, keyValue), nil
}

// GetPinnedRevision returns the revision of PinRevision.
func (q *Query) GetPinnedRevision() int64 { return q.latest.GetRevision() }

// openRange authorizes request and opens the view that it reads. It also returns the header's revision.
func (e *executor) openRange(options *QueryOptions, request *wire.RangeRequest) (*mvcc.View, int64, error) {
	view, openErr := e.openView(request.Revision)
	switch err := cmp.Or(e.beginRangeRead(options, request), openErr); {
	case err != nil:
		return nil, 0, err
	case e.isSecondPass():
		return view, e.revision, nil
	case request.Revision > 0:
		return view, e.machine.store.GetRevision(), nil
	}
	return view, view.GetRevision(), nil
}

// ReadTxn returns the encoded TxnResponse of a transaction without puts and deletes.
func (q *Query) ReadTxn(options *QueryOptions, request *wire.TxnRequest) ([]byte, error) {
	e := &q.executor
	view, openErr := e.openView(0)
	if err := cmp.Or(e.beginRead(options), openErr); err != nil {
		return e.finishRead(err)
	}
	e.heldBytes = request.ElementCount * int(unsafe.Sizeof(wire.Operation{}))
	return e.finishRead(e.runTxn(view, request))
}

// GetRevision returns the header revision of the last response.
func (q *Query) GetRevision() int64 { return q.executor.revision }

// GetUsedCost returns the cost of the last read, if its Budget had no Scheduler.
func (q *Query) GetUsedCost() Cost { return q.executor.budget.KeyCount - q.executor.remainingCost }

// HashKeys returns a CRC of the keys that exist at a revision, and that revision. Revision 0 is the current one.
func (q *Query) HashKeys(revision int64, budget Budget) (hash uint32, hashedRevision int64, err error) {
	e, table := &q.executor, crc32.MakeTable(crc32.Castagnoli)
	e.beginRequest(true, budget)
	view, err := e.openView(revision)
	if err != nil {
		return 0, 0, err
	}
	defer e.closeViews()
	e.scanKeys(view, []byte{0}, []byte{0}, func(e *executor, keyValue *kv.KeyValue) bool {
		e.response = wire.AppendKeyValue(e.response[:0], 1, keyValue)
		hash = crc32.Update(hash, table, e.response)
		e.remainingCost -= Cost(len(e.response) / comparedBytesPerCost)
		return true
	})
	return hash, view.GetRevision(), e.err
}

// ReleaseResponse lets the memory of a large response be collected. The response becomes invalid.
func (q *Query) ReleaseResponse() {
	q.latest.Close()
	q.executor.closeViews()
	q.executor.stream, q.leases = nil, leaseReading{}
	q.executor.beginRequest(false, Budget{})
}
