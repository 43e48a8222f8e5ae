package rpc

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// headerKind is the meaning of a header name to gRPC.
type headerKind uint8

const (
	headerMetadata headerKind = iota
	headerIgnored
	headerContentType
	headerContentLength
	headerHost
	headerTimeout
	headerEncoding
	headerStatus
	headerMessage
	headerStatusDetails
	// The pseudo-headers are last.
	headerMethod
	headerScheme
	headerPath
	headerAuthority
	headerHTTPStatus
	headerUnknownPseudo
)

// headerKindSet is a bit mask indexed by headerKind.
type headerKindSet uint32

const (
	regularHeaderKinds  headerKindSet = 1<<headerMethod - 1
	requiredHeaderKinds headerKindSet = 1<<headerMethod | 1<<headerScheme | 1<<headerPath
	uniqueHeaderKinds                 = requiredHeaderKinds | 1<<headerAuthority | 1<<headerHost | 1<<headerContentLength
)

// isValidField applies the rules of RFC 9113, 8.2, that need no other field.
func isValidField(name, value string) bool {
	switch name {
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		return false
	case "te":
		return strings.EqualFold(value, "trailers")
	case "content-length":
		_, err := strconv.ParseUint(value, 10, 63)
		return err == nil
	case ":method", ":scheme", ":path":
		if value == "" {
			return false
		}
	}
	return httpguts.ValidHeaderFieldValue(value) && value == strings.Trim(value, " \t") &&
		httpguts.ValidHeaderFieldName(strings.TrimPrefix(name, ":")) && name == strings.ToLower(name)
}

// validateRequest returns an error if the list makes a request malformed (RFC 9113, 8.2 and 8.3).
func (l *headerList) validateRequest() error {
	var seenKinds headerKindSet
	for index := range l.entries {
		field := l.entries[index].field
		switch {
		case field.isMalformed || l.entries[index].timeout < 0:
			return fmt.Errorf("header %q is invalid or connection-specific", field.name)
		case field.kind >= headerHTTPStatus:
			return fmt.Errorf("pseudo-header %q is not defined for requests", field.name)
		case field.kind >= headerMethod && seenKinds&regularHeaderKinds != 0:
			return fmt.Errorf("pseudo-header %q follows a regular header", field.name)
		case seenKinds&uniqueHeaderKinds&(1<<field.kind) != 0:
			return fmt.Errorf("header %q is repeated", field.name)
		}
		seenKinds |= 1 << field.kind
	}
	if seenKinds&requiredHeaderKinds != requiredHeaderKinds {
		return errors.New(":method, :scheme or :path is missing")
	}
	return nil
}

func classifyHeader(name string) headerKind {
	switch name {
	case ":method":
		return headerMethod
	case ":path":
		return headerPath
	case ":scheme":
		return headerScheme
	case ":authority":
		return headerAuthority
	case "host":
		return headerHost
	case "content-length":
		return headerContentLength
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
		return headerUnknownPseudo
	}
	return headerMetadata
}
