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

func (s *responseState) appendCompactResponse(message []byte, requestID uint64, response *Response) []byte {
	flags, flagsOffset := byte(flagCompact), len(message)
	if message = append(message, 0); response.Form == FormKeyValue {
		flags |= flagKeyValue
	}
	if difference := int64(requestID - s.requestID); difference != 1 {
		flags, message = flags|flagHasID, binary.AppendVarint(message, difference)
	}
	if difference := response.Header.Revision - s.header.Revision; difference != 0 {
		flags, message = flags|flagHasRevision, binary.AppendVarint(message, difference)
	}
	s.requestID, s.header = requestID, response.Header

	if len(response.Body) == 0 {
		message[flagsOffset] = flags | byte(bodyEmpty)
		return message
	}
	if message[flagsOffset] = flags | byte(bodyLiteral); s.index != nil && s.index.startLookup(response.Body, s.dictionary.endPosition) {
		s.flagsOffset, s.bodyOffset = flagsOffset, len(message)
	}
	return protowire.AppendBytes(message, response.Body)
}

// finishResponse must precede the sending of message. It selects the bodyMode of the last response,
// whose lookup has overlapped its cache miss with the evaluation of the next request.
func (s *responseState) finishResponse(message []byte) []byte {
	if s.bodyOffset == 0 {
		return message
	}
	mode, position := s.index.finishLookup(&s.dictionary.endPosition)
	if message[s.flagsOffset] = message[s.flagsOffset]&^bodyModeMask | byte(mode); mode == bodyReference {
		message = append(message[:s.bodyOffset], byte(position), byte(position>>8), byte(position>>16))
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
		scanner.Remaining = input[referenceBytes:]
		return s.dictionary.findBody(int(input[0]) | int(input[1])<<8 | int(input[2])<<16)
	default:
		return nil, mode == bodyEmpty
	}
}
