package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBackupImageHoldsExactlyTheReadableValues(t *testing.T) {
	for seed := range uint64(200) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newHarness(t, smallLimits)
		var values [][]byte
		for index := range 100 {
			transaction, key := h.store.Begin(), fmt.Append(nil, "key", random.IntN(10))
			if random.IntN(3) == 0 {
				h.deleteRangeLazily(transaction, key, fmt.Append(nil, "key", random.IntN(10)))
			} else {
				values = append(values, fmt.Appendf(nil, "<value %d>", index))
				h.putKey(transaction, key, values[len(values)-1], 0)
			}
			if h.commitTransaction(transaction); random.IntN(10) == 0 {
				h.compactHistory(h.model.revision - random.Int64N(3))
			} else if random.IntN(10) == 0 {
				h.store.ReclaimMemory()
			}
		}
		image := h.store.Capture().BuildBackupImage()
		var chunks [][]byte
		for index, chunk := range image.Chunks {
			chunks = append(chunks, bytes.Clone(image.RedactChunk(index, chunk)))
		}
		image.Chunks = chunks
		checkError(t, "Restore", h.store.Restore(image, nil), nil)
		isReadable := map[string]bool{}
		for revision := max(h.model.compactRevision, 1); revision <= h.model.revision; revision++ {
			view, keys := h.openView(revision), h.model.getKeysAt(revision)
			checkRange(t, view, keys, nil, noUpperBound, len(values))
			view.Close()
			for _, keyValue := range keys {
				isReadable[string(keyValue.Value)] = true
			}
		}
		content := slices.Concat(chunks...)
		for _, value := range values {
			checkEqual(t, fmt.Sprintf("presence of %s with seed %d", value, seed), bytes.Contains(content, value), isReadable[string(value)])
		}
		h.checkHistory(h.store.ReadHistory, h.model.compactRevision+1, h.model.revision)
	}
}
