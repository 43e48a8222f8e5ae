package wire

import (
	"encoding/binary"
	"encoding/hex"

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

// WriteNumberMetadataKey carries the result of FormatMetadata in a client's write.
const WriteNumberMetadataKey = "quorate-write-number"

// FormatMetadata returns SessionID, Secret and Sequence in 16 hexadecimal digits each.
func (n WriteNumber) FormatMetadata() string {
	data := make([]byte, 0, metadataNumberBytes)
	for _, value := range [...]uint64{n.SessionID, n.Secret, n.Sequence} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return hex.EncodeToString(data)
}

const metadataNumberBytes = 24

// ParseWriteNumber is the inverse of FormatMetadata, for a session with one write at a time. It returns the zero value
// if text is malformed.
func ParseWriteNumber(text string) WriteNumber {
	data, err := hex.AppendDecode(make([]byte, 0, metadataNumberBytes), []byte(text))
	if err != nil || len(data) != metadataNumberBytes {
		return WriteNumber{}
	}
	sequence := binary.BigEndian.Uint64(data[16:])
	return WriteNumber{
		SessionID: binary.BigEndian.Uint64(data), Secret: binary.BigEndian.Uint64(data[8:]),
		Sequence: sequence, FirstUnanswered: sequence,
	}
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
