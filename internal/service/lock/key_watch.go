package lock

import (
	"math"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
)

// keyWatch is a waiter's stream to the Watch handler of this process. It has the credentials of the waiter's client,
// so the end of that client's access ends it.
type keyWatch struct {
	*rpc.CallDescription
	waiter *waiter
	// message holds the parts of an incomplete response.
	message []byte

	// mutex serializes the calls of receiver.
	mutex    sync.Mutex
	receiver rpc.Receiver
	isClosed bool
}

// openStream requests the changes of the waiter's key from startRevision.
func (k *keyWatch) openStream(flushQueue *rpc.FlushQueue, startRevision int64) {
	request, _ := proto.Marshal(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: k.waiter.key, StartRevision: startRevision},
	}})
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isClosed {
		k.receiver = k.waiter.service.getRoutes().watchKey(flushQueue, k)
		k.receiver.HandleMessage(flushQueue, request)
	}
}

// closeStream may precede openStream, if the waiter's executor runs tasks concurrently.
func (k *keyWatch) closeStream(flushQueue *rpc.FlushQueue) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isClosed = true
	if k.receiver != nil {
		k.receiver.HandleClose(flushQueue, nil)
	}
}

// GetMetadata exempts the stream from the pacing of rounds.
func (k *keyWatch) GetMetadata(key string) string {
	if key == watch.LowLatencyMetadataKey {
		return "true"
	}
	return k.CallDescription.GetMetadata(key)
}

// HasMetadata hides the key with which a proxy that is being replaced would end this stream.
func (k *keyWatch) HasMetadata(key string) bool {
	return key != rpctypes.MetadataClientAPIVersionKey && k.CallDescription.HasMetadata(key)
}

func (k *keyWatch) Send(flushQueue *rpc.FlushQueue, parts ...[]byte) {
	k.SendPart(flushQueue, 0, parts...)
}

func (k *keyWatch) SendPart(flushQueue *rpc.FlushQueue, followingBytes int, parts ...[]byte) {
	for _, part := range parts {
		k.message = append(k.message, part...)
	}
	if followingBytes == 0 {
		var response etcdserverpb.WatchResponse
		err := proto.Unmarshal(k.message, &response)
		k.message = nil
		k.waiter.handleWatchResponse(flushQueue, k, &response, err)
	}
}

func (k *keyWatch) Finish(flushQueue *rpc.FlushQueue, err error) {
	k.waiter.handleWatchResponse(flushQueue, k, nil, rpc.ConvertToStatus(err).Err())
}

func (*keyWatch) IsWritable() bool { return true }

func (*keyWatch) GetWritableBytes() int { return math.MaxInt32 }

func (*keyWatch) IsAbandoned() bool { return false }

func (*keyWatch) SetReceivePaused(*rpc.FlushQueue, bool) {}
