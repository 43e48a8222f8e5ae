package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
)

var errRenewalStreamEnded = status.Error(codes.Unavailable, "the stream of renewals has ended")

// renewal is the answer to one attempt to renew a lease.
type renewal struct {
	// sendTime is a readClock time.
	sendTime time.Duration
	response *coordinationpb.RenewResponse
	err      error
	// link is nil for the main connection.
	link *link
}

// renewalStream carries the renewals of all leases on one link. It outlives the expiry of the token that opened it,
// so a lease does not depend on a login, and a server rejects a lease without ending it.
type renewalStream struct {
	link *link
	// token is that of the call's metadata.
	token          []string
	isLoginSkipped bool
	cancel         context.CancelFunc
	// requestSignal has capacity 1, and wakes the sender.
	requestSignal chan struct{}

	mutex sync.Mutex
	// pending are the unanswered renewals in the order of their responses. The last unsentCount are not yet sent.
	pending     []pendingRenewal
	unsentCount int
	// err is not nil once the stream has ended.
	err error
}

type pendingRenewal struct {
	leaseID  int64
	sendTime time.Duration
	answers  chan<- renewal
}

// getRenewalStream returns the stream of l, which it replaces unless that is open with the token of an attempt's ctx.
func (c *connection) getRenewalStream(ctx context.Context, l *link) *renewalStream {
	callMetadata, _ := metadata.FromOutgoingContext(ctx)
	token := callMetadata.Get(rpctypes.TokenFieldNameGRPC)
	for {
		previous := l.renewals.Load()
		if previous != nil && slices.Equal(previous.token, token) && previous.isOpen() {
			return previous
		}
		s := &renewalStream{link: l, token: token, requestSignal: make(chan struct{}, 1)}
		s.isLoginSkipped = c.isLoginSkipped(ctx)
		var streamCtx context.Context
		streamCtx, s.cancel = context.WithCancel(metadata.NewOutgoingContext(l.ctx, callMetadata))
		if !l.renewals.CompareAndSwap(previous, s) {
			s.cancel()
			continue
		}
		if previous != nil {
			previous.cancel()
		}
		go func() { s.failRenewals(s.runCall(streamCtx)) }()
		return s
	}
}

func (s *renewalStream) isOpen() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err == nil
}

// startRenewal does not block. The returned channel receives one answer.
func (s *renewalStream) startRenewal(leaseID int64) <-chan renewal {
	answers := make(chan renewal, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		answers <- renewal{err: errRenewalStreamEnded, link: s.link}
		return answers
	}
	s.pending = append(s.pending, pendingRenewal{leaseID: leaseID, sendTime: readClock(), answers: answers})
	s.unsentCount++
	sendSignal(s.requestSignal)
	return answers
}

func (s *renewalStream) runCall(ctx context.Context) error {
	defer s.cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, coordinationpb.RejectLeasesMetadataKey, "true")
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	call, err := s.link.NewStream(ctx, description, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName)
	if err != nil {
		return err
	}
	go s.sendRequests(ctx, call)
	for {
		response := &coordinationpb.RenewResponse{}
		if err := call.RecvMsg(response); err != nil {
			return err
		}
		if err := s.deliverResponse(response); err != nil {
			return err
		}
	}
}

func (s *renewalStream) sendRequests(ctx context.Context, call grpc.ClientStream) {
	for {
		select {
		case <-s.requestSignal:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		unsent := s.pending[len(s.pending)-s.unsentCount:]
		s.unsentCount = 0
		s.mutex.Unlock()
		for _, request := range unsent {
			// RecvMsg reports the cause of a failed SendMsg.
			_ = call.SendMsg(&coordinationpb.RenewRequest{Lease: request.leaseID})
		}
	}
}

func (s *renewalStream) deliverResponse(response *coordinationpb.RenewResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRejected := response.TtlSeconds == coordinationpb.RejectedTTL
	if len(s.pending) == s.unsentCount || !isRejected && response.Lease != s.pending[0].leaseID {
		return status.Errorf(codes.Internal, "the response for lease %x answers no renewal", response.Lease)
	}
	request := s.pending[0]
	s.pending = s.pending[1:]
	answer := renewal{sendTime: request.sendTime, response: response, link: s.link}
	if isRejected {
		answer.err = rpctypes.ErrGRPCPermissionDenied
	}
	request.answers <- answer
	return nil
}

func (s *renewalStream) failRenewals(err error) {
	if errors.Is(err, io.EOF) || status.Code(err) == codes.Canceled {
		err = errRenewalStreamEnded
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
	for _, request := range s.pending {
		request.answers <- renewal{err: err, link: s.link}
	}
	s.pending = nil
	s.unsentCount = 0
}
