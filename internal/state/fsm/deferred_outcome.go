package fsm

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// appendDescription appends what any replica needs to build the same response from its history:
//
//	isTxn | length, partial response | for each scan: operation number | kind | the view's position (2 numbers) | length, RangeRequest
//
// Numbers are varints. It stops, with an incomplete result, once buffer exceeds maxBytes.
func (d *DeferredResponse) appendDescription(buffer []byte, maxBytes int) []byte {
	buffer = protowire.AppendBytes(binary.AppendUvarint(buffer, protowire.EncodeBool(d.isTxn)), d.partialResponse)
	if request := d.describeMessage(); request != nil {
		scan := deferredScan{kind: operationHolder, request: *request}
		return scan.appendDescription(buffer, mvcc.ViewPosition{Revision: d.messageRevision})
	}
	for index := 0; index < len(d.scans) && len(buffer) <= maxBytes; index++ {
		buffer = d.scans[index].appendDescription(buffer, d.scans[index].view.GetPosition())
	}
	return buffer
}

func (s *deferredScan) appendDescription(buffer []byte, position mvcc.ViewPosition) []byte {
	for _, number := range [...]uint64{uint64(s.operationNumber), uint64(s.kind), uint64(position.Revision), position.EventCount} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return protowire.AppendBytes(buffer, s.request.Append(make([]byte, 0, 256)))
}

// reopenDeferredResponse is the inverse of appendDescription. It returns nil if description is malformed, or if store has compacted a revision of it.
func reopenDeferredResponse(store *mvcc.Store, description []byte) *DeferredResponse {
	scanner := wire.Scanner{Remaining: bytes.Clone(description)}
	d := &DeferredResponse{isTxn: scanner.ReadVarint() != 0, partialResponse: bytes.Clone(scanner.ReadBytes())}
	var err error
	for len(scanner.Remaining) > 0 && err == nil {
		scan := deferredScan{operationNumber: int(scanner.ReadVarint()), kind: wire.OperationKind(scanner.ReadVarint())}
		position := mvcc.ViewPosition{Revision: int64(scanner.ReadVarint()), EventCount: scanner.ReadVarint()}
		if scan.kind == operationJob && position.Revision < store.GetCompactRevision() {
			// The worker's key may be unchanged.
			position = mvcc.ViewPosition{}
		}
		if scan.view, err = store.OpenViewAt(position); err == nil {
			scan.view.MakeRevocable()
			err = scan.request.Decode(scanner.ReadBytes())
			d.scans = append(d.scans, scan)
		}
	}
	if err != nil || scanner.IsMalformed {
		d.Close()
		return nil
	}
	return d
}
