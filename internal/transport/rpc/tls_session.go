package rpc

import (
	"crypto/tls"
	"net"
	"sync"

	"quorate/internal/platform/eventloop"
)

// tlsSession is the net.Conn below a tls.Conn. It forwards to the socket during the
// handshake. Once detached it exchanges ciphertext with memory, and never blocks.
type tlsSession struct {
	net.Conn
	tlsConn    *tls.Conn
	isDetached bool
	// offersHTTP1 is set on a server if the client's ALPN list has http/1.1.
	offersHTTP1 bool
	// input is the unread ciphertext. Only the poller uses it.
	input []byte
	// outputMutex is needed because tls.Conn.Read also writes: alerts and key updates.
	outputMutex sync.Mutex
	output      byteQueue
}

func (s *tlsSession) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, eventloop.ErrWouldBlock
	}
	byteCount := copy(buffer, s.input)
	s.input = s.input[byteCount:]
	return byteCount, nil
}

func (s *tlsSession) Write(ciphertext []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(ciphertext)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output.appendBytes(ciphertext)
	return len(ciphertext), nil
}

// encryptQueue replaces the content of queue by ciphertext, preceded by any records that reading produced.
func (s *tlsSession) encryptQueue(queue *byteQueue) error {
	const recordBytes, maxRecordOverheadBytes = 16 << 10, 96
	plaintext := queue.getBytes()
	s.outputMutex.Lock()
	s.output.reserveBytes(len(plaintext) + (len(plaintext)/recordBytes+1)*maxRecordOverheadBytes)
	s.outputMutex.Unlock()
	_, err := s.tlsConn.Write(plaintext)
	queue.clearBytes()
	s.outputMutex.Lock()
	*queue = s.output.takeBytes()
	s.outputMutex.Unlock()
	return err
}

// getOutputLength returns the size of the records that await the next encrypt.
func (s *tlsSession) getOutputLength() int {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return s.output.getLength()
}
