package http2

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"
)

// compareHeaderDecoders decodes consecutive blocks with headerDecoder and with hpack.Decoder.
func compareHeaderDecoders(t *testing.T, blocks ...[]byte) {
	decoder, reference := headerDecoder{capacityBytes: HeaderTableBytes}, hpack.NewDecoder(HeaderTableBytes, nil)
	var list HeaderList
	for _, block := range blocks {
		expectedFields, expectedErr := reference.DecodeFull(block)
		err := decoder.decodeBlock(block, &list)
		// hpack.Decoder allows a table size update after a field if its table is empty,
		// and rejects a second update at the start if it is not. RFC 7541 has the opposite rules.
		if list.SizeBytes > MaxHeaderListBytes || ((err == nil) != (expectedErr == nil) && slices.ContainsFunc(block, func(value byte) bool { return value&0xe0 == 0x20 })) {
			return
		}
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("block %x: error is %v, expected %v", block, err, expectedErr)
		} else if err != nil {
			return
		}
		isEqual := slices.EqualFunc(list.Entries, expectedFields, func(entry HeaderEntry, expected hpack.HeaderField) bool {
			if expected.Name == timeoutField.Name {
				return entry == HeaderEntry{timeoutField, parseTimeout([]byte(expected.Value)), int(expected.Size())}
			}
			return *entry.Field == *newHeaderField(expected.Name, expected.Value) && entry.SizeBytes == int(expected.Size())
		})
		if !isEqual {
			t.Fatalf("block %x: entries differ from %v", block, expectedFields)
		}
	}
}

// newBlockEncoder returns a function that encodes the consecutive header blocks of one connection.
func newBlockEncoder() func(key, value string, timeout time.Duration) []byte {
	var buffer bytes.Buffer
	encoder := hpack.NewEncoder(&buffer)
	return func(key, value string, timeout time.Duration) []byte {
		buffer.Reset()
		for _, field := range []hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":path", Value: "/test/Echo"}, {Name: "grpc-timeout", Value: FormatTimeout(timeout)}, {Name: key, Value: value}} {
			_ = encoder.WriteField(field) // A bytes.Buffer cannot fail.
		}
		return bytes.Clone(buffer.Bytes())
	}
}

func FuzzHeaderDecoder(f *testing.F) {
	encodeBlock := newBlockEncoder()
	f.Add(encodeBlock("key-bin", "dmFsdWU", time.Second), encodeBlock("key-bin", "dmFsdWU", time.Second))
	f.Add([]byte("\x83\x10\x01a\x01b"), []byte{0x3f, 0x20, 0x40, 1, 'a', 1, 'b', 0xbe})
	f.Fuzz(func(t *testing.T, firstBlock, secondBlock []byte) { compareHeaderDecoders(t, firstBlock, secondBlock) })
}

func TestHeaderDecoderAgreesThroughEvictions(t *testing.T) {
	random, encodeBlock := rand.New(rand.NewPCG(1, 2)), newBlockEncoder()
	var blocks [][]byte
	for range 3000 {
		value := strings.Repeat(strconv.Itoa(random.IntN(20)), 1<<random.IntN(13))
		blocks = append(blocks, encodeBlock("key", value, time.Duration(random.IntN(100))))
	}
	compareHeaderDecoders(t, blocks...)
}

// BenchmarkDecodeBlock decodes the blocks of many connections in turn. As with grpc-go, each call has another grpc-timeout.
func BenchmarkDecodeBlock(b *testing.B) {
	const connectionCount, blockCount = 4096, 4096
	encodeBlock := newBlockEncoder()
	var blocks [][]byte
	for index := range blockCount {
		blocks = append(blocks, encodeBlock("token", strings.Repeat("t", 80), time.Second-time.Duration(index)*time.Microsecond))
	}
	var list HeaderList
	for name, newDecoder := range map[string]func() func([]byte) error{
		"own": func() func([]byte) error {
			decoder := headerDecoder{capacityBytes: HeaderTableBytes}
			return func(block []byte) error { return decoder.decodeBlock(block, &list) }
		},
		"hpack": func() func([]byte) error {
			var field HeaderField
			decoder := hpack.NewDecoder(HeaderTableBytes, func(decoded hpack.HeaderField) {
				field.Kind, field.IsMalformed = ClassifyHeader(decoded.Name), !IsValidField(decoded.Name, decoded.Value)
			})
			return func(block []byte) error {
				_, err := decoder.Write(block)
				return err
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			decoders := make([]func([]byte) error, connectionCount)
			for index := 0; b.Loop(); index++ {
				blockIndex := index / connectionCount % blockCount
				if blockIndex == 0 {
					decoders[index%connectionCount] = newDecoder()
				}
				if err := decoders[index%connectionCount](blocks[blockIndex]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
