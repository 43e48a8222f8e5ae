package fsm

import (
	"bytes"
	"slices"
	"testing"

	"quorate/internal/state/auth"
)

func TestPrefetchChangesNoResult(t *testing.T) {
	plain, prefetching := buildFleetMachine(t, fleetLeaseCount, true), buildFleetMachine(t, fleetLeaseCount, true)
	commands := slices.Concat(plain.generateCommands("locks")[:4000], plain.generateCommands("puts")[:40000])
	// These transactions are decoded in advance, and refused before apply uses the result.
	plain.caller = auth.Identity{Name: "carol"}
	for index := 0; index < len(commands); index += 7 {
		commands[index] = plain.buildCommand(buildTxn(buildPut("a", 0)))
	}
	// Each group reuses the memory of the previous one, as decompressed entries do.
	var buffers [MaxDecodedCommands][]byte
	for group := range slices.Chunk(commands, len(buffers)) {
		for index, command := range group {
			buffers[index] = append(buffers[index][:0], command...)
		}
		prefetching.DecodeCommands(buffers[:len(group)])
		for _, command := range group {
			var expected, actual Result
			plain.Apply(command, &expected)
			prefetching.ApplyDecoded(1, func(result *Result) { actual = *result })
			if !bytes.Equal(actual.Response, expected.Response) || actual.Revision != expected.Revision {
				t.Fatalf("result of %q is %+v, expected %+v", command, actual, expected)
			}
		}
	}
	if actual, expected := prefetching.GetHash(), plain.GetHash(); actual != expected {
		t.Fatalf("hash is %x, expected %x", actual, expected)
	}
}
