// Package layout defines the keys of a lock, for the Lock service and for package client.
//
// A contender for NAME is a key NAME/<lease ID> that was created with that lease. The contender with the
// lowest create revision holds the lock, unless its state is waiting or it has a wait marker.
// Other keys under NAME/, such as data and nested locks, do not count.
package layout

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// Name is the name of a lock or an election.
type Name string

// FormatKey returns the contender key that etcd's client library uses for leaseID.
func (n Name) FormatKey(leaseID int64) []byte { return fmt.Appendf(nil, "%s/%x", n, leaseID) }

// NewRangeRequest returns a read of the keys under NAME/.
func (n Name) NewRangeRequest() *etcdserverpb.RangeRequest {
	return &etcdserverpb.RangeRequest{Key: []byte(n + "/"), RangeEnd: append([]byte(n), '/'+1)}
}

// NewContenderRequest is NewRangeRequest for which a replica sends no other data under NAME/.
func (n Name) NewContenderRequest(selection wire.KeySelection) *etcdserverpb.RangeRequest {
	request := n.NewRangeRequest()
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, wire.KeySelectionField, protowire.VarintType), uint64(selection)))
	return request
}

// IsContender reports whether keyValue is in the lock's queue. For a key that has changed
// its lease, it is right only in the response of NewContenderRequest or wire.ListLeasedKeysMethod.
func (n Name) IsContender(keyValue *mvccpb.KeyValue) bool {
	stored := kv.KeyValue{Key: keyValue.Key, Lease: keyValue.Lease, ContenderStatus: wire.DecodeContenderStatus(keyValue.ProtoReflect().GetUnknown())}
	return stored.IsContender([]byte(n + "/"))
}

// GetState returns the state of a contender that apply grants, or 0. keyValue may be nil.
// It is right only in a watch event, and in the responses for which IsContender is.
func GetState(keyValue *mvccpb.KeyValue) kv.ContenderState {
	return kv.ContenderState(wire.FindEventState(keyValue.ProtoReflect().GetUnknown()))
}

// IsContenderAfter is IsContender for the key of a watch event. Only a creation adds a contender, and only a deletion removes one.
func (n Name) IsContenderAfter(event *mvccpb.KeyValue, wasContender bool) bool {
	if event.CreateRevision == event.ModRevision {
		return n.IsContender(event)
	}
	return wasContender && event.CreateRevision != 0
}

// IsGuard reports whether keyValue is the key NAME with which the holder of a queue excludes try-locks.
// A guard has the holder's lease, and its value is the holder's key.
func IsGuard(keyValue *mvccpb.KeyValue) bool {
	return bytes.Equal(keyValue.Value, Name(keyValue.Key).FormatKey(keyValue.Lease))
}

// WaitMarkerSuffix follows a contender's key in its wait marker, which has the contender's lease and its key as the value.
// A contender that also waits for the key NAME has a marker from its creation until it holds the lock.
// Nothing else distinguishes it from a contender of etcd's API, which holds the lock as soon as it is the oldest.
const WaitMarkerSuffix = "/waiting"

// CheckMarkerSuffix follows a holder's key in its check marker, which is like a wait marker but exists only after a deletion of the
// key NAME. No try-lock was granted between the holder's token and the marker's mod revision.
const CheckMarkerSuffix = "/checked"

// IsWaitMarker reports whether keyValue is the wait marker of the contender keyValue.Value.
func IsWaitMarker(keyValue *mvccpb.KeyValue) bool { return isMarker(keyValue, WaitMarkerSuffix) }

// IsCheckMarker reports whether keyValue is the check marker of the holder keyValue.Value.
func IsCheckMarker(keyValue *mvccpb.KeyValue) bool { return isMarker(keyValue, CheckMarkerSuffix) }

func isMarker(keyValue *mvccpb.KeyValue, suffix string) bool {
	key, hasSuffix := bytes.CutSuffix(keyValue.Key, []byte(suffix))
	return hasSuffix && bytes.Equal(key, keyValue.Value) && bytes.Equal(key, ParseName(key).FormatKey(keyValue.Lease))
}

// ParseName returns the name of the only lock for which key can be a contender.
func ParseName(key []byte) Name { return Name(key[:max(bytes.LastIndexByte(key, '/'), 0)]) }

// CompareContenders orders keys by creation. Keys of one transaction tie, so the key decides.
func CompareContenders(left, right *mvccpb.KeyValue) int {
	return cmp.Or(cmp.Compare(left.CreateRevision, right.CreateRevision), bytes.Compare(left.Key, right.Key))
}

// NewWaitMarkerRequest returns a read of the wait marker that contender had at revision. A marker is created with its contender.
func NewWaitMarkerRequest(contender *mvccpb.KeyValue, revision int64) *etcdserverpb.RangeRequest {
	return &etcdserverpb.RangeRequest{
		Key: slices.Concat(contender.Key, []byte(WaitMarkerSuffix)), Revision: revision, KeysOnly: true,
		MinCreateRevision: contender.CreateRevision, MaxCreateRevision: contender.CreateRevision,
	}
}

// IsCompacted reports whether err is etcd's compaction error.
func IsCompacted(err error) bool { return errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) }

// FindHolder returns the oldest contender, or nil if there is none or it still waits, and the header of the read.
func (n Name) FindHolder(ctx context.Context, client etcdserverpb.KVClient) (*mvccpb.KeyValue, *etcdserverpb.ResponseHeader, error) {
	for waitingToken := int64(0); ; {
		oldest, header, err := n.findOldest(ctx, client)
		isWaiting := GetState(oldest) == kv.ContenderWaiting
		if oldest == nil || isWaiting && oldest.CreateRevision == waitingToken {
			return nil, header, err
		}
		if isWaiting {
			// A read can fall between a release and the grant that the same entry makes.
			waitingToken = oldest.CreateRevision
			continue
		}
		switch markers, err := client.Range(ctx, NewWaitMarkerRequest(oldest, header.Revision)); {
		case IsCompacted(err):
		case err != nil || len(markers.Kvs) > 0:
			return nil, header, err
		default:
			return oldest, header, nil
		}
	}
}

// findOldest returns the oldest contender, or nil, and the header of the read.
func (n Name) findOldest(ctx context.Context, client etcdserverpb.KVClient) (*mvccpb.KeyValue, *etcdserverpb.ResponseHeader, error) {
	request := n.NewContenderRequest(wire.SelectContenders)
	request.SortTarget = etcdserverpb.RangeRequest_CREATE
	request.SortOrder = etcdserverpb.RangeRequest_ASCEND
	request.Limit = 1
	response, err := client.Range(ctx, request)
	if len(response.GetKvs()) == 0 {
		return nil, response.GetHeader(), err
	}
	return response.Kvs[0], response.Header, nil
}
