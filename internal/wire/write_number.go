package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// WriteNumber identifies a write of a proxy's session. The zero value marks an unnumbered write. The layout is
//
//	SessionID (varint) | Secret (8 bytes) | Sequence (varint) | Sequence - FirstUnanswered (varint)
//
// and ends after a SessionID of 0. It is part of the log format.
type WriteNumber struct {
	SessionID uint64
	Secret    uint64
	// Sequence counts the session's writes from 0.
	Sequence uint64
	// FirstUnanswered is the lowest Sequence whose outcome the proxy may still request. It is at most Sequence.
	FirstUnanswered uint64
}

// AppendWriteNumber appends the encoding of number.
func AppendWriteNumber(buffer []byte, number WriteNumber) []byte {
	if buffer = binary.AppendUvarint(buffer, number.SessionID); number.SessionID == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, number.Secret), number.Sequence)
	return binary.AppendUvarint(buffer, number.Sequence-number.FirstUnanswered)
}

// Scanner reads consecutive untagged values. After the first malformed one, all reads return zero values.
type Scanner struct {
	// Remaining is the unread input.
	Remaining   []byte
	IsMalformed bool
}

func (s *Scanner) skipBytes(size int) {
	if size < 0 {
		s.Remaining, s.IsMalformed = nil, true
	} else {
		s.Remaining = s.Remaining[size:]
	}
}

// ReadVarint reads an unsigned varint.
func (s *Scanner) ReadVarint() uint64 {
	if remaining := s.Remaining; len(remaining) > 0 && remaining[0] < 0x80 {
		s.Remaining = remaining[1:]
		return uint64(remaining[0])
	}
	value, size := protowire.ConsumeVarint(s.Remaining)
	s.skipBytes(size)
	return value
}

// ReadFixed64 reads eight little-endian bytes.
func (s *Scanner) ReadFixed64() uint64 {
	value, size := protowire.ConsumeFixed64(s.Remaining)
	s.skipBytes(size)
	return value
}

// ReadBytes reads a varint length and that many bytes.
func (s *Scanner) ReadBytes() []byte {
	if remaining := s.Remaining; len(remaining) > 0 && int(remaining[0]) < min(len(remaining), 0x80) {
		s.Remaining = remaining[1+remaining[0]:]
		return remaining[1 : 1+remaining[0]]
	}
	value, size := protowire.ConsumeBytes(s.Remaining)
	s.skipBytes(size)
	return value
}

// ReadWriteNumber reads the encoding of AppendWriteNumber.
func (s *Scanner) ReadWriteNumber() (number WriteNumber) {
	if number.SessionID = s.ReadVarint(); number.SessionID == 0 {
		return number
	}
	number.Secret, number.Sequence = s.ReadFixed64(), s.ReadVarint()
	unansweredCount := s.ReadVarint()
	if unansweredCount > number.Sequence {
		s.skipBytes(-1)
	}
	number.FirstUnanswered = number.Sequence - unansweredCount
	return number
}
