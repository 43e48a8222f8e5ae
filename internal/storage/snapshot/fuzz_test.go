package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/testutil"
)

// FuzzReadStream gives any description and blobs valid checksums, so that they reach the decoder.
func FuzzReadStream(f *testing.F) {
	f.Add([]byte(`{"position":{"Index":7},"membership":[{"id":1}],"blobs":[{"length":2},{"length":0},{"length":3}]}`), []byte("abcde"))
	f.Add([]byte(`{"blobs":[{"length":9223372036854775807},{"length":-1}]}`), []byte{})
	f.Fuzz(func(t *testing.T, encodedDescription, blobs []byte) {
		stream := binary.LittleEndian.AppendUint32([]byte(streamMagic), formatVersion)
		stream = append(binary.LittleEndian.AppendUint32(stream, uint32(len(encodedDescription))), encodedDescription...)
		stream = binary.LittleEndian.AppendUint64(stream, xxh3.Hash(stream))
		body := append(slices.Clone(blobs), make([]byte, -(len(stream)+len(blobs))&(streamAlignment-1))...)
		trailer := sha256.Sum256(slices.Concat(stream, body))
		decoded, err := Read(bytes.NewReader(slices.Concat(stream, body, trailer[:])))
		if errors.Is(err, ErrDamaged) {
			return
		}
		testutil.RequireNoError(t, err)
		if content := slices.Concat(decoded.listBlobs()...); !bytes.HasPrefix(body, content) {
			t.Fatalf("blobs are %q, expected a prefix of %q", content, body)
		}
	})
}
