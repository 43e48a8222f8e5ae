package replica

import (
	"encoding/binary"
	"fmt"
)

// payloadItem is one command of a proposal's payload, encoded as uvarint(length<<1 | isHashReport) | data.
type payloadItem struct {
	data []byte
	// isHashReport marks a command for the replica itself rather than the state machine.
	isHashReport bool
}

// appendCommand appends the command whose data is the concatenation of parts.
func appendCommand(payload []byte, isHashReport bool, parts ...[]byte) []byte {
	var header uint64
	for _, part := range parts {
		header += uint64(len(part)) << 1
	}
	if isHashReport {
		header |= 1
	}
	payload = binary.AppendUvarint(payload, header)
	for _, part := range parts {
		payload = append(payload, part...)
	}
	return payload
}

// cutCommand returns the first command of payload and the remainder.
func cutCommand(payload []byte) (payloadItem, []byte) {
	header, headerLength := binary.Uvarint(payload)
	if headerLength <= 0 || header>>1 > uint64(len(payload)-headerLength) {
		panic(fmt.Sprintf("command header %d does not fit a payload of %d bytes", header, len(payload)))
	}
	end := headerLength + int(header>>1)
	return payloadItem{data: payload[headerLength:end:end], isHashReport: header&1 != 0}, payload[end:]
}
