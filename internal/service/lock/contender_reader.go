package lock

import (
	"context"
	"math"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
)

// contenderReader is a KVClient whose Range returns only the first maxCount contenders of name.
// Any amount of other data may be under NAME/, so it is dropped as the response arrives.
type contenderReader struct {
	etcdserverpb.KVClient
	conn     grpc.ClientConnInterface
	name     layout.Name
	maxCount int
	// reserveBytes receives the size of the contenders so far.
	reserveBytes func(totalBytes int) error
}

func (s *Service) newQueueReader(name layout.Name, memory *reservation) contenderReader {
	return contenderReader{s.kv, s.conn, name, math.MaxInt, memory.setBytes}
}

func (s *Service) newFirstContenderReader(name layout.Name) contenderReader {
	return contenderReader{s.kv, s.conn, name, 1, func(int) error { return nil }}
}

func (s *Service) findHolder(ctx context.Context, name layout.Name) (*mvccpb.KeyValue, *etcdserverpb.ResponseHeader, error) {
	return name.FindHolder(ctx, s.newFirstContenderReader(name))
}

func (r contenderReader) Range(ctx context.Context, request *etcdserverpb.RangeRequest, _ ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	filter := &contenderFilter{contenderReader: r}
	if err := r.conn.Invoke(ctx, etcdserverpb.KV_Range_FullMethodName, request, filter); err != nil {
		return nil, err
	}
	return &filter.response, nil
}

// contenderFilter implements grpcbridge.RawResponse.
type contenderFilter struct {
	contenderReader
	response  etcdserverpb.RangeResponse
	byteCount int
}

// ReceiveMessage accepts any sequence of whole fields.
func (f *contenderFilter) ReceiveMessage(fields []byte) error {
	contenders := f.response.Kvs
	f.response.Kvs = nil
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(fields, &f.response); err != nil {
		return err
	}
	for _, keyValue := range f.response.Kvs {
		if len(contenders) < f.maxCount && f.name.IsContender(keyValue) {
			contenders, f.byteCount = append(contenders, keyValue), f.byteCount+getContenderBytes(keyValue)
		}
	}
	f.response.Kvs = contenders
	return f.reserveBytes(f.byteCount)
}

func (f *contenderFilter) ReceiveParts(response rpc.PartialResponse) (err error) {
	var buffer []byte
	for remainingBytes := response.TotalBytes; remainingBytes > 0 && err == nil; {
		if err := response.WritePart(func(part []byte) { buffer, remainingBytes = append(buffer, part...), remainingBytes-len(part) }); err != nil {
			return err
		}
		wholeBytes := 0
		for fieldBytes := 0; fieldBytes >= 0; _, _, fieldBytes = protowire.ConsumeField(buffer[wholeBytes:]) {
			wholeBytes += fieldBytes
		}
		err = f.ReceiveMessage(buffer[:wholeBytes])
		buffer = append(buffer[:0], buffer[wholeBytes:]...)
	}
	return err
}
