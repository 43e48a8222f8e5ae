package replica

import (
	"encoding/binary"

	"quorate/internal/platform/cacheline"
	"quorate/internal/raft"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
)

// maxPrefetchedBytes of an entry, which another core has written, hold two batches of small commands.
const maxPrefetchedBytes = 4 << 10

// entryContent describes an entry of type raft.EntryCommands.
type entryContent struct {
	// commandCount excludes the hash reports.
	commandCount int
	payloadBytes int
	hashReports  [][]byte
	unpacker     command.Unpacker
}

// undecodedCommand is data or, if that is nil, the next command of the content at contentIndex.
type undecodedCommand struct {
	data         []byte
	contentIndex int
}

// entryReader splits entries into commands. It reads ahead, so that the commands of small entries are decoded together.
type entryReader struct {
	unreadEntries []raft.Entry
	decompressed  payloadBuffer
	// contents and commands belong to the entries that were read last. The elements before each index have been taken.
	contents                   []entryContent
	commands                   []undecodedCommand
	contentIndex, commandIndex int
}

// takeContent advances to the next entry of type raft.EntryCommands. The commands of the previous one must have been applied.
func (r *entryReader) takeContent() *entryContent {
	if r.contentIndex == len(r.contents) {
		r.readEntries()
	}
	r.contentIndex++
	return &r.contents[r.contentIndex-1]
}

func (r *entryReader) readEntries() {
	*r = entryReader{unreadEntries: r.unreadEntries, decompressed: r.decompressed[:0], contents: r.contents[:0], commands: r.commands[:0]}
	for ; len(r.unreadEntries) > 0 && len(r.commands) < fsm.MaxDecodedCommands; r.unreadEntries = r.unreadEntries[1:] {
		if r.unreadEntries[0].Type != raft.EntryCommands {
			continue
		}
		cacheline.PrefetchBytes(r.unreadEntries[0].Data, maxPrefetchedBytes)
		payload := r.decompressed.readCommands(&r.unreadEntries[0])
		if len(payload) > 0 && payload[0] == packedMarker {
			r.addPackedEntry(payload)
			continue
		}
		content := entryContent{payloadBytes: len(payload)}
		for len(payload) > 0 {
			var next payloadItem
			if next, payload = cutCommand(payload); next.isHashReport {
				content.hashReports = append(content.hashReports, next.data)
			} else {
				r.commands = append(r.commands, undecodedCommand{data: next.data})
				content.commandCount++
			}
		}
		r.contents = append(r.contents, content)
	}
}

func (r *entryReader) addPackedEntry(payload []byte) {
	content := entryContent{commandCount: int(binary.LittleEndian.Uint16(payload[1:])), payloadBytes: len(payload)}
	content.unpacker.Remaining = payload[packedHeaderBytes:]
	for range content.commandCount {
		r.commands = append(r.commands, undecodedCommand{contentIndex: len(r.contents)})
	}
	r.contents = append(r.contents, content)
}

// applyCommands is machine.ApplyDecoded for the next count commands of the current entry.
func (r *entryReader) applyCommands(machine *fsm.Machine, count int, receiveResult func(*fsm.Result)) {
	for count > 0 {
		r.decodeIfNeeded(machine)
		appliedCount := min(count, machine.GetDecodedCount())
		machine.ApplyDecoded(appliedCount, receiveResult)
		count -= appliedCount
	}
}

// decodeIfNeeded makes sure that machine has a decoded command. The current entry must have one left.
func (r *entryReader) decodeIfNeeded(machine *fsm.Machine) {
	if machine.GetDecodedCount() > 0 {
		return
	}
	// Batches of equal length leave no short one, whose cache misses would not overlap.
	remaining := r.commands[r.commandIndex:]
	batch := remaining[:len(remaining)/((len(remaining)-1)/fsm.MaxDecodedCommands+1)]
	for _, next := range batch {
		if next.data != nil {
			machine.DecodeCommand(next.data)
		} else {
			machine.DecodePacked(&r.contents[next.contentIndex].unpacker)
		}
	}
	cacheline.PrefetchBytes(r.contents[batch[len(batch)-1].contentIndex].unpacker.Remaining, maxPrefetchedBytes)
	machine.PrefetchState()
	clear(batch)
	r.commandIndex += len(batch)
}
