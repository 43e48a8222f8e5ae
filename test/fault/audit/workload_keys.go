package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

const (
	registerCount = 3
	// registerLifetime is how often the workload moves to new registers. It bounds Porcupine's memory.
	registerLifetime = 30 * time.Second
	// queuedReadTimeout outlasts a replica's pause.
	queuedReadTimeout = 30 * time.Second
)

func (r *Recorder) startKeyWorkers(ctx context.Context) {
	for _, target := range append([]endpoint{r.balanced}, r.endpoints...) {
		r.workers.Go(func() { r.runKeyClient(ctx, target) })
	}
	for _, target := range r.endpoints {
		r.workers.Go(func() { r.runOpenLoopReader(ctx, target) })
	}
}

func (r *Recorder) chooseRegister() string {
	return fmt.Sprintf("%sregister/%d/%d", r.prefix, r.ReadClock()/registerLifetime, rand.IntN(registerCount))
}

// runKeyClient sends one request at a time through the stock client, with its automatic retries.
func (r *Recorder) runKeyClient(ctx context.Context, target endpoint) {
	kinds := []OperationKind{Get, Get, Get, Put, Put, CompareAndSwap, CompareAndSwap, Delete, Append}
	for r.pauseClient(ctx) {
		operation := Operation{Kind: kinds[rand.IntN(len(kinds))], Endpoint: target.name, Key: r.chooseRegister()}
		if operation.Kind != Get && operation.Kind != Delete {
			operation.Value = strconv.FormatUint(rand.Uint64(), 36)
		}
		switch operation.Kind {
		case Append:
			operation.Key = r.prefix + "ledger/" + operation.Value + "/"
		case CompareAndSwap:
			read := r.executeOperation(target, Operation{Kind: Get, Endpoint: target.name, Key: operation.Key})
			operation.ExpectedRevision = read.Observed.Revision
		}
		r.executeOperation(target, operation)
	}
}

func (r *Recorder) executeOperation(target endpoint, operation Operation) Operation {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(r.config.OperationTimeout, RequestTimeout))
	defer cancel()
	operation.Start, operation.IsStockCall = r.ReadClock(), true
	response, err := target.Do(ctx, buildRequest(&operation))
	if err == nil {
		decodeResponse(&operation, response)
	}
	r.recordOperation(operation, err)
	return operation
}

func buildRequest(operation *Operation) clientv3.Op {
	key, value := operation.Key, operation.Value
	switch operation.Kind {
	case Put:
		return clientv3.OpPut(key, value, clientv3.WithPrevKV())
	case Delete:
		return clientv3.OpDelete(key, clientv3.WithPrevKV())
	case CompareAndSwap:
		condition := clientv3.Compare(clientv3.ModRevision(key), "=", operation.ExpectedRevision)
		return clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{clientv3.OpGet(key), clientv3.OpPut(key, value)}, []clientv3.Op{clientv3.OpGet(key)})
	case Append:
		return clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(key+"a", value), clientv3.OpPut(key+"b", value)}, nil)
	default:
		return clientv3.OpGet(key)
	}
}

func decodeResponse(operation *Operation, response clientv3.OpResponse) {
	switch operation.Kind {
	case Put:
		put := response.Put()
		operation.Revision, operation.HasChanged, operation.Observed = put.Header.Revision, true, convertKeyValues(put.PrevKv)
	case Delete:
		deletion := response.Del()
		operation.Revision, operation.HasChanged, operation.Observed = deletion.Header.Revision, deletion.Deleted > 0, convertKeyValues(deletion.PrevKvs...)
	case CompareAndSwap, Append:
		transaction := response.Txn()
		operation.Revision, operation.HasChanged = transaction.Header.Revision, transaction.Succeeded
		operation.Observed = convertKeyValues(transaction.Responses[0].GetResponseRange().GetKvs()...)
	default:
		operation.Revision, operation.Observed = response.Get().Header.Revision, convertKeyValues(response.Get().Kvs...)
	}
}

// convertKeyValues returns the state of a key from a response that lists it or nothing.
func convertKeyValues(keyValues ...*mvccpb.KeyValue) KeyState {
	if len(keyValues) == 0 {
		return KeyState{}
	}
	return KeyState{Value: string(keyValues[0].GetValue()), Revision: keyValues[0].GetModRevision()}
}

// runOpenLoopReader does not wait for responses, so a paused replica finds reads
// in its socket that were sent after its successor had acknowledged writes.
func (r *Recorder) runOpenLoopReader(ctx context.Context, target endpoint) {
	for sleepFor(ctx, 3*r.config.RequestInterval) {
		r.workers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, queuedReadTimeout)
			defer cancel()
			operation := Operation{Kind: Get, Endpoint: target.name, Key: r.chooseRegister(), Start: r.ReadClock()}
			err := sendRawRead(ctx, target.ActiveConnection(), &operation)
			r.recordOperation(operation, err)
		})
	}
}

// sendRawRead completes operation with one of the requests that take the read barrier, chosen at random.
func sendRawRead(ctx context.Context, connection *grpc.ClientConn, operation *Operation) error {
	client, request := etcdserverpb.NewKVClient(connection), &etcdserverpb.RangeRequest{Key: []byte(operation.Key)}
	switch rand.IntN(8) {
	case 0:
		response, err := etcdserverpb.NewLeaseClient(connection).LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: 1})
		operation.Kind, operation.Key, operation.Revision = ReadRevision, "", response.GetHeader().GetRevision()
		return err
	case 1:
		stream, err := etcdserverpb.NewWatchClient(connection).Watch(ctx)
		if err != nil {
			return err
		}
		// Recv reports the stream's error if Send fails.
		_ = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{Key: request.Key}}})
		response, err := stream.Recv()
		operation.Kind, operation.Key, operation.Revision = ReadRevision, "", response.GetHeader().GetRevision()
		return err
	case 2:
		response, err := client.Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}}})
		if err == nil {
			operation.Revision, operation.Observed = response.Header.Revision, convertKeyValues(response.Responses[0].GetResponseRange().Kvs...)
		}
		return err
	case 3:
		request.RangeEnd = []byte(operation.Key + "\x00")
	}
	response, err := client.Range(ctx, request)
	operation.Revision, operation.Observed = response.GetHeader().GetRevision(), convertKeyValues(response.GetKvs()...)
	return err
}
