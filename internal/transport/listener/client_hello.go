package listener

import (
	"bytes"
	"context"
	"encoding/binary"

	"quorate/internal/transport/reactor"
)

const (
	// tlsRecordHeaderBytes ends with the length of the record's content, in two bytes.
	tlsRecordHeaderBytes = 5
	// http2ProtocolEntry is the entry of HTTP/2 in the ALPN extension of a ClientHello.
	http2ProtocolEntry = "\x02h2"
)

// waitForFirstTurn waits for the client's first bytes, and then for a core. It uses none of crypto/tls, whose buffers
// and stacks for waiting connections cost a saturated server more than its handshakes (journal/handshake-collapse.md).
func (h *handshake) waitForFirstTurn(ctx context.Context) error {
	stopClose := context.AfterFunc(ctx, func() { _ = h.socket.Close() })
	defer stopClose()
	if err := reactor.PeekInput(h.socket, func(input []byte) { h.lacksHTTP2 = isHelloWithoutHTTP2(input) }); err != nil {
		return err
	}
	return h.acquireCore()
}

// isHelloWithoutHTTP2 reports whether input starts with a whole TLS record that does not name HTTP/2. It only selects
// the handshakes that an overload drops, so a match elsewhere in the record is harmless.
func isHelloWithoutHTTP2(input []byte) bool {
	if len(input) < tlsRecordHeaderBytes {
		return false
	}
	contentBytes := int(binary.BigEndian.Uint16(input[tlsRecordHeaderBytes-2:]))
	return len(input) >= tlsRecordHeaderBytes+contentBytes && !bytes.Contains(input, []byte(http2ProtocolEntry))
}
