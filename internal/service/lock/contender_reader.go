package lock

import (
	"context"
	"encoding/binary"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// reservationStepBytes exempts an ordinary call, which is smaller than its goroutine, from the budget's mutex.
const reservationStepBytes = 8 << 10

func (s *Service) newReservation(ctx context.Context) *budget.Reservation {
	return s.outputBudget.NewReservation(rpc.GetClientPath(rpc.GetCallInfo(ctx)))
}

func reserveInSteps(memory *budget.Reservation, totalBytes int) error {
	return memory.SetBytes(totalBytes / reservationStepBytes * reservationStepBytes)
}

func getContenderBytes(keyValue *mvccpb.KeyValue) int {
	const overheadBytes = 256
	if keyValue == nil {
		return 0
	}
	return overheadBytes + 2*len(keyValue.Key) + len(keyValue.Value)
}

// contenderReader decodes the responses about one queue as their parts arrive. It reserves what it keeps,
// and drops the other keys, of which any amount may be under NAME/.
type contenderReader struct {
	name      layout.Name
	selection wire.KeySelection
	memory    *budget.Reservation
	// heldBytes is the size of the queue and of what was kept of the current response.
	heldBytes       int
	incompleteField []byte
}

// mergePart merges the fields that part completes into response, and then calls filterFields.
func (r *contenderReader) mergePart(part []byte, response proto.Message, filterFields func()) error {
	data, wholeBytes := append(r.incompleteField, part...), 0 //nolint:gocritic // incompleteField is replaced below.
	for fieldBytes := 0; fieldBytes >= 0; _, _, fieldBytes = protowire.ConsumeField(data[wholeBytes:]) {
		wholeBytes += fieldBytes
	}
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(data[:wholeBytes], response); err != nil {
		return err
	}
	if r.incompleteField = data; wholeBytes > 0 {
		r.incompleteField = append([]byte(nil), data[wholeBytes:]...)
	}
	filterFields()
	return reserveInSteps(r.memory, r.heldBytes+cap(r.incompleteField))
}

func (r *contenderReader) keepKey(keyValue *mvccpb.KeyValue) {
	if r.selection == wire.SelectContenderKeys {
		keyValue.Value = nil
	}
	r.heldBytes += getContenderBytes(keyValue)
}

func (r *contenderReader) readQueue(ctx context.Context, conn grpc.ClientConnInterface) (*queue, error) {
	r.heldBytes, r.incompleteField = 0, nil
	receiver := &rangeReceiver{reader: r}
	if err := conn.Invoke(ctx, etcdserverpb.KV_Range_FullMethodName, r.name.NewContenderRequest(r.selection), receiver); err != nil {
		return nil, err
	}
	return newQueue(r.name, &receiver.response), nil
}

// rangeReceiver implements grpcbridge.RawResponse.
type rangeReceiver struct {
	reader   *contenderReader
	response etcdserverpb.RangeResponse
}

// ReceiveMessage also accepts a part of the message.
func (r *rangeReceiver) ReceiveMessage(part []byte) error {
	previousCount := len(r.response.Kvs)
	return r.reader.mergePart(part, &r.response, func() {
		for _, keyValue := range r.response.Kvs[previousCount:] {
			r.reader.keepKey(keyValue)
		}
	})
}

func (r *rangeReceiver) ReceiveParts(response rpc.PartialResponse) (err error) {
	for remainingBytes := response.TotalBytes; remainingBytes > 0 && err == nil; {
		if err := response.WritePart(func(part []byte) {
			if remainingBytes -= len(part); err == nil {
				err = r.ReceiveMessage(part)
			}
		}); err != nil {
			return err
		}
	}
	return err
}

// receiveEvents returns the next response of a watch whose context comes from grpcbridge.WithResponseParts,
// with only the events that change current.
func (r *contenderReader) receiveEvents(stream grpc.ClientStream, current *queue) (*etcdserverpb.WatchResponse, error) {
	const messagePrefixBytes = 5
	response, keptKeys, keptCount := new(etcdserverpb.WatchResponse), map[string]bool{}, 0
	filterEvents := func() {
		for _, event := range response.Events[keptCount:] {
			key := string(event.Kv.Key)
			contenderKey, isMarker := strings.CutSuffix(key, layout.WaitMarkerSuffix)
			if isMarker {
				event.Kv.Value = nil
			}
			if r.name.IsContender(event.Kv) || (current.getContender(contenderKey) != nil || keptKeys[contenderKey]) && (!isMarker || current.isWaiting != nil) {
				r.keepKey(event.Kv)
				response.Events[keptCount], keptKeys[key] = event, true
				keptCount++
			}
		}
		clear(response.Events[keptCount:])
		response.Events = response.Events[:keptCount]
	}
	r.heldBytes = current.byteCount
	err := reserveInSteps(r.memory, r.heldBytes)
	for remainingBytes := -1; remainingBytes != 0 && err == nil; {
		var part []byte
		if err := stream.RecvMsg(&part); err != nil {
			return nil, err
		}
		if remainingBytes < 0 {
			remainingBytes, part = int(binary.BigEndian.Uint32(part[1:])), part[messagePrefixBytes:]
		}
		remainingBytes -= len(part)
		err = r.mergePart(part, response, filterEvents)
	}
	return response, err
}
