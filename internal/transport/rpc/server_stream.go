package rpc

import (
	"crypto/tls"
	"net"
	"slices"
	"time"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// Reply implements Call.
func (s *stream) Reply(flushQueue *FlushQueue, message []byte) {
	s.completeCall(flushQueue, nil, message)
}

// ReplyVectored implements Call.
func (s *stream) ReplyVectored(flushQueue *FlushQueue, parts [][]byte) {
	s.completeCall(flushQueue, nil, parts...)
}

// Fail implements Call.
func (s *stream) Fail(flushQueue *FlushQueue, err error) {
	s.completeCall(flushQueue, ConvertCallFailure(err))
}

// IsAbandoned implements Call.
func (s *stream) IsAbandoned() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.isRemoved
}

// NotifyAbandoned implements Call.
func (s *stream) NotifyAbandoned(canceler Canceler) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.canceler = canceler; s.isRemoved {
		canceler.Cancel()
	}
}

func (s *stream) completeCall(flushQueue *FlushQueue, err error, parts ...[]byte) {
	c := s.connection
	if c == nil || !s.isDispatched {
		panic("rpc: a unary call was completed twice")
	}
	isServerFull := c.server.isOutputFull()
	responseBytes := countPartBytes(parts)
	if isServerFull && responseBytes > maxDirectOutputBytes {
		parts, err = nil, outcome.ErrResponseDropped
	}
	staged := stageLargeMessage(parts...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.markCompletedLocked() {
		return
	}
	if s.shouldDropResponseLocked(responseBytes, isServerFull) {
		err = outcome.ErrResponseDropped
	}
	if err == nil && s.canWriteVectoredLocked(responseBytes) {
		s.writeVectoredResponseLocked(flushQueue, parts)
		return
	}
	if err == nil {
		s.appendMessageLocked(staged, parts...)
	}
	c.finishStreamLocked(flushQueue, s, err)
}

// markCompletedLocked returns false, and recycles s, if the call has ended without its response.
func (s *stream) markCompletedLocked() (isOpen bool) {
	if s.isCompleted {
		panic("rpc: a unary call was completed twice")
	}
	s.isCompleted = true
	s.releaseAdmissionLocked()
	if !s.isRemoved {
		return true
	}
	s.connection.abandonedCallCount--
	s.recycleStream()
	return false
}

// Finish implements ServerStream.
func (s *stream) Finish(flushQueue *FlushQueue, err error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.isSendClosed {
		s.isOutputReserved = false
		s.updatePendingLocked()
		c.finishStreamLocked(flushQueue, s, err)
	}
}

// GetMetadata implements CallInfo.
func (s *stream) GetMetadata(key string) string {
	for _, field := range s.metadata {
		if field.Name == key {
			return field.Value
		}
	}
	switch key {
	case AuthorityKey:
		return s.authority
	case UserAgentKey:
		return s.userAgent
	}
	return ""
}

// AcceptsCompression reports whether info is a gRPC call whose client has announced a decompressor.
func AcceptsCompression(info CallInfo) bool {
	s, isNative := info.(*stream)
	return isNative && s.acceptsCompression
}

// HasMetadata implements CallInfo.
func (s *stream) HasMetadata(key string) bool {
	return slices.ContainsFunc(s.metadata, func(field *http2.HeaderField) bool { return field.Name == key })
}

// VisitMetadata implements CallInfo.
func (s *stream) VisitMetadata(visit func(key, value string)) {
	for _, field := range s.metadata {
		visit(field.Name, field.Value)
	}
}

// GetTLSState implements CallInfo.
func (s *stream) GetTLSState() *tls.ConnectionState { return s.connection.tlsState }

// GetCertificate implements CallInfo.
func (s *stream) GetCertificate() *auth.Certificate { return s.connection.certificate }

// GetConnectionID implements CallInfo.
func (s *stream) GetConnectionID() uint64 { return s.connection.connectionID }

// GetRemoteHost implements CallInfo.
func (s *stream) GetRemoteHost() string { return s.connection.remoteHost }

func (s *stream) GetRemoteAddress() net.Addr { return s.connection.remoteAddress }

func (s *stream) GetRemainingTime() (time.Duration, bool) {
	if s.deadline == reactor.NoDeadline {
		return reactor.NoDeadline, false
	}
	return s.deadline - clock.ReadMonotonic(), true
}
