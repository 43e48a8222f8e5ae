package raft

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestMemoryLogMatchesSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := memoryLog{arena: newDataArena(32 << 20)}
		baseIndex := rapid.Uint64Range(0, 600).Draw(t, "baseIndex")
		log.resetLog(Position{Index: baseIndex}, nil)
		var expected []Entry
		drawCount := func(t *rapid.T) int { return rapid.IntRange(0, len(expected)).Draw(t, "count") }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for count := range rapid.IntRange(1, 300).Draw(t, "count") {
					entry := Entry{Index: baseIndex + uint64(len(expected)) + 1, Data: bytes.Repeat([]byte{byte(count)}, count%7*MinSharedDataBytes/5)}
					received := entry
					received.Data = bytes.Clone(entry.Data)
					log.appendEntry(received)
					if len(received.Data) < MinSharedDataBytes {
						// The driver reuses this buffer.
						clear(received.Data)
					}
					expected = append(expected, entry)
				}
			},
			"truncate": func(t *rapid.T) {
				expected = expected[:drawCount(t)]
				log.truncateAfter(baseIndex + uint64(len(expected)))
			},
			"discard": func(t *rapid.T) {
				count := drawCount(t)
				expected, baseIndex = expected[count:], baseIndex+uint64(count)
				log.discardThrough(baseIndex)
				log.arena.releaseThrough(baseIndex)
			},
			"": func(t *rapid.T) {
				actual := log.copyEntries(nil, baseIndex, log.lastIndex)
				if len(actual) != len(expected) || (len(actual) > 0 && !reflect.DeepEqual(actual, expected)) {
					t.Fatalf("log has %d entries that differ from the %d expected", len(actual), len(expected))
				}
				count, byteCount := drawCount(t), int64(0)
				for _, entry := range expected[:count] {
					byteCount += int64(len(entry.Data)) + entryOverheadBytes
				}
				if index := log.findIndexWithinBytes(baseIndex, byteCount); index != baseIndex+uint64(count) {
					t.Fatalf("index within %d bytes is %d, expected %d", byteCount, index, baseIndex+uint64(count))
				}
			},
		})
	})
}

func FuzzDecodeMessage(f *testing.F) {
	entries := []Entry{{Index: 7, Term: 2, LogTime: 3, Type: EntryTick, Data: []byte("data")}}
	f.Add((&Message{Type: MessageAppend, Term: 2, IsVerified: true, Entries: entries, Proposals: entries}).AppendEncoded(nil))
	f.Add((&Message{Type: MessageProbe, Probe: Probe{EchoTime: 1, HoldDuration: 2, Delay: 3, AbandonedTerm: 4, IsRecipientSlow: true}}).AppendEncoded(nil))
	f.Add([]byte{messageFormatVersion})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Message
		if first.Decode(encoded) != nil {
			return
		}
		if err := second.Decode(first.AppendEncoded(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("round trip gave %+v, %v; expected %+v", second, err, first)
		}
	})
}

func TestEncodePartsMatchesAppendEncoded(t *testing.T) {
	var entries []Entry
	for index, length := range []int{MinSharedDataBytes, 0, MinSharedDataBytes - 1, 100_000, 100_001, 7} {
		entries = append(entries, Entry{Index: uint64(index + 1), Data: bytes.Repeat([]byte{byte(index)}, length)})
	}
	message := Message{Type: MessageAppend, Term: 2, Entries: entries, Proposals: entries[:4]}
	for _, capacity := range []int{0, 100, 1 << 20} {
		parts := message.EncodeParts(make([]byte, 0, capacity))
		if !bytes.Equal(slices.Concat(parts...), message.AppendEncoded(nil)) {
			t.Errorf("with a buffer of capacity %d, the parts differ from the encoded message", capacity)
		}
		if &parts[1][0] != &entries[0].Data[0] {
			t.Errorf("with a buffer of capacity %d, data of MinSharedDataBytes was copied", capacity)
		}
	}
}
