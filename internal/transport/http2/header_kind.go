package http2

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// HeaderKind is the meaning of a header name to gRPC.
type HeaderKind uint8

// The kinds of header. HeaderMetadata is every name without a meaning to the transport.
const (
	HeaderMetadata HeaderKind = iota
	HeaderIgnored
	HeaderContentType
	HeaderContentLength
	HeaderHost
	HeaderTimeout
	HeaderEncoding
	HeaderStatus
	HeaderMessage
	HeaderStatusDetails
	HeaderUserAgent
	HeaderAcceptEncoding
	// HeaderMethod and the following kinds are pseudo-headers.
	HeaderMethod
	HeaderScheme
	HeaderPath
	HeaderAuthority
	HeaderHTTPStatus
	HeaderUnknownPseudo
)

// headerKindSet is a bit mask indexed by HeaderKind.
type headerKindSet uint32

const (
	regularHeaderKinds  headerKindSet = 1<<HeaderMethod - 1
	requiredHeaderKinds headerKindSet = 1<<HeaderMethod | 1<<HeaderScheme | 1<<HeaderPath
	uniqueHeaderKinds                 = requiredHeaderKinds | 1<<HeaderAuthority | 1<<HeaderHost | 1<<HeaderContentLength
)

// IsValidField applies the rules of RFC 9113, 8.2, that need no other field.
func IsValidField(name, value string) bool {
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

// ValidateRequest returns an error if the list makes a request malformed (RFC 9113, 8.2 and 8.3).
func (l *HeaderList) ValidateRequest() error {
	var seenKinds headerKindSet
	for index := range l.Entries {
		field := l.Entries[index].Field
		switch {
		case field.IsMalformed || l.Entries[index].Timeout < 0:
			return fmt.Errorf("header %q is invalid or connection-specific", field.Name)
		case field.Kind >= HeaderHTTPStatus:
			return fmt.Errorf("pseudo-header %q is not defined for requests", field.Name)
		case field.Kind >= HeaderMethod && seenKinds&regularHeaderKinds != 0:
			return fmt.Errorf("pseudo-header %q follows a regular header", field.Name)
		case seenKinds&uniqueHeaderKinds&(1<<field.Kind) != 0:
			return fmt.Errorf("header %q is repeated", field.Name)
		}
		seenKinds |= 1 << field.Kind
	}
	if seenKinds&requiredHeaderKinds != requiredHeaderKinds {
		return errors.New(":method, :scheme or :path is missing")
	}
	return nil
}

// ClassifyHeader returns the kind of a lower-case name.
func ClassifyHeader(name string) HeaderKind {
	switch name {
	case ":method":
		return HeaderMethod
	case ":path":
		return HeaderPath
	case ":scheme":
		return HeaderScheme
	case ":authority":
		return HeaderAuthority
	case "host":
		return HeaderHost
	case "content-length":
		return HeaderContentLength
	case ":status":
		return HeaderHTTPStatus
	case "content-type":
		return HeaderContentType
	case "grpc-timeout":
		return HeaderTimeout
	case "grpc-encoding":
		return HeaderEncoding
	case "grpc-status":
		return HeaderStatus
	case "grpc-message":
		return HeaderMessage
	case "grpc-status-details-bin":
		return HeaderStatusDetails
	case "user-agent":
		return HeaderUserAgent
	case "grpc-accept-encoding":
		return HeaderAcceptEncoding
	case "te", "accept-encoding", "grpc-message-type":
		return HeaderIgnored
	}
	if strings.HasPrefix(name, ":") {
		return HeaderUnknownPseudo
	}
	return HeaderMetadata
}
