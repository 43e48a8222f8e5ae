package proxy

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// A client must read a large response at a minimum rate.
const (
	baseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 4 << 20
)

// maxResumptionDelay bounds the backoff between refused attempts to continue a response.
const maxResumptionDelay = 500 * time.Millisecond

var errResponseChanged = status.Error(codes.Unavailable, "quorate proxy: the upstream failed during the response, and the next one's response differs")

// streamedResponse passes a response on as its client reads it. If the upstream fails, it repeats the call on another one
// and skips what the client has. The body, which is all that follows the header, must then be the same.
type streamedResponse struct {
	*separateCall
	source *upstreamResponse
	// next is a chunk that source no longer holds, and nextErr is the error that came with it.
	next    reactor.ByteQueue
	nextErr error
	header  wire.Header
	// sentBytes of the body have sentChecksum.
	bodyBytes, sentBytes int
	sentChecksum         uint32
	transferDeadline     time.Duration
}

// isResumable reports whether a further attempt can be made to return the same response.
func (c *separateCall) isResumable() bool { return c.method == rangeMethod }

// streamResponse completes the call. source must hold a full chunk.
func (c *separateCall) streamResponse(source *upstreamResponse) {
	s := streamedResponse{separateCall: c, source: source}
	// A write's response cannot continue on another replica.
	c.retainedOutcome.Release()
	c.proxy.largeReads.recordResponse(c.caller.ClientID, source.totalBytes)
	var encodedHeader []byte
	s.header, encodedHeader = s.readHeader()
	c.proxy.recordHeader(&s.header)
	s.bodyBytes = source.totalBytes - len(encodedHeader)
	timeout := baseTransferTimeout + time.Duration(source.totalBytes/minTransferBytesPerSecond)*time.Second
	s.transferDeadline = clock.ReadMonotonic() + timeout
	response := rpc.PartialResponse{
		TotalBytes: source.totalBytes,
		Timeout:    timeout,
		WritePart: func(write func([]byte)) error {
			if s.sentBytes == 0 {
				write(encodedHeader)
			}
			return s.writeChunk(write)
		},
	}
	if s.tryShareResponse(response) {
		return
	}
	c.client.(rpc.Call).ReplyInParts(response)
	var flushQueue rpc.FlushQueue
	s.source.stream.Cancel(&flushQueue)
	c.releaseCall(&flushQueue)
	flushQueue.Flush()
}

// readHeader takes the first chunk of source and removes its header, which the response to a write may lack.
func (s *streamedResponse) readHeader() (header wire.Header, encoded []byte) {
	s.next, s.nextErr = s.source.takeChunk()
	data := s.next.GetBytes()
	if reader := wire.NewReader(data); reader.Next() && reader.Tag == 1<<3|wire.BytesType && header.Decode(reader.Bytes) == nil {
		_, _, fieldBytes := protowire.ConsumeField(data)
		encoded = slices.Clone(data[:fieldBytes])
		s.next.ConsumeBytes(fieldBytes)
	}
	return header, encoded
}

func (s *streamedResponse) getChunk() []byte {
	if s.next.GetLength() == 0 && s.nextErr == nil {
		s.next, s.nextErr = s.source.takeChunk()
	}
	return s.next.GetBytes()
}

func (s *streamedResponse) writeChunk(write func([]byte)) error {
	chunk := s.getChunk()
	for s.streamCount = 1; s.canReopenStream(s.nextErr) && !errors.Is(s.nextErr, errResponseChanged); chunk = s.getChunk() {
		if err := s.resumeWithRetries(); err != nil {
			s.next.ClearBytes()
			s.nextErr = err
		}
	}
	write(chunk)
	s.sentBytes, s.sentChecksum = s.sentBytes+len(chunk), crc32.Update(s.sentChecksum, crc32.IEEETable, chunk)
	s.next.ClearBytes()
	if s.nextErr != nil && s.method.convertError != nil {
		return s.method.convertError(s.nextErr)
	}
	return s.nextErr
}

// resumeWithRetries repeats the attempts that an upstream refuses temporarily, because a client cannot receive a refusal inside a response.
func (s *streamedResponse) resumeWithRetries() error {
	for delay := retryDelay; ; delay = min(2*delay, maxResumptionDelay) {
		s.next.ClearBytes()
		err := s.resumeResponse()
		isTemporary := status.Code(err) == codes.ResourceExhausted || batchrpc.IsReplicaFailure(err)
		if !isTemporary || clock.ReadMonotonic() >= s.transferDeadline {
			return err
		}
		if time.Sleep(delay); s.checkAttempt() != nil {
			return err
		}
		s.streamCount--
	}
}

// resumeResponse replaces source by a response whose next bytes are those that the client lacks.
func (s *streamedResponse) resumeResponse() error {
	if err := s.reopenSource(); err != nil {
		return err
	}
	header, encodedHeader := s.readHeader()
	if header.ClusterID != s.header.ClusterID || s.source.totalBytes-len(encodedHeader) != s.bodyBytes ||
		(!s.isResumable() && header.Revision != s.header.Revision) {
		return cmp.Or(s.nextErr, errResponseChanged)
	}
	var checksum uint32
	for remainingBytes := s.sentBytes; remainingBytes > 0; {
		chunk := s.getChunk()
		if s.nextErr != nil {
			return s.nextErr
		}
		chunk = chunk[:min(len(chunk), remainingBytes)]
		remainingBytes, checksum = remainingBytes-len(chunk), crc32.Update(checksum, crc32.IEEETable, chunk)
		s.next.ConsumeBytes(len(chunk))
	}
	if checksum != s.sentChecksum {
		return errResponseChanged
	}
	return nil
}

func (s *streamedResponse) reopenSource() error {
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	s.streamCount++
	headers, err := s.proxy.methods.getMethod(s.method.path, s.client, s.proxy.getToken(s.client))
	if err != nil {
		return err
	}
	l, err := s.proxy.waitForLink(s.client)
	if err != nil {
		return err
	}
	request := s.request
	if s.isResumable() {
		request = pinRangeRevision(request, s.header.Revision)
	}
	s.source = s.openResponse(&flushQueue, l, headers, request, nil)
	return nil
}

// pinRangeRevision returns a RangeRequest that reads at revision unless it names another. It is linearizable, so that a replica that lags can answer it.
func pinRangeRevision(request []byte, revision int64) []byte {
	const revisionField, serializableField = 4, 7
	// The last occurrence of a field counts.
	request = append(protowire.AppendTag(slices.Clone(request), serializableField, protowire.VarintType), 0)
	if decoded := new(wire.RangeRequest); decoded.Decode(request) == nil && decoded.Revision <= 0 {
		request = wire.AppendInt(request, revisionField, revision)
	}
	return request
}
