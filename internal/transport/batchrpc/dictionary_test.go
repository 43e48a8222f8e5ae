package batchrpc

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// responsePipe passes responses from an encoder to a decoder, and requires that they arrive unchanged.
type responsePipe struct {
	encoder, decoder responseState
	message          []byte
}

func newResponsePipe() *responsePipe {
	return &responsePipe{encoder: responseState{index: newDictionaryIndex()}}
}

// readResponse is channelStream.decodeResponses for one response.
func (s *responseState) readResponse(scanner *wire.Scanner) (Response, error) {
	response, err := s.scanResponse(scanner)
	if err == nil && s.hasEntry {
		var isValid bool
		if response.Body, isValid = decodeEntry(response.Body); !isValid {
			err = errMalformed
		}
	}
	return response, err
}

// passResponse returns the decoded body.
func (p *responsePipe) passResponse(t testing.TB, requestID uint64, expected *Response) []byte {
	p.message = p.encoder.finishResponse(p.encoder.appendResponse(p.message[:0], requestID, expected))
	scanner := wire.Scanner{Remaining: p.message}
	actual, err := p.decoder.readResponse(&scanner)
	if err != nil || len(scanner.Remaining) > 0 || p.decoder.requestID != requestID || actual.Form != expected.Form ||
		!bytes.Equal(actual.Body, expected.Body) || (expected.Form <= FormKeyValue && actual.Header != expected.Header) {
		t.Fatalf("response %d is %.40v with error %v, expected response %d, %.40v", p.decoder.requestID, actual, err, requestID, *expected)
	}
	return actual.Body
}

func (p *responsePipe) passBody(t testing.TB, body []byte) []byte {
	return p.passResponse(t, p.encoder.requestID+1, &Response{Form: FormKeyValue, Body: body})
}

func buildBody(number uint64, byteCount int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, byteCount), number)[8:]
}

func TestResponsesSurviveManyDictionaryReplacements(t *testing.T) {
	pipe, random := newResponsePipe(), rand.New(rand.NewPCG(1, 2))
	zipf, referenceCount := rand.NewZipf(random, 1.01, 1, 1<<20), 0
	for pipe.encoder.dictionary.endPosition < 6*dictionaryBytes {
		number := zipf.Uint64()
		body := buildBody(number, int(number*7919%(maxEntryBodyBytes+1000))>>(number%12))
		header := wire.Header{Revision: random.Int64N(3), Term: random.Uint64N(100) / 99}
		pipe.passResponse(t, random.Uint64N(3), &Response{Form: Form(1 + random.IntN(3)), Header: header, Body: body})
		if len(pipe.message) < len(body) {
			referenceCount++
		}
		if random.IntN(20) == 0 {
			pipe.decoder.dictionary.releaseBodies()
		}
		if random.IntN(20_000) == 0 {
			pipe.encoder.index = newDictionaryIndex()
		}
	}
	if referenceCount < 1000 {
		t.Errorf("%d responses were references, expected at least 1000", referenceCount)
	}
}

func TestBodyIsReferencedUntilItsChunkIsReplaced(t *testing.T) {
	pipe, frequent := newResponsePipe(), buildBody(1<<60, 1000)
	// With a random key, a full bucket would evict the body early in one of 200 runs.
	pipe.encoder.index.mac = testutil.RequireResult(cipher.NewGCM(testutil.RequireResult(aes.NewCipher(make([]byte, 16)))(t)))(t)
	pipe.passBody(t, frequent)
	retained, literalCount := pipe.passBody(t, frequent), 0
	for number := uint64(0); pipe.encoder.dictionary.endPosition < 5*dictionaryBytes/2; number++ {
		pipe.passBody(t, buildBody(number, 1022))
		if pipe.passBody(t, frequent); len(pipe.message) != 1+referenceBytes {
			literalCount++
		}
	}
	if literalCount != 2 || !bytes.Equal(retained, frequent) {
		t.Errorf("the body was sent again %d times, expected 2 and an unchanged earlier result", literalCount)
	}
}

func TestDistinctBodiesBypassDictionaryTemporarily(t *testing.T) {
	const bodyBytes = 32 << 10
	pipe, body := newResponsePipe(), make([]byte, bodyBytes)
	for number := range uint64((1 + bypassFactor) * dictionaryBytes / bodyBytes) {
		binary.BigEndian.PutUint64(body, number)
		pipe.passBody(t, body)
	}
	if storedBytes := pipe.decoder.dictionary.endPosition; storedBytes > 2*dictionaryBytes {
		t.Errorf("%d bytes were stored, expected at most %d", storedBytes, 2*dictionaryBytes)
	}
	pipe.passBody(t, body)
	if pipe.passBody(t, body); len(pipe.message) != 1+referenceBytes {
		t.Errorf("a repeated body took %d bytes after the bypass, expected a reference", len(pipe.message))
	}
}

// recordingStream is the transport of a proxy that states version.
type recordingStream struct {
	rpc.ServerStream
	version     string
	lastMessage []byte
}

func (s *recordingStream) GetMetadata(string) string { return s.version }
func (*recordingStream) GetConnectionID() uint64     { return 1 }
func (*recordingStream) GetRemoteHost() string       { return "" }
func (*recordingStream) IsWritable() bool            { return true }
func (s *recordingStream) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	s.lastMessage = slices.Concat(parts...)
}

func TestOnlyBusyStreamsUseReferences(t *testing.T) {
	const bodyBytes = 32 << 10
	var meter LoadMeter
	// openStream reports whether the last of responseCount equal responses was a reference.
	openStream := func(version string, responseCount int) (stream *ServerStream, isReference bool) {
		transport := &recordingStream{version: version}
		stream = NewStreamHandler(&meter, nil, func(*ServerStream) Handler { return nil })(nil, transport).(*ServerStream)
		for requestID := range uint64(responseCount) {
			var flushQueue rpc.FlushQueue
			stream.Respond(&flushQueue, requestID, Response{Form: FormMessage, Body: make([]byte, bodyBytes)})
			flushQueue.Flush()
			if !isCompactResponse(transport.lastMessage) {
				t.Fatalf("a response for version %q starts with %#x", version, transport.lastMessage[0])
			}
		}
		return stream, len(transport.lastMessage) < bodyBytes
	}
	expectReference := func(description, version string, responseCount int, expected bool) *ServerStream {
		stream, isReference := openStream(version, responseCount)
		if isReference != expected {
			t.Fatalf("%s: isReference is %t, expected %t", description, isReference, expected)
		}
		return stream
	}
	last := expectReference("light stream", "2", 3, false)
	for range maxIndexCount {
		last = expectReference("busy stream", "2", 20, true)
	}
	expectReference("above the limit", "2", 20, false)
	last.HandleClose(nil, nil)
	expectReference("after another stream's end", "2", 20, true)
}

// BenchmarkResponses encodes and decodes the responses to reads of 8 million records.
func BenchmarkResponses(b *testing.B) {
	for _, bodyBytes := range []int{100, 250, 4000} {
		for _, distribution := range []string{"zipf", "uniform"} {
			for _, encoding := range []string{"compact", "dictionary"} {
				b.Run(fmt.Sprint(bodyBytes, "/", distribution, "/", encoding), func(b *testing.B) {
					pipe, random := newResponsePipe(), rand.New(rand.NewPCG(1, 2))
					if encoding != "dictionary" {
						pipe.encoder.index = nil
					}
					drawNumber := random.Uint64
					if distribution == "zipf" {
						drawNumber = rand.NewZipf(random, 1.0001, 1, 8_000_000).Uint64
					}
					body, sentBytes := make([]byte, bodyBytes), 0
					for b.Loop() {
						binary.BigEndian.PutUint64(body, drawNumber())
						pipe.passBody(b, body)
						sentBytes += len(pipe.message)
					}
					b.ReportMetric(float64(sentBytes)/float64(b.N), "sent-B/op")
				})
			}
		}
	}
}

// Keys have few distinct hashes here, so that their versions share buckets and tags.
func TestKeyResultsDecodeLikeRangeResponses(t *testing.T) {
	pipe, random := newResponsePipe(), rand.New(rand.NewPCG(3, 4))
	var versions [200]int64
	referenceCount := 0
	for requestID := uint64(0); pipe.encoder.dictionary.endPosition < 3*dictionaryBytes; requestID++ {
		number := random.IntN(len(versions))
		if random.IntN(4) == 0 {
			versions[number]++
		}
		versionID := uint64(versions[number])<<8 | uint64(number)
		result := KeyResult{RequestID: requestID, KeyHash: uint64(number%50) * 0x9e3779b97f4a7c15, VersionID: versionID * uint64(min(number%7, 1))}
		var message []byte
		if version := versions[number] % 5; version != 0 {
			value := buildBody(versionID, int(versionID*7919%(maxEntryBodyBytes+1000))>>(number%12))
			result.KeyValue = kv.KeyValue{Key: []byte("key"), Value: value, CreateRevision: 1, ModRevision: versions[number], Version: version, Lease: int64(number % 3)}
			message = wire.AppendInt(wire.AppendKeyValue(nil, wire.RangeKeyValuesField, &result.KeyValue), wire.RangeCountField, 1)
		}
		expected := NewRangeResponse(wire.Header{Revision: random.Int64N(3), Term: random.Uint64N(100) / 99}, message, true)
		encoded, bodyBytes := pipe.encoder.appendKeyResult(nil, &expected.Header, &result)
		scanner := wire.Scanner{Remaining: pipe.encoder.finishResponse(encoded)}
		if len(scanner.Remaining) < bodyBytes {
			referenceCount++
		}
		actual, err := pipe.decoder.readResponse(&scanner)
		if err != nil || len(scanner.Remaining) > 0 || pipe.decoder.requestID != requestID || bodyBytes != len(expected.Body) ||
			actual.Form != expected.Form || actual.Header != expected.Header || !bytes.Equal(actual.Body, expected.Body) {
			t.Fatalf("response %d is %.40v with error %v, expected %.40v", requestID, actual, err, expected)
		}
		pipe.passBody(t, buildBody(random.Uint64N(10), 100))
	}
	if referenceCount < 500 {
		t.Errorf("%d responses were references, expected at least 500", referenceCount)
	}
}
