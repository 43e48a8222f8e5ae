package http2

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestStreamTableKeepsStreamsWhileItGrows(t *testing.T) {
	var table StreamTable[uint32]
	var openIDs []uint32
	random := rand.New(rand.NewPCG(1, 2))
	for streamID := uint32(1); streamID < 20_000; streamID += 2 {
		table.AddStream(streamID, new(streamID))
		for openIDs = append(openIDs, streamID); len(openIDs) > int(streamID/40); {
			index := random.IntN(len(openIDs))
			removedID := openIDs[index]
			found := table.GetStream(removedID)
			if table.RemoveStream(removedID); found == nil || *found != removedID || table.GetStream(removedID) != nil {
				t.Fatalf("stream %d is %v before its removal and %v after it", removedID, found, table.GetStream(removedID))
			}
			openIDs = slices.Delete(openIDs, index, index+1)
		}
	}
	if iteratedCount := len(slices.Collect(table.IterateStreams())); iteratedCount != len(openIDs) || table.Count != len(openIDs) || len(table.slots) != maxSlotCount {
		t.Errorf("table yields %d streams, counts %d and has %d slots, expected %d streams and %d slots", iteratedCount, table.Count, len(table.slots), len(openIDs), maxSlotCount)
	}
}
