package batchrpc

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/wire"
)

// A FormMessage or FormKeyValue is
//
//	flags and bodyMode (1 byte) | request ID, if flagHasID | Header.Revision, if flagHasRevision | Body, as bodyMode says
//
// Both numbers are zigzag differences to the previous response. Without its flag, the ID's is 1 and the revision's is 0.
const (
	// flagCompact is in no Form.
	flagCompact = 1 << (7 - iota)
	flagKeyValue
	flagHasID
	flagHasRevision
	bodyModeMask = flagHasRevision - 1
)

type bodyMode byte

const (
	bodyEmpty bodyMode = iota
	// bodyLiteral is a length (varint) and the body.
	bodyLiteral
	// bodyStored is a bodyLiteral that the receiver adds to its dictionary.
	bodyStored
	// bodyReference is referenceBytes in little-endian order.
	bodyReference
)

// appendCompactHead appends all but the body, with the mode bodyEmpty in the byte at flagsOffset.
func (s *responseState) appendCompactHead(message []byte, requestID uint64, form Form, header *wire.Header) (_ []byte, flagsOffset int) {
	if message = s.finishResponse(message); header.ClusterID != s.header.ClusterID || header.MemberID != s.header.MemberID || header.Term != s.header.Term {
		message = binary.AppendUvarint(append(message, byte(formHeader)), header.ClusterID)
		message = binary.AppendUvarint(binary.AppendUvarint(message, header.MemberID), header.Term)
	}
	flags, flagsOffset := byte(flagCompact), len(message)
	if message = append(message, 0); form == FormKeyValue {
		flags |= flagKeyValue
	}
	if difference := int64(requestID - s.requestID); difference != 1 {
		flags, message = flags|flagHasID, binary.AppendVarint(message, difference)
	}
	if difference := header.Revision - s.header.Revision; difference != 0 {
		flags, message = flags|flagHasRevision, binary.AppendVarint(message, difference)
	}
	s.requestID, s.header, message[flagsOffset] = requestID, *header, flags
	return message, flagsOffset
}

func (s *responseState) appendCompactResponse(message []byte, requestID uint64, response *Response) []byte {
	message, flagsOffset := s.appendCompactHead(message, requestID, response.Form, &response.Header)
	if len(response.Body) == 0 {
		return message
	}
	if message[flagsOffset] |= byte(bodyLiteral); s.index != nil && s.index.startLookup(response.Body, s.dictionary.endPosition) {
		s.flagsOffset, s.bodyOffset = flagsOffset, len(message)
	}
	return protowire.AppendBytes(message, response.Body)
}

// appendKeyResult appends what appendResponse would for the NewRangeResponse of result, and returns the size of that body.
func (s *responseState) appendKeyResult(message []byte, header *wire.Header, result *KeyResult) (_ []byte, bodyBytes int) {
	if result.KeyValue.Version == 0 {
		message, _ = s.appendCompactHead(message, result.RequestID, FormMessage, header)
		return message, 0
	}
	message, flagsOffset := s.appendCompactHead(message, result.RequestID, FormKeyValue, header)
	result.KeyValue.Key = nil
	bodyBytes = wire.GetKeyValueSize(&result.KeyValue)
	mode, position := bodyLiteral, uint64(0)
	if s.index != nil && result.VersionID != 0 {
		mode, position = s.index.findVersion(result, bodyBytes, &s.dictionary.endPosition)
	}
	if message[flagsOffset] |= byte(mode); mode == bodyReference {
		return appendReference(message, position), bodyBytes
	}
	bodyOffset := len(message)
	message = wire.AppendKeyValueFields(binary.AppendUvarint(message, uint64(bodyBytes)), &result.KeyValue)
	if s.index != nil && result.VersionID == 0 && s.index.startLookup(message[len(message)-bodyBytes:], s.dictionary.endPosition) {
		s.flagsOffset, s.bodyOffset = flagsOffset, bodyOffset
	}
	return message, bodyBytes
}

func appendReference(message []byte, position uint64) []byte {
	return append(message, byte(position), byte(position>>8), byte(position>>16))
}

// finishResponse must precede the sending of message. It selects the bodyMode of the last response,
// whose lookup has overlapped its cache miss with the evaluation of the next request.
func (s *responseState) finishResponse(message []byte) []byte {
	if s.bodyOffset == 0 {
		return message
	}
	mode, position := s.index.finishLookup(&s.dictionary.endPosition)
	if message[s.flagsOffset] = message[s.flagsOffset]&^bodyModeMask | byte(mode); mode == bodyReference {
		message = appendReference(message[:s.bodyOffset], position)
	}
	s.bodyOffset = 0
	return message
}

func isCompactResponse(input []byte) bool { return len(input) > 0 && input[0]&flagCompact != 0 }

func (s *responseState) readCompactResponse(scanner *wire.Scanner) (Response, error) {
	flags, idDifference := scanner.Remaining[0], int64(1)
	if scanner.Remaining = scanner.Remaining[1:]; flags&flagHasID != 0 {
		idDifference = protowire.DecodeZigZag(scanner.ReadVarint())
	}
	if s.requestID += uint64(idDifference); flags&flagHasRevision != 0 {
		s.header.Revision += protowire.DecodeZigZag(scanner.ReadVarint())
	}
	response := Response{Form: FormMessage, Header: s.header}
	if flags&flagKeyValue != 0 {
		response.Form = FormKeyValue
	}
	var isValid bool
	if response.Body, isValid = s.readBody(scanner, bodyMode(flags&bodyModeMask)); !isValid || scanner.IsMalformed {
		return Response{}, errMalformed
	}
	return response, nil
}

func (s *responseState) readBody(scanner *wire.Scanner, mode bodyMode) (body []byte, isValid bool) {
	switch input := scanner.Remaining; {
	case mode == bodyLiteral:
		return scanner.ReadBytes(), true
	case mode == bodyStored:
		if body = scanner.ReadBytes(); len(body) > maxEntryBodyBytes {
			return nil, false
		}
		s.dictionary.storeBody(body)
		return body, true
	case mode == bodyReference && len(input) >= referenceBytes:
		s.hasEntry = true
		scanner.Remaining = input[referenceBytes:]
		return s.dictionary.findEntry(int(input[0]) | int(input[1])<<8 | int(input[2])<<16)
	default:
		return nil, mode == bodyEmpty
	}
}
