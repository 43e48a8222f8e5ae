package peer

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/s2"

	"quorate/internal/raft"
)

// FuzzReadFrame requires that the accepted frames encode to the bytes that were consumed.
func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, kindPing), kindData, []byte("payload")), false)
	f.Add(appendLengthChecksum(appendFrame(nil, kindPing)), true)
	f.Add(appendFrame(nil, kindData, make([]byte, raft.MinSharedDataBytes)), false)
	f.Fuzz(func(t *testing.T, input []byte, hasLengthChecksum bool) {
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(input)), hasLengthChecksum: hasLengthChecksum}
		for encoded := []byte{}; ; {
			kind, payload, err := reader.readFrame(maxHelloBytes)
			if err != nil {
				return
			}
			header := appendFrameHeader(nil, kind, [][]byte{payload})
			if hasLengthChecksum {
				header = appendLengthChecksum(header)
			}
			if encoded = append(append(encoded, header...), payload...); !bytes.HasPrefix(input, encoded) {
				t.Fatalf("accepted frames encode to %x, expected a prefix of %x", encoded, input)
			}
		}
	})
}

// FuzzDecompressPayload requires that no block yields more than the limit.
func FuzzDecompressPayload(f *testing.F) {
	const maxBytes = 100
	f.Add(s2.Encode(nil, make([]byte, maxBytes)))
	f.Add(s2.Encode(nil, make([]byte, maxBytes+1)))
	f.Fuzz(func(t *testing.T, block []byte) {
		if payload, err := decompressPayload(block, maxBytes); err == nil && len(payload) > maxBytes {
			t.Fatalf("payload has %d bytes, expected at most %d", len(payload), maxBytes)
		}
	})
}

// FuzzHello requires that, whatever a peer answers, discovery chooses only the member at the replica's own address.
func FuzzHello(f *testing.F) {
	f.Add([]byte(`{"clusterID":1,"memberID":2,"isConfirmed":true,"membership":[{"id":1,"peerAddress":"a:1"},{"id":2,"peerAddress":"b:1"}]}`))
	f.Add([]byte(`{"name":"n2","seeds":[{"name":"n1","peerAddress":"a:1"},{"name":"n2","peerAddress":"b:1"}]}`))
	seeds := raft.Membership{{Name: "n1", PeerAddress: "a:1"}, {Name: "n2", PeerAddress: "b:1"}}
	transport := &Transport{options: Options{Name: "n1", PeerAddress: "a:1", Seeds: seeds}}
	f.Fuzz(func(t *testing.T, payload []byte) {
		remote, err := readHello(bytes.NewReader(appendFrame([]byte(preamble), kindHello, payload)))
		if err != nil {
			return
		}
		identity, err := NewDiscovery(&transport.options, nil).chooseIdentity(&observations{responses: map[string]hello{"b:1": remote}})
		committed, _ := findMemberAt(identity.Membership, "a:1")
		latest, _ := findMemberAt(remote.Log.Membership, "a:1")
		if err == nil && identity.MemberID != committed.ID && identity.MemberID != latest.ID {
			t.Fatalf("member ID is %x, expected %x or %x", identity.MemberID, committed.ID, latest.ID)
		}
	})
}
