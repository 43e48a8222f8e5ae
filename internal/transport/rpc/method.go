package rpc

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"

	"quorate/internal/transport/http2"
)

// Method holds the request headers of a method. It is immutable, and any number of
// connections may share it. Reusing one Method lets a connection reuse its encoding.
type Method struct {
	path     string
	metadata []hpack.HeaderField
	// timeoutValue is the grpc-timeout header for timeout, or "" if calls have no deadline.
	timeoutValue string
	timeout      time.Duration
}

// NewMethod returns the method with the given path and alternating metadata keys and values.
// Values of keys that end in "-bin" may be binary.
func NewMethod(path string, metadataPairs ...string) *Method {
	if len(metadataPairs)%2 != 0 {
		panic(fmt.Sprintf("rpc: metadataPairs has odd length %d", len(metadataPairs)))
	}
	method := &Method{path: path}
	for pair := range slices.Chunk(metadataPairs, 2) {
		field := hpack.HeaderField{Name: strings.ToLower(pair[0]), Value: pair[1]}
		if strings.HasSuffix(field.Name, "-bin") {
			field.Value = base64.RawStdEncoding.EncodeToString([]byte(field.Value))
		}
		method.metadata = append(method.metadata, field)
	}
	return method
}

// GetPath returns the path that NewMethod received.
func (m *Method) GetPath() string { return m.path }

// VisitMetadata calls visit for each metadata pair, as it is sent.
func (m *Method) VisitMetadata(visit func(key, value string)) {
	for _, field := range m.metadata {
		visit(field.Name, field.Value)
	}
}

// WithTimeout returns a copy whose calls fail with DeadlineExceeded after timeout,
// on the server and locally. The failure can be up to 50 ms late.
func (m *Method) WithTimeout(timeout time.Duration) *Method {
	method := *m
	method.timeout = min(max(timeout, 0), http2.MaxTimeout)
	method.timeoutValue = http2.FormatTimeout(method.timeout)
	return &method
}

// cachedBlock is stored inline, because with thousands of connections each pointer is a cache miss.
type cachedBlock struct {
	method *Method
	block  [15]byte
	length uint8
}

// requestEncoder is a client connection's HPACK encoder. A block that consists only of
// table indexes stays valid until the table changes, so it is cached until then.
type requestEncoder struct {
	cachedCount  int
	cachedBlocks [8]cachedBlock
	scheme       string
	authority    string
	encoder      *hpack.Encoder
	buffer       bytes.Buffer
}

func (e *requestEncoder) initializeEncoder(scheme, authority string) {
	e.scheme, e.authority, e.encoder = scheme, authority, hpack.NewEncoder(&e.buffer)
}

func (e *requestEncoder) limitTableSize(sizeBytes int) {
	e.encoder.SetMaxDynamicTableSizeLimit(uint32(sizeBytes))
	e.cachedCount = 0
}

// encodeHeaders returns a block that is valid until the next call, and that must be sent.
func (e *requestEncoder) encodeHeaders(method *Method) []byte {
	for index := range e.cachedCount {
		if cached := &e.cachedBlocks[index]; cached.method == method {
			return cached.block[:cached.length]
		}
	}
	fields := append(make([]hpack.HeaderField, 0, 12), []hpack.HeaderField{
		{Name: ":method", Value: "POST"},
		{Name: ":scheme", Value: e.scheme},
		{Name: ":path", Value: method.path},
		{Name: ":authority", Value: e.authority},
		{Name: "content-type", Value: grpcContentType},
		{Name: "te", Value: "trailers"},
	}...)
	if method.timeoutValue != "" {
		fields = append(fields, hpack.HeaderField{Name: "grpc-timeout", Value: method.timeoutValue})
	}
	fields = append(fields, method.metadata...)
	e.buffer.Reset()
	for _, field := range fields {
		_ = e.encoder.WriteField(field) // A bytes.Buffer cannot fail.
	}
	// Only an indexed field takes a single byte.
	isFullyIndexed := e.buffer.Len() == len(fields)
	if !isFullyIndexed || e.cachedCount == len(e.cachedBlocks) {
		e.cachedCount = 0
	}
	if cached := &e.cachedBlocks[e.cachedCount]; isFullyIndexed && len(fields) <= len(cached.block) {
		cached.method, cached.length = method, uint8(copy(cached.block[:], e.buffer.Bytes()))
		e.cachedCount++
	}
	return e.buffer.Bytes()
}
