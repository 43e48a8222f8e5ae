package reactor

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// maxHeldBytes bounds the ciphertext that crypto/tls holds between reads: an incomplete record, or what followed the handshake.
	maxHeldBytes = 32 << 10
	// maxUnsentReplyBytes bounds the replies to TLS key updates, which are sent with the next output.
	maxUnsentReplyBytes = 1 << 20
)

// tlsSession is the net.Conn below a tls.Conn. It forwards to the socket during the
// handshake. Once detached it exchanges ciphertext with memory, and never blocks.
type tlsSession struct {
	net.Conn
	tlsConn    *tls.Conn
	isDetached bool
	// input is the unread ciphertext. Only the reader uses it.
	input []byte
	// hasPartialRecord means that the last ciphertext completed no record. Only the reader uses it.
	hasPartialRecord bool
	// outputMutex is needed because tls.Conn.Read also writes: alerts and key updates.
	outputMutex       sync.Mutex
	output            ByteQueue
	isEncrypting      bool
	hasTooManyReplies atomic.Bool
}

func (s *tlsSession) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, ErrWouldBlock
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
	s.output.AppendBytes(ciphertext)
	if !s.isEncrypting && s.output.GetLength() > maxUnsentReplyBytes {
		s.hasTooManyReplies.Store(true)
	}
	return len(ciphertext), nil
}

// encryptQueue replaces the content of queue by the ciphertext of that content and of buffers, preceded by earlierCiphertext and by any records
// that reading produced. It copies only the buffers that would not fill a record.
func (s *tlsSession) encryptQueue(earlierCiphertext ByteQueue, queue *ByteQueue, buffers ...[]byte) (err error) {
	const recordBytes, maxRecordOverheadBytes = 16 << 10, 96
	plaintextBytes := queue.GetLength()
	for _, buffer := range buffers {
		plaintextBytes += len(buffer)
	}
	s.outputMutex.Lock()
	s.isEncrypting = true
	if earlierCiphertext.GetLength() > 0 {
		earlierCiphertext.AppendBytes(s.output.GetBytes())
		s.output.ClearBytes()
		s.output = earlierCiphertext
	}
	s.output.ReserveBytes(plaintextBytes + (plaintextBytes/recordBytes+1)*maxRecordOverheadBytes)
	s.outputMutex.Unlock()
	for _, buffer := range buffers {
		if len(buffer) < recordBytes {
			queue.AppendBytes(buffer)
		} else {
			err = cmp.Or(err, s.encryptBytes(queue.GetBytes()), s.encryptBytes(buffer))
			queue.ClearBytes()
		}
	}
	err = cmp.Or(err, s.encryptBytes(queue.GetBytes()))
	queue.ClearBytes()
	s.outputMutex.Lock()
	*queue, s.isEncrypting = s.output.TakeBytes(), false
	s.outputMutex.Unlock()
	return err
}

func (s *tlsSession) encryptBytes(plaintext []byte) error {
	_, err := s.tlsConn.Write(plaintext)
	return err
}

// decryptRecords stores the content of all complete records in plaintext.
func (s *tlsSession) decryptRecords(plaintext, ciphertext []byte) (length int, err error) {
	for s.input = ciphertext; err == nil && length < len(plaintext); {
		var byteCount int
		byteCount, err = s.tlsConn.Read(plaintext[length:])
		length += byteCount
		// A further Read would only allocate, to find that nothing is left.
		if err == nil && len(s.input) == 0 && length < len(plaintext) && isOneRecord(ciphertext) {
			err = ErrWouldBlock
		}
	}
	if len(ciphertext) > 0 {
		s.hasPartialRecord = length == 0
	}
	switch {
	case err != ErrWouldBlock: //nolint:errorlint // crypto/tls returns it unwrapped.
		return length, cmp.Or(err, io.ErrShortBuffer)
	case s.hasTooManyReplies.Load():
		return length, errors.New("too many TLS key updates")
	}
	return length, nil
}

// isOneRecord reports whether ciphertext is exactly one record of application data (RFC 8446, 5.1). Bytes from
// the middle of a record pass with a probability of 2^-40, which would delay the following record until more input.
func isOneRecord(ciphertext []byte) bool {
	const header, headerBytes = "\x17\x03\x03", 5
	return len(ciphertext) > headerBytes && string(ciphertext[:len(header)]) == header &&
		int(binary.BigEndian.Uint16(ciphertext[len(header):])) == len(ciphertext)-headerBytes
}

// NetConn returns the socket, as the method of tls.Conn does.
func (s *tlsSession) NetConn() net.Conn { return s.Conn }
