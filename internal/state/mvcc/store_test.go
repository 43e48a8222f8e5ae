package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"pgregory.net/rapid"

	"quorate/internal/kv"
)

func putKey(store *Store, key, value []byte) int64 {
	transaction := store.Begin()
	transaction.Put(key, value, 0)
	return transaction.Commit()
}

func deleteKeys(store *Store, key, end []byte) int64 {
	transaction := store.Begin()
	transaction.DeleteRange(key, end, nil)
	return transaction.Commit()
}

// enforceHistoryBudget compacts as the state machine does.
func enforceHistoryBudget(t reporter, store *Store, budgetBytes int64) {
	if revision := store.FindCompactionRevision(budgetBytes); revision != 0 {
		checkError(t, "Compact", store.Compact(revision), nil)
	}
}

func TestHistoricalReadsOfLongVersionChain(t *testing.T) {
	// The chain is longer than the range of the depth counter.
	const lastRevision = 1<<chainDepthBits + 5000
	store, key := New(), []byte("lock")
	for revision := int64(2); revision <= lastRevision; revision++ {
		if revision%3 == 0 {
			deleteKeys(store, key, nil)
		} else {
			putKey(store, key, nil)
		}
	}
	for _, firstRevision := range []int64{2, 4321} {
		checkError(t, "Compact", store.Compact(firstRevision), nil)
		maintainFully(store)
		for revision := firstRevision; revision <= lastRevision; revision++ {
			view, err := store.OpenView(revision)
			checkError(t, "OpenView", err, nil)
			if kv, found := view.Get(key); found != (revision%3 != 0) || found && kv.ModRevision != revision {
				t.Fatalf("Get at revision %d returned %+v", revision, kv)
			}
			view.Close()
		}
	}
}

func TestMemoryStaysBoundedUnderChurn(t *testing.T) {
	const keyCount, budgetBytes = 10_000, 256 << 10
	storeLimits := defaultLimits
	storeLimits.maxSlabBytes = 16 << 10
	store, random, value := newStore(storeLimits), rand.New(rand.NewPCG(1, 0)), make([]byte, 256)
	for i := range keyCount {
		putKey(store, fmt.Appendf(nil, "data/%d", i), value)
	}
	maxBytes := store.GetSizes().LiveBytes*5/4 + budgetBytes
	for i := range 60_000 {
		lockKey := fmt.Appendf(nil, "lock/%d", i)
		putKey(store, lockKey, nil)
		putKey(store, fmt.Appendf(nil, "data/%d", random.IntN(keyCount)), value)
		deleteKeys(store, lockKey, nil)
		if i%100 == 0 {
			enforceHistoryBudget(t, store, budgetBytes)
		}
		store.ReclaimMemory()
		if allocatedBytes := store.GetSizes().AllocatedBytes; allocatedBytes > maxBytes {
			t.Fatalf("allocatedBytes is %d after %d iterations, expected at most %d", allocatedBytes, i, maxBytes)
		}
	}
}

func TestReclamationKeepsUpWithLargeBatches(t *testing.T) {
	storeLimits := defaultLimits
	storeLimits.maxSlabBytes = 16 << 10
	for name, maintain := range maintenanceMethods {
		store, random, value := newStore(storeLimits), rand.New(rand.NewPCG(1, 0)), make([]byte, 256)
		for range 60 {
			for range 2000 {
				putKey(store, fmt.Appendf(nil, "data/%d", random.IntN(10_000)), value)
			}
			enforceHistoryBudget(t, store, 0)
			maintain(store)
		}
		if sizes := store.GetSizes(); sizes.AllocatedBytes > 2*sizes.LiveBytes {
			t.Errorf("%s: sizes are %+v, expected AllocatedBytes of at most twice LiveBytes", name, sizes)
		}
	}
}

func TestIncrementalMaintenanceSpreadsCompaction(t *testing.T) {
	const eventCount = 10_000
	store, key := New(), []byte("key")
	for range eventCount {
		putKey(store, key, key)
		store.ReclaimMemoryIncrementally()
	}
	checkError(t, "Compact", store.Compact(store.GetRevision()), nil)
	writeCount := 0
	for h := &store.state.Load().history; h.firstSequence < eventCount && writeCount < eventCount; writeCount++ {
		putKey(store, key, key)
		checkEqual(t, "hasMore", store.ReclaimMemoryIncrementally(), false)
	}
	if writeCount < eventCount/100 || writeCount > eventCount/4 {
		t.Fatalf("%d events expired during %d writes, expected 4 to 100 per write", eventCount, writeCount)
	}
}

func TestIncrementalMaintenanceStaysNearWriteRateUnderLoad(t *testing.T) {
	const eventCount, writesPerStep = 100_000, 256
	store, key := New(), []byte("key")
	for range eventCount {
		putKey(store, key, key)
	}
	store.ReclaimMemoryIncrementally()
	checkError(t, "Compact", store.Compact(store.GetRevision()), nil)
	for h := &store.state.Load().history; h.firstSequence < eventCount/2; {
		for range writesPerStep {
			putKey(store, key, key)
		}
		previousSequence := h.firstSequence
		store.ReclaimMemoryIncrementally()
		if expiredCount := h.firstSequence - previousSequence; expiredCount < writesPerStep || expiredCount > 2*writesPerStep {
			t.Fatalf("%d events expired after %d writes, expected 1 to 2 per write", expiredCount, writesPerStep)
		}
	}
}

func TestLargeValueIsCollectedAfterEarlierViewCloses(t *testing.T) {
	h, key, value := newHarness(t, defaultLimits), []byte("large"), bytes.Repeat([]byte("v"), 3<<20)
	putKey(h.store, key, value)
	view := h.openView(0)
	kv, _ := view.Get(key)
	firstByte := weak.Make(&kv.Value[0])
	putKey(h.store, key, nil)
	checkError(t, "Compact", h.store.Compact(putKey(h.store, key, nil)), nil)
	maintainFully(h.store)
	kv, _ = view.Get(key)
	checkEqual(t, "equality of the value in the open view", bytes.Equal(kv.Value, value), true)

	// A view opened after the compaction must not delay reclamation.
	defer h.openView(0).Close()
	view.Close()
	maintainFully(h.store)
	runtime.GC()
	checkEqual(t, "weak pointer to the compacted value", firstByte.Value(), nil)
	runtime.KeepAlive(h)
}

func TestLargeValuesSurviveRestore(t *testing.T) {
	h := newHarness(t, defaultLimits)
	for i, size := range []int{10, 3 << 19, 10, 256<<10 - 100, 5 << 20, 3 << 19} {
		transaction := h.store.Begin()
		h.putKey(transaction, []byte{'k', byte(i % 4)}, bytes.Repeat([]byte{byte(i)}, size), 0)
		h.commitTransaction(transaction)
	}
	checkError(t, "Restore", h.store.Restore(h.store.Capture().BuildImage(), nil), nil)
	h.checkContent()
}

func TestVersionIDsNameOneVersion(t *testing.T) {
	key, store, other := []byte("key"), New(), New()
	putValue := func(target *Store, value string) {
		transaction := target.Begin()
		transaction.Put(key, []byte(value), 0)
		transaction.Commit()
	}
	readVersionID := func(points PointReader) uint64 {
		defer points.Close()
		return points.ReadKey(key, HashKey(key), new(KeyValue))
	}
	putValue(store, "first")
	firstID, earlier := readVersionID(store.OpenPointReader()), store.OpenPointReader()
	checkEqual(t, "ID of a repeated read", readVersionID(store.OpenPointReader()), firstID)
	putValue(store, "second")
	secondID := readVersionID(store.OpenPointReader())
	checkEqual(t, "ID of a replaced version", readVersionID(earlier), 0)
	// The restored version has the sequence and the revision of the first.
	putValue(other, "third")
	checkError(t, "Restore", store.Restore(other.Capture().BuildImage(), nil), nil)
	ids := []uint64{0, firstID, secondID, readVersionID(store.OpenPointReader())}
	checkEqual(t, "number of distinct IDs", len(slices.Compact(slices.Sorted(slices.Values(ids)))), len(ids))
}

func TestImportKeepsRevisionsInAnyOrder(t *testing.T) {
	var hashes []uint64
	for seed := range uint64(2) {
		h := newHarness(t, smallLimits)
		h.store.Import(KeyValue{Key: []byte("key/7"), Value: []byte("replaced"), CreateRevision: 1, ModRevision: 1})
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(500) {
			kv := KeyValue{Key: fmt.Appendf(nil, "key/%d", i), Value: []byte("value"), CreateRevision: int64(i + 2), ModRevision: int64(2*i + 2), Version: int64(i + 1), Lease: int64(-i)}
			h.store.Import(kv)
			h.model.keys[string(kv.Key)] = kv
		}
		h.store.AdvanceRevision(1 << 51)
		h.model.revision, h.model.compactRevision = 1<<51, 1<<51
		h.checkContent()
		checkError(t, "Restore", h.store.Restore(h.store.Capture().BuildImage(), nil), nil)
		transaction := h.store.Begin()
		h.putKey(transaction, []byte("key/7"), nil, 0)
		h.commitTransaction(transaction)
		h.checkContent()
		hashes = append(hashes, h.store.GetHash())
	}
	checkEqual(t, "hash of the second import order", hashes[1], hashes[0])
}

func TestHashCoversEveryField(t *testing.T) {
	names := map[uint64]string{}
	for name, change := range map[string]func(*KeyValue){
		"none":           func(*KeyValue) {},
		"key":            func(kv *KeyValue) { kv.Key = []byte("other") },
		"value":          func(kv *KeyValue) { kv.Value = []byte("other") },
		"createRevision": func(kv *KeyValue) { kv.CreateRevision++ },
		"modRevision":    func(kv *KeyValue) { kv.ModRevision++ },
		"version":        func(kv *KeyValue) { kv.Version++ },
		"lease":          func(kv *KeyValue) { kv.Lease++ },
	} {
		store, kv := New(), KeyValue{Key: []byte("key"), Value: []byte("value"), CreateRevision: 2, ModRevision: 5, Version: 2, Lease: 7}
		change(&kv)
		store.Import(kv)
		for _, revision := range []int64{10, 11} {
			store.AdvanceRevision(revision)
			checkEqual(t, "change with the same hash as "+name, names[store.GetHash()], "")
			names[store.GetHash()] = name
		}
	}
}

func TestImagesShareSealedSlabs(t *testing.T) {
	store := buildImageTestStore()
	first := store.Capture().BuildImage()
	checkError(t, "Restore", store.Restore(first, nil), nil)
	deleteKeys(store, nil, noUpperBound)
	second := store.Capture().BuildImage()
	for i, chunk := range first.Chunks {
		if !slices.ContainsFunc(second.Chunks, func(other []byte) bool { return &other[0] == &chunk[0] && len(other) == len(chunk) }) {
			t.Fatalf("chunk %d of the first image is missing from the second", i)
		}
	}
}

// buildImageTestStore returns a store with dead records, moved records, tombstones and history.
func buildImageTestStore() *Store {
	store, random := newStore(smallLimits), rand.New(rand.NewPCG(1, 0))
	for i := range 400 {
		if key := fmt.Appendf(nil, "key/%d", random.IntN(100)); i%4 == 0 {
			deleteKeys(store, key, nil)
		} else {
			putKey(store, key, key)
		}
	}
	_ = store.Compact(store.GetRevision() - 50)
	maintainFully(store)
	return store
}

func cloneImage(image kv.Image) kv.Image {
	clone := kv.Image{Metadata: bytes.Clone(image.Metadata)}
	for _, chunk := range image.Chunks {
		clone.Chunks = append(clone.Chunks, bytes.Clone(chunk))
	}
	return clone
}

func TestRestoreRejectsMalformedImage(t *testing.T) {
	store := buildImageTestStore()
	expectedHash := store.GetHash()
	for name, damage := range map[string]func(*kv.Image){
		"empty":              func(image *kv.Image) { *image = kv.Image{} },
		"unknown version":    func(image *kv.Image) { image.Metadata[0]++ },
		"truncated metadata": func(image *kv.Image) { image.Metadata = image.Metadata[:len(image.Metadata)-1] },
		"trailing metadata":  func(image *kv.Image) { image.Metadata = append(image.Metadata, 0) },
		"missing chunk":      func(image *kv.Image) { image.Chunks = image.Chunks[1:] },
		"empty chunk":        func(image *kv.Image) { image.Chunks[0] = nil },
		"truncated chunk":    func(image *kv.Image) { image.Chunks[0] = image.Chunks[0][:len(image.Chunks[0])-1] },
		"duplicate chunk":    func(image *kv.Image) { image.Chunks[0] = image.Chunks[1] },
		"changed keys": func(image *kv.Image) {
			for i, chunk := range image.Chunks {
				image.Chunks[i] = bytes.ReplaceAll(chunk, []byte("key"), []byte("kez"))
			}
		},
	} {
		image := cloneImage(store.Capture().BuildImage())
		damage(&image)
		checkError(t, "Restore with "+name, store.Restore(image, nil), ErrMalformedImage)
		checkEqual(t, "hash after a failed Restore", store.GetHash(), expectedHash)
	}
}

// A changed byte in a dead or replaced record is the checksum's to detect, so Restore may accept it.
func TestRestoreOfCorruptImageFailsOrKeepsInvariants(t *testing.T) {
	original := buildImageTestStore().Capture().BuildImage()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 10 {
			image := cloneImage(original)
			parts := append([][]byte{image.Metadata}, image.Chunks...)
			part := parts[random.IntN(len(parts))]
			part[random.IntN(len(part))] ^= 1 << random.IntN(8)
			store := newStore(smallLimits)
			if err := store.Restore(image, nil); err != nil {
				checkError(t, "Restore", err, ErrMalformedImage)
				continue
			}
			checkInvariants(t, store.state.Load())
			store.AdvanceRevision(deleteKeys(store, nil, noUpperBound) + 1)
			maintainFully(store)
			checkInvariants(t, store.state.Load())
		}
	})
}

func TestReadHistoryStopsWhenVisitReturnsFalse(t *testing.T) {
	store, visitCount := buildImageTestStore(), 0
	checkError(t, "ReadHistory", store.ReadHistory(store.GetCompactRevision(), math.MaxInt64, nil, func(*Event) bool {
		visitCount++
		return visitCount < 3
	}), nil)
	checkEqual(t, "visitCount", visitCount, 3)
}

func TestPointOperationsDoNotAllocate(t *testing.T) {
	store, key := New(), []byte("key")
	// The result is an integer average, which excludes the occasional slab and event chunk.
	checkEqual(t, "allocations per iteration", testing.AllocsPerRun(10_000, func() {
		putKey(store, key, key)
		store.GetLatest(key)
		deleteKeys(store, key, nil)
		store.ReclaimMemory()
	}), 0)
}
