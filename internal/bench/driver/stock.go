package driver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdcredentials "go.etcd.io/etcd/client/v3/credentials"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"quorate/client"
	"quorate/internal/transport/rpc"
)

// NewStockClient returns etcd's Go client. tlsConfig is nil for plaintext.
func NewStockClient(endpoints []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop(),
		DialOptions: append(options, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32))),
	})
}

// NewHostClient returns etcd's Go client with the identity of the host hostIndex, for its proxy or else for all endpoints.
func (r *Run) NewHostClient(hostIndex int) (*clientv3.Client, error) {
	dialer := r.getDialer(hostIndex)
	bundle := etcdcredentials.NewPerRPCCredentialBundle()
	bundle.UpdateAuthToken(dialer.credentials.Load().caller.Token)
	return NewStockClient(dialer.endpoints.getResponsiveAddresses(), dialer.tlsConfig, grpc.WithPerRPCCredentials(bundle.PerRPCCredentials()))
}

// BuildPackageConfig returns the endpoints and the identity of NewHostClient, for package client.
func (r *Run) BuildPackageConfig(hostIndex int) client.Config {
	dialer := r.getDialer(hostIndex)
	return client.Config{
		Endpoints: dialer.endpoints.getResponsiveAddresses(), TLS: dialer.tlsConfig,
		Username: dialer.user, Password: dialer.password,
	}
}

// stockTransport sends already encoded messages through the connection of etcd's
// Go client. The server sees that client's frames, pings and flow control.
type stockTransport struct {
	dialer *dialer
	client *clientv3.Client
}

func newStockTransport(dialer *dialer, address string) (transport, error) {
	client, err := NewStockClient([]string{address}, dialer.tlsConfig)
	if err != nil {
		return nil, err
	}
	return &stockTransport{dialer: dialer, client: client}, nil
}

// rawCodec passes *[]byte messages through.
type rawCodec struct{}

func (rawCodec) Name() string                        { return "proto" }
func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}

var rawCallOptions = []grpc.CallOption{grpc.ForceCodec(rawCodec{}), grpc.WaitForReady(true)}

func (t *stockTransport) sendCall(_ *rpc.FlushQueue, call *Call) {
	// grpc-go may still read the request after a failed call has returned.
	request := bytes.Clone(call.Request)
	go func() {
		var response []byte
		err := t.client.ActiveConnection().Invoke(t.dialer.attachToken(t.client.Ctx()), methodPaths[call.method], &request, &response, rawCallOptions...)
		deliverResponse(call, response, err)
	}()
}

func deliverResponse(handler rpc.ResponseHandler, response []byte, err error) {
	var flushQueue rpc.FlushQueue
	handler.HandleResponse(&flushQueue, response, err)
	flushQueue.Flush()
}

func (t *stockTransport) openStream(_ *rpc.FlushQueue, method Method, receiver rpc.Receiver) rpc.ClientStream {
	ctx, cancel := context.WithCancel(t.dialer.attachToken(t.client.Ctx()))
	stream := &stockStream{cancel: cancel, sendSignal: make(chan struct{}, 1)}
	go func() {
		defer cancel()
		var flushQueue rpc.FlushQueue
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		call, err := t.client.ActiveConnection().NewStream(ctx, description, methodPaths[method], rawCallOptions...)
		if err == nil {
			go stream.sendMessages(ctx, call)
		}
		for err == nil {
			var message []byte
			if err = call.RecvMsg(&message); err == nil {
				receiver.HandleMessage(&flushQueue, message)
				flushQueue.Flush()
			}
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		receiver.HandleClose(&flushQueue, err)
		flushQueue.Flush()
	}()
	return stream
}

func (t *stockTransport) getDone() <-chan struct{} { return nil }
func (t *stockTransport) closeConnection()         { _ = t.client.Close() }

// stockStream implements the part of rpc.ClientStream that Stream uses, except pausing.
type stockStream struct {
	rpc.ClientStream
	cancel     context.CancelFunc
	sendSignal chan struct{}
	mutex      sync.Mutex
	// queue is bounded by the workloads, which limit their unanswered messages per stream.
	queue [][]byte
}

func (s *stockStream) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	s.mutex.Lock()
	s.queue = append(s.queue, bytes.Join(parts, nil))
	s.mutex.Unlock()
	select {
	case s.sendSignal <- struct{}{}:
	default:
	}
}

func (s *stockStream) Cancel(*rpc.FlushQueue) { s.cancel() }

func (s *stockStream) sendMessages(ctx context.Context, call grpc.ClientStream) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.sendSignal:
		}
		s.mutex.Lock()
		messages := s.queue
		s.queue = nil
		s.mutex.Unlock()
		for _, message := range messages {
			if call.SendMsg(&message) != nil {
				return
			}
		}
	}
}
