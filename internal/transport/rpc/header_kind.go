package rpc

import "strings"

// headerKind is the meaning of a header name to gRPC.
type headerKind uint8

const (
	headerMetadata headerKind = iota
	headerIgnored
	headerMethod
	headerPath
	headerHTTPStatus
	headerContentType
	headerTimeout
	headerEncoding
	headerStatus
	headerMessage
	headerStatusDetails
)

func classifyHeader(name string) headerKind {
	switch name {
	case ":method":
		return headerMethod
	case ":path":
		return headerPath
	case ":status":
		return headerHTTPStatus
	case "content-type":
		return headerContentType
	case "grpc-timeout":
		return headerTimeout
	case "grpc-encoding":
		return headerEncoding
	case "grpc-status":
		return headerStatus
	case "grpc-message":
		return headerMessage
	case "grpc-status-details-bin":
		return headerStatusDetails
	case "te", "user-agent", "grpc-accept-encoding", "accept-encoding", "grpc-message-type":
		return headerIgnored
	}
	if strings.HasPrefix(name, ":") {
		return headerIgnored
	}
	return headerMetadata
}
