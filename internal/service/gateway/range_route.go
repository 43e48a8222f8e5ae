package gateway

import (
	"bytes"
	"io"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/listener"
)

// RangeRoute lets a listener's pollers serve the Range requests of the JSON API.
var RangeRoute = &listener.ReadRoute{
	Path:           rangePath,
	Method:         etcdserverpb.KV_Range_FullMethodName,
	ContentType:    marshaler.ContentType(nil),
	DescribeCall:   describeCall,
	DecodeRequest:  decodeRangeRequest,
	AppendResponse: appendRangeResponse,
}

var rangeResponseDescriptor = new(etcdserverpb.RangeResponse).ProtoReflect().Descriptor()

// bufferTranscoder converts complete messages to JSON in memory.
type bufferTranscoder struct {
	transcoder
	buffer bytes.Buffer
}

var bufferTranscoderPool = sync.Pool{New: func() any { return new(bufferTranscoder) }}

func decodeRangeRequest(body []byte) (message []byte, err error) {
	var request etcdserverpb.RangeRequest
	if err := marshaler.decodeMessage(body, &request); err != nil {
		return nil, err
	}
	return proto.Marshal(&request)
}

func appendRangeResponse(buffer, message []byte) ([]byte, error) {
	t := bufferTranscoderPool.Get().(*bufferTranscoder)
	defer bufferTranscoderPool.Put(t)
	t.buffer.Reset()
	t.transcoder = transcoder{part: message, output: &t.buffer, receivePart: refuseFurtherPart, scratch: t.scratch}
	t.convertMessage(rangeResponseDescriptor, len(message))
	return append(buffer, t.buffer.Bytes()...), t.err
}

// refuseFurtherPart is the transcoder.receivePart of a message that is complete.
func refuseFurtherPart(*[]byte) error { return io.ErrUnexpectedEOF }
