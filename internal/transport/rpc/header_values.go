package rpc

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/http2"
)

const grpcContentType = "application/grpc"

// IsGRPCContentType reports whether contentType is application/grpc or a variant of it.
func IsGRPCContentType(contentType string) bool {
	suffix, hasPrefix := strings.CutPrefix(contentType, grpcContentType)
	return hasPrefix && (suffix == "" || suffix[0] == '+' || suffix[0] == ';')
}

// encodeStatusMessage percent-encodes a grpc-message value.
func encodeStatusMessage(message string) string {
	var encoded strings.Builder
	text := []byte(strings.ToValidUTF8(message, "\uFFFD"))
	for index, character := range text {
		// HTTP/2 forbids a space at either end of a value.
		isOuterSpace := character == ' ' && (index == 0 || index == len(text)-1)
		if character < ' ' || character > '~' || character == '%' || isOuterSpace {
			fmt.Fprintf(&encoded, "%%%02X", character)
		} else {
			encoded.WriteByte(character)
		}
	}
	return encoded.String()
}

// decodeStatusMessage returns a value that is not percent-encoded unchanged, as gRPC requires.
func decodeStatusMessage(encoded string) string {
	if message, err := url.PathUnescape(encoded); err == nil {
		return message
	}
	return encoded
}

// encodeStatelessHeaders encodes alternating names and values without the dynamic
// table, so that the block is valid on every connection and in any order.
func encodeStatelessHeaders(pairs ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := 0; index < len(pairs); index += 2 {
		// A sensitive field is never added to the table. A bytes.Buffer cannot fail.
		_ = encoder.WriteField(hpack.HeaderField{Name: pairs[index], Value: pairs[index+1], Sensitive: true})
	}
	return block.Bytes()
}

// The blocks of a successful response avoid Huffman coding, which would cost the client more than it saves.
var (
	// responseHeaderBlock is static entry 8 (:status 200) and a literal with name 31 (content-type).
	responseHeaderBlock = []byte("\x88\x0f\x10\x10" + grpcContentType)
	successTrailerBlock = []byte("\x00\x0bgrpc-status\x010")
)

// TruncateStatus returns a status whose trailers fit in a header list. A larger block would close the connection, which a proxy shares among its clients.
func TruncateStatus(callStatus *status.Status) *status.Status {
	const maxEncodedBytes, truncatedBytes = http2.MaxHeaderListBytes * 3 / 4, 2 << 10
	message, detailBytes := callStatus.Message(), 0
	if statusProto := callStatus.Proto(); len(statusProto.GetDetails()) > 0 {
		detailBytes = base64.RawStdEncoding.EncodedLen(proto.Size(statusProto))
	}
	if len(message) <= maxEncodedBytes && len(encodeStatusMessage(message))+detailBytes <= maxEncodedBytes {
		return callStatus
	}
	return status.New(callStatus.Code(), strings.ToValidUTF8(message[:min(len(message), truncatedBytes)], "")+"...")
}

func encodeTrailers(callStatus *status.Status) []byte {
	callStatus = TruncateStatus(callStatus)
	pairs := []string{"grpc-status", strconv.Itoa(int(callStatus.Code())), "grpc-message", encodeStatusMessage(callStatus.Message())}
	if statusProto := callStatus.Proto(); len(statusProto.GetDetails()) > 0 {
		if details, err := proto.Marshal(statusProto); err == nil {
			pairs = append(pairs, "grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(details))
		}
	}
	return encodeStatelessHeaders(pairs...)
}
