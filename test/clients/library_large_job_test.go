package clients

import (
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	largeValueBytes   = 100_000
	largeMessageDelay = 5 * time.Second
)

// narrowStream holds a read lock of its connection while it delays a large message.
type narrowStream struct {
	grpc.ServerStream
	connectionMutex *sync.RWMutex
}

func (s narrowStream) delayMessage(message any) error {
	if proto.Size(message.(proto.Message)) < largeValueBytes {
		return nil
	}
	s.connectionMutex.RLock()
	defer s.connectionMutex.RUnlock()
	select {
	case <-time.After(largeMessageDelay):
	case <-s.Context().Done():
	}
	return s.Context().Err()
}

func (s narrowStream) SendMsg(message any) error {
	if err := s.delayMessage(message); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func (s narrowStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.delayMessage(message)
}

// openNarrowClient returns a client with two endpoints, whose reads and probes wait behind their large messages.
func (f libraryFixture) openNarrowClient() *client.Client {
	var mutexesByAddress sync.Map
	handleCall := func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		caller, _ := peer.FromContext(stream.Context())
		stored, _ := mutexesByAddress.LoadOrStore(caller.LocalAddr.String(), &sync.RWMutex{})
		connectionMutex := stored.(*sync.RWMutex)
		if method == etcdserverpb.KV_Range_FullMethodName {
			connectionMutex.Lock()
			defer connectionMutex.Unlock()
		}
		return forwardCall(narrowStream{stream, connectionMutex})
	}
	endpoints := []string{startRelay(f.t, f.stock, handleCall), startRelay(f.t, f.stock, handleCall)}
	return openLibrary(f.t, client.Config{Endpoints: endpoints, TTL: 10 * time.Minute})
}

func TestLargeJobCrossesNarrowLink(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	item := client.Item{ID: "item", Value: strings.Repeat("v", largeValueBytes)}
	startClaim := func(name string, isWaiting bool) func() (*client.Job, error) {
		f := f
		f.name = name
		store := f.openNarrowClient()
		if !isWaiting {
			f.submitItems(item)
		}
		waitForJob := startCall(func() (*client.Job, error) { return store.Queue(name).Claim(f.ctx) })
		if isWaiting {
			cluster.WaitForKeyCount(t, f.stock, name+"/", 1)
			f.submitItems(item)
			// A late read starts a search for another link, as the renewal of a waiter does.
			go func() {
				for t.Context().Err() == nil {
					_, _ = store.Get(t.Context(), "key")
					time.Sleep(100 * time.Millisecond)
				}
			}()
		}
		return waitForJob
	}
	claims := map[string]func() (*client.Job, error){
		"response": startClaim("response", false), "event": startClaim("event", true),
	}
	f.submitItems(client.Item{ID: "small"})
	job := testutil.RequireResult(f.openNarrowClient().Queue(f.name).Claim(f.ctx))(t)
	waitForCompletion := startCall(func() (any, error) {
		return nil, job.Complete(f.ctx, clientv3.OpPut("result", item.Value))
	})
	queue := f.openNarrowClient().Queue(f.name)
	if _, err := queue.Submit(f.ctx, item); err != nil {
		t.Errorf("the submission returned %v", err)
	}
	if _, err := waitForCompletion(); err != nil {
		t.Errorf("the completion returned %v", err)
	}
	for name, waitForJob := range claims {
		if job, err := waitForJob(); err != nil || job.Value != item.Value || job.Attempt != 1 {
			t.Errorf("the claim by %s returned the error %v, expected the first attempt of the item", name, err)
		}
	}
}
