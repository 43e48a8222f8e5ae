package fsm

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// The limits of a page of ListContenders.
const (
	maxPageContenders = 1000
	maxPageBytes      = 1 << 20
)

var (
	errNoSelection = status.Error(codes.InvalidArgument, "quorate: ListContenders needs a name, a lease or both")
	errBadLimit    = status.Error(codes.InvalidArgument, "quorate: the limit of ListContenders is negative")
	errBadPage     = status.Error(codes.InvalidArgument, "quorate: page_token is not from a listing of the same name")
)

// describeTryLock describes record, which is the key NAME.
func describeTryLock(record *kv.KeyValue) *coordinationpb.Contender {
	return &coordinationpb.Contender{
		Name:        record.Key,
		Key:         record.Key,
		Lease:       record.Lease,
		Token:       record.CreateRevision,
		ModRevision: record.ModRevision,
		Value:       record.Value,
		State:       coordinationpb.ContenderState_CONTENDER_STATE_GRANTED,
		Form:        coord.FormTryLock,
	}
}

// describeContender describes contender, whose current version is record.
func describeContender(
	contender *coord.Contender, record *kv.KeyValue, state kv.ContenderState,
) *coordinationpb.Contender {
	description := describeTryLock(record)
	description.Name = contender.GetName()
	description.State = coordinationpb.ContenderState(state)
	description.Form = contender.Form
	description.Share = describeShare(contender.Share)
	if contender.Group != nil {
		description.GroupSize = int32(contender.GetGroupSize())
	}
	return description
}

// describeCurrent is describeContender for apply, and a contender that apply grants.
func (m *Machine) describeCurrent(contender *coord.Contender) *coordinationpb.Contender {
	record := m.store.GetUncommitted(contender.Key)
	return describeContender(contender, &record, contender.State)
}

// pageCursor is the end of a page. Its encoding is
//
//	isTryLockListed (varint) | token (varint) | key
type pageCursor struct {
	after           coord.Position
	isTryLockListed bool
}

func (c *pageCursor) encodeToken() []byte {
	token := binary.AppendUvarint(nil, protowire.EncodeBool(c.isTryLockListed))
	return append(binary.AppendUvarint(token, uint64(c.after.Token)), c.after.Key...)
}

func decodePageCursor(request *coordinationpb.ListContendersRequest) (cursor pageCursor, err error) {
	if len(request.PageToken) == 0 {
		return cursor, nil
	}
	scanner := wire.Scanner{Remaining: request.PageToken}
	cursor.isTryLockListed = scanner.ReadVarint() != 0
	cursor.after.Token = int64(scanner.ReadVarint())
	if len(scanner.Remaining) > 0 {
		cursor.after.Key = scanner.Remaining
	}
	if scanner.IsMalformed || (cursor.after.Key != nil && !bytes.HasPrefix(cursor.after.Key, request.Name)) {
		return cursor, errBadPage
	}
	return cursor, nil
}

// contenderPage collects one page. Its contenders refer to the store's immutable memory.
type contenderPage struct {
	request   *coordinationpb.ListContendersRequest
	response  coordinationpb.ListContendersResponse
	cursor    pageCursor
	revision  int64
	byteCount int
}

// addContender appends contender, or ends the page if it is full.
func (p *contenderPage) addContender(contender *coordinationpb.Contender) (isAdded bool) {
	limit := min(cmp.Or(p.request.Limit, maxPageContenders), maxPageContenders)
	if int64(len(p.response.Contenders)) == limit || p.byteCount >= maxPageBytes {
		p.response.NextPageToken = p.cursor.encodeToken()
		return false
	}
	if p.request.OmitValues {
		contender.Value = nil
	}
	p.byteCount += len(contender.Name) + len(contender.Key) + len(contender.Value)
	p.response.Contenders = append(p.response.Contenders, contender)
	if contender.Form == coord.FormTryLock {
		p.cursor.isTryLockListed = true
	} else {
		p.cursor.after = coord.Position{Token: contender.Token, Key: contender.Key}
	}
	return true
}

// ReadContenders returns an encoded ListContendersResponse.
// It may wait for the command that is being applied.
func (q *Query) ReadContenders(options *QueryOptions, request *coordinationpb.ListContendersRequest) ([]byte, error) {
	e := &q.executor
	if !e.isSecondPass() {
		page, err := q.collectContenders(options, request)
		if err != nil {
			return e.finishRead(err)
		}
		if len(request.Name) == 0 && !q.checkLeaseContenders(options, request.Lease) {
			return e.finishRead(nil)
		}
		q.leases = leaseReading{contenders: page}
	}
	page := q.leases.contenders
	if err := e.beginRead(options); err != nil {
		return e.finishRead(err)
	}
	for _, contender := range page.response.Contenders {
		if !e.access.CanRead(contender.Key, nil) {
			return e.finishRead(rpctypes.ErrGRPCPermissionDenied)
		}
	}
	e.appendHeader(page.revision)
	if e.reserveResponse(proto.Size(&page.response)) {
		e.appendMessageFields(&page.response)
	}
	e.chargeCost(Cost(len(page.response.Contenders)))
	return e.finishRead(nil)
}

// checkLeaseContenders stops the evaluation unless the caller may read all contenders of leaseID. A check of one page
// alone would tell the caller on which side of its page token an unreadable key lies.
func (q *Query) checkLeaseContenders(options *QueryOptions, leaseID int64) (canContinue bool) {
	e := &q.executor
	if e.access.CanRead([]byte{0}, []byte{0}) {
		return true
	}
	var keyIDs []mvcc.KeyID
	view, err := q.beginLeaseRead(options, func(table *lease.Table) {
		if target := table.Peek(leaseID); target != nil {
			keyIDs = table.AppendKeys(nil, target)
		}
	})
	if err != nil {
		e.stopEvaluation(err)
		return false
	}
	for _, id := range keyIDs {
		record, isFound := view.GetByID(id)
		if !e.checkSource(view) || !e.chargeCost(1) {
			return false
		}
		if isFound && coord.IsContender(&record) && !e.access.CanRead(record.Key, nil) {
			e.stopEvaluation(rpctypes.ErrGRPCPermissionDenied)
			return false
		}
	}
	return true
}

func (q *Query) collectContenders(
	options *QueryOptions, request *coordinationpb.ListContendersRequest,
) (*contenderPage, error) {
	e := &q.executor
	switch {
	case e.machine.GetVersion() < VersionCoordination:
		return nil, ErrUpgradeNotFinalized
	case len(request.Name) == 0 && request.Lease == 0:
		return nil, errNoSelection
	case request.Limit < 0:
		return nil, errBadLimit
	}
	cursor, err := decodePageCursor(request)
	if err := cmp.Or(err, e.beginRead(options)); err != nil {
		return nil, err
	}
	if len(request.Name) > 0 && !e.access.CanRead(coord.GetQueueRange(request.Name)) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	// A caller that may read only NAME/ does not learn of a try-lock.
	cursor.isTryLockListed = cursor.isTryLockListed || len(request.Name) == 0 || !e.access.CanRead(request.Name, nil)
	page := &contenderPage{request: request, cursor: cursor}
	e.machine.readLeaseTable(func() { e.machine.fillPage(page) })
	return page, nil
}

// fillPage runs on a reader's goroutine, with leaseMutex. It modifies neither the store nor the table's content.
func (m *Machine) fillPage(page *contenderPage) {
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	page.revision = view.GetRevision()
	reader := lockReader{m.locks, m.store, view, map[string]*coord.Contender{}}
	tryLock := reader.findTryLock(page)
	for contender := range reader.selectContenders(page) {
		record, _ := view.Get(contender.Key)
		if record.CreateRevision != contender.Token {
			continue
		}
		state := reader.getEffectiveState(contender)
		if tryLock != nil && state == kv.ContenderWaiting {
			if !page.addContender(tryLock) {
				return
			}
			tryLock = nil
		}
		if !page.addContender(describeContender(contender, &record, state)) {
			return
		}
	}
	if tryLock != nil {
		page.addContender(tryLock)
	}
}

// lockReader reads the table and a view of the same state. Unlike apply, it leaves hidden contenders in the table.
type lockReader struct {
	locks *coord.Table
	store *mvcc.Store
	view  keySource
	// firstContenders caches findFirstContender, which may have to skip many.
	firstContenders map[string]*coord.Contender
}

// scanQueue is coord.Table.ScanQueue, but skips the contenders that precede a pending deletion of the whole queue.
func (r lockReader) scanQueue(name []byte, after coord.Position) iter.Seq[*coord.Contender] {
	if revision := r.store.FindCoveringDeletion(coord.GetQueueRange(name)); revision > after.Token {
		after = coord.Position{Token: revision}
	}
	return r.locks.ScanQueue(name, after)
}

func (r lockReader) findFirstContender(name []byte) *coord.Contender {
	if first := r.firstContenders[string(name)]; first != nil {
		return first
	}
	for contender := range r.scanQueue(name, coord.Position{}) {
		if record, _ := r.view.Get(contender.Key); record.CreateRevision == contender.Token {
			r.firstContenders[string(name)] = contender
			return contender
		}
	}
	return nil
}

func (r lockReader) getEffectiveState(contender *coord.Contender) kv.ContenderState {
	if contender.Form != coord.FormClientKey {
		return contender.State
	}
	return getClientKeyState(contender, r.findFirstContender(contender.GetName()), r.view)
}

func (r lockReader) findTryLock(page *contenderPage) *coordinationpb.Contender {
	name := page.request.Name
	if page.cursor.isTryLockListed {
		return nil
	}
	record, _ := r.view.Get(name)
	if !isTryLock(&record, r.findFirstContender(name)) || cmp.Or(page.request.Lease, record.Lease) != record.Lease {
		return nil
	}
	return describeTryLock(&record)
}

// selectContenders yields the contenders after the page's cursor that match its request, and perhaps hidden ones.
func (r lockReader) selectContenders(page *contenderPage) iter.Seq[*coord.Contender] {
	request := page.request
	switch {
	case request.Lease == 0:
		return r.scanQueue(request.Name, page.cursor.after)
	case len(request.Name) == 0:
		return r.locks.ScanLease(request.Lease, page.cursor.after)
	}
	selected := slices.Collect(r.locks.ScanMoved(request.Name, request.Lease, page.cursor.after))
	record, _ := r.view.Get(coord.FormatKey(request.Name, request.Lease))
	if record.Lease == request.Lease && coord.IsContender(&record) {
		if own := r.locks.Find(&record); own.GetPosition().Compare(page.cursor.after) > 0 {
			selected = append(selected, own)
		}
	}
	slices.SortFunc(selected, coord.CompareContenders)
	return slices.Values(selected)
}
