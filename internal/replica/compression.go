package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"quorate/internal/raft"
	"quorate/internal/state/command"
)

// A proposal's payload may be compressedMarker followed by an S2 block of its commands.
// The proposer compresses it once, and the leader's link, every WAL and every retained log share the gain.
const (
	// compressedMarker starts no command: it would be an empty hash report.
	compressedMarker = 1
	// packedMarker would be a hash report of one byte. It precedes the number of commands
	// (2 bytes) and their form of command.Packer. An S2 block may contain that form.
	packedMarker      = 3
	packedHeaderBytes = 3
	// minCompressedBytes is the size below which a payload fits one packet and one WAL block anyway.
	minCompressedBytes = 1 << 10
	// skippedCompressionCount proposals are not compressed after one that did not shrink enough.
	skippedCompressionCount = 8
)

func isCompressed(payload []byte) bool { return len(payload) > 0 && payload[0] == compressedMarker }

// payloadBuffer backs the results of its methods.
type payloadBuffer []byte

// packPayload returns commands itself unless packing makes it shorter. It overwrites the buffer.
func (b *payloadBuffer) packPayload(packer *command.Packer, commands []byte) []byte {
	defer func() { *packer = command.Packer{} }()
	*b = append((*b)[:0], packedMarker, 0, 0)
	packed, commandCount := *b, 0
	for remaining := commands; len(remaining) > 0; commandCount++ {
		var next payloadItem
		if next, remaining = cutCommand(remaining); next.isHashReport {
			return commands
		}
		packed = packer.AppendPacked(packed, next.data)
	}
	if *b = packed; len(packed) >= len(commands) || commandCount > math.MaxUint16 {
		return commands
	}
	binary.LittleEndian.PutUint16(packed[1:], uint16(commandCount))
	return packed
}

// compressPayload returns commands itself unless compression saves a quarter. It overwrites the buffer.
func (b *payloadBuffer) compressPayload(commands []byte) []byte {
	if len(commands) < minCompressedBytes {
		return commands
	}
	*b = slices.Grow(append((*b)[:0], compressedMarker), s2.MaxEncodedLen(len(commands)))
	block := s2.Encode((*b)[1:cap(*b)], commands)
	if len(block) > len(commands)-len(commands)/4 {
		return commands
	}
	return (*b)[:1+len(block)]
}

// readCommands returns the commands of an entry of type raft.EntryCommands. It appends them to the buffer if they are compressed.
func (b *payloadBuffer) readCommands(entry *raft.Entry) []byte {
	_, payload := raft.DecodeProposal(entry)
	if !isCompressed(payload) {
		return payload
	}
	offset := len(*b)
	length, err := s2.DecodedLen(payload[1:])
	if err == nil {
		*b = slices.Grow(*b, length)[:offset+length]
		_, err = s2.Decode((*b)[offset:], payload[1:])
	}
	if err != nil {
		panic(fmt.Sprintf("decompress entry %d: %v", entry.Index, err))
	}
	return (*b)[offset:]
}

func (p *proposer) compressIfUseful(commands []byte) []byte {
	commands = p.packed.packPayload(&p.packer, commands)
	if p.remainingSkipCount > 0 {
		p.remainingSkipCount--
		return commands
	}
	payload := p.compressed.compressPayload(commands)
	if len(commands) >= minCompressedBytes && !isCompressed(payload) {
		p.remainingSkipCount = skippedCompressionCount
	}
	return payload
}
