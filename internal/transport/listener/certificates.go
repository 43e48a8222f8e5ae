package listener

import (
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
)

const certificateCheckInterval = 500 * time.Millisecond

// Revocations is an immutable set of revoked keys.
type Revocations interface {
	IsRevoked(fingerprint string) bool
}

// certificateMonitor holds what is needed to close the connections whose certificate has expired or was revoked.
type certificateMonitor struct {
	mutex sync.Mutex
	// The connections on pollers, which are many, were valid under checkedRevocations and remain so until earliestNotAfter.
	checkedRevocations Revocations
	earliestNotAfter   int64
	// sockets holds the other connections.
	sockets map[net.Conn]*auth.Certificate
}

// checkCertificate accepts nil.
func (s *Server) checkCertificate(certificate *auth.Certificate) error {
	if certificate == nil || s.options.GetRevocations == nil {
		return nil
	}
	return certificate.CheckValidity(s.options.GetRevocations().IsRevoked(certificate.Fingerprint), clock.GetUnixSeconds())
}

// trackCertificate must follow the connection's delivery to its server. socket is nil for a connection on a poller.
func (s *Server) trackCertificate(certificate *auth.Certificate, socket net.Conn) {
	m := &s.certificates
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case certificate == nil || s.options.GetRevocations == nil:
	case socket != nil:
		m.sockets[socket] = certificate
	case s.checkCertificate(certificate) != nil:
		m.earliestNotAfter = 0
	default:
		m.earliestNotAfter = min(m.earliestNotAfter, certificate.NotAfter)
	}
}

func (s *Server) monitorCertificates() {
	for clock.SleepUntilTick(s.shutdownCtx, certificateCheckInterval) {
		s.closeInvalidConnections()
	}
}

func (s *Server) closeInvalidConnections() {
	m := &s.certificates
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isInvalid := func(certificate *auth.Certificate) bool {
		err := s.checkCertificate(certificate)
		if err != nil {
			s.options.Logger.Warn("closing a client connection", "error", err)
		} else if certificate != nil {
			m.earliestNotAfter = min(m.earliestNotAfter, certificate.NotAfter)
		}
		return err != nil
	}
	for socket, certificate := range m.sockets {
		if isClosed(socket) || isInvalid(certificate) {
			_ = socket.Close()
			delete(m.sockets, socket)
		}
	}
	if revocations := s.options.GetRevocations(); revocations != m.checkedRevocations || clock.GetUnixSeconds() > m.earliestNotAfter {
		m.checkedRevocations, m.earliestNotAfter = revocations, math.MaxInt64
		s.rpcServer.CloseConnections(isInvalid)
		s.polledReads.closeConnections(isInvalid)
	}
}

func isClosed(socket net.Conn) bool {
	raw, err := socket.(syscall.Conn).SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
