package batchrpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/cacheline"
	"quorate/internal/wire"
)

// A stream's dictionary holds recent response bodies at the receiver, so that the sender can name one instead of
// repeating it. A reference replaces only bytes: the sender has evaluated and authorized each request as usual.
//
// The dictionary is a ring of chunks. An entry is a length (varint) and a body, and lies in one chunk. Its
// position counts the bytes before it, and a reference is its position modulo dictionaryBytes.
const (
	referenceBytes  = 3
	dictionaryBytes = 1 << (8 * referenceBytes)
	chunkBytes      = 128 << 10
	chunkCount      = dictionaryBytes / chunkBytes
	// A shorter body saves too little for the cost of a lookup.
	minEntryBodyBytes = 32
	maxEntryBodyBytes = chunkBytes / 2
)

// allocateEntry returns the position of a further entry, and advances endPosition past it.
func allocateEntry(endPosition *uint64, bodyBytes int) (position uint64) {
	entryBytes := uint64(protowire.SizeBytes(bodyBytes))
	if position = *endPosition; position%chunkBytes+entryBytes > chunkBytes {
		position += chunkBytes - position%chunkBytes
	}
	*endPosition = position + entryBytes
	return position
}

// dictionary is the receiver's end. The bodies that it returns stay valid until releaseBodies.
type dictionary struct {
	chunks      [][]byte
	endPosition uint64
	// replacedChunk may still back a body, and spareChunk does not.
	replacedChunk, spareChunk []byte
}

func (d *dictionary) releaseBodies() {
	if d.replacedChunk != nil {
		d.spareChunk, d.replacedChunk = d.replacedChunk[:0], nil
	}
}

// storeBody requires at most maxEntryBodyBytes.
func (d *dictionary) storeBody(body []byte) {
	position := allocateEntry(&d.endPosition, len(body))
	index := int(position / chunkBytes % chunkCount)
	if index == len(d.chunks) {
		d.chunks = append(d.chunks, nil)
	}
	if position%chunkBytes == 0 {
		d.chunks[index], d.replacedChunk, d.spareChunk = slices.Grow(d.spareChunk, chunkBytes), d.chunks[index], nil
	}
	d.chunks[index] = protowire.AppendBytes(d.chunks[index], body)
}

// findEntry returns the bytes from the entry at reference on, and starts to load them.
func (d *dictionary) findEntry(reference int) (entry []byte, isFound bool) {
	index, offset := reference/chunkBytes, reference%chunkBytes
	if index >= len(d.chunks) || offset >= len(d.chunks[index]) {
		return nil, false
	}
	entry = d.chunks[index][offset:]
	cacheline.PrefetchBytes(entry, 1)
	return entry, true
}

// decodeEntry returns the body of a result of findEntry.
func decodeEntry(entry []byte) (body []byte, isValid bool) {
	scanner := wire.Scanner{Remaining: entry}
	body = scanner.ReadBytes()
	return body, !scanner.IsMalformed
}

const (
	// A bucket is one cache line. All of them take 2 MiB, and have a slot for each 128 bytes of the dictionary.
	slotsPerBucket = 4
	bucketCount    = 32 << 10
	// A position of 48 bits lasts for 256 TiB of stored bodies. A stream stores none after that.
	positionMask = 1<<48 - 1
	// If references save less than 1/minSavingDivisor of dictionaryBytes of bodies, the index ignores bypassFactor times as many.
	minSavingDivisor = 16
	bypassFactor     = 15
)

// dictionaryIndex is the sender's end. It keeps a 95-bit digest instead of each body, so its memory is an eighth of the dictionary's.
//
// The digest is GMAC with a random key, and neither leaves the process. GMAC is a universal hash:
// two different bodies collide with a probability below 2^-79, even if a client chose both.
// A KeyResult has its VersionID as the digest, so a reference to it needs neither the body nor a hash of it.
type dictionaryIndex struct {
	mac     cipher.AEAD
	nonce   [12]byte
	digest  [16]byte
	lookup  indexLookup
	buckets *[bucketCount][slotsPerBucket]indexSlot
	// searchedBytes and savedBytes count the bodies and the references since the last decision on bypassBytes.
	searchedBytes, savedBytes, bypassBytes int
}

type indexLookup struct {
	bucket      *[slotsPerBucket]indexSlot
	digest, tag uint64
	bodyBytes   int
}

type indexSlot struct {
	digest uint64
	// taggedPosition has further bits of the digest above positionMask.
	taggedPosition uint64
}

func newDictionaryIndex() *dictionaryIndex {
	key := make([]byte, 16)
	rand.Read(key)
	x := &dictionaryIndex{buckets: new([bucketCount][slotsPerBucket]indexSlot)}
	block, err := aes.NewCipher(key)
	if err == nil {
		x.mac, err = cipher.NewGCM(block)
	}
	if err != nil {
		panic(fmt.Sprintf("create the dictionary's hash function: %v", err))
	}
	return x
}

// admitBody reports whether a body of bodyBytes may have an entry.
func (x *dictionaryIndex) admitBody(bodyBytes int, endPosition uint64) bool {
	return bodyBytes >= minEntryBodyBytes && bodyBytes <= maxEntryBodyBytes && endPosition <= positionMask-chunkBytes && !x.shouldBypass(bodyBytes)
}

// getKeyBucket returns the bucket of all versions of a key.
func (x *dictionaryIndex) getKeyBucket(keyHash uint64) *[slotsPerBucket]indexSlot {
	return &cacheline.RequireNonNil(x.buckets)[keyHash%bucketCount]
}

// findVersion is startLookup and finishLookup for the body of result. It returns bodyLiteral if that may have no entry.
func (x *dictionaryIndex) findVersion(result *KeyResult, bodyBytes int, endPosition *uint64) (mode bodyMode, position uint64) {
	if !x.admitBody(bodyBytes, *endPosition) {
		return bodyLiteral, 0
	}
	x.lookup = indexLookup{bucket: x.getKeyBucket(result.KeyHash), digest: result.VersionID, tag: result.KeyHash &^ positionMask, bodyBytes: bodyBytes}
	return x.finishLookup(endPosition)
}

// startLookup reports whether body may have an entry. If so, finishLookup must follow. The bucket is loaded meanwhile.
func (x *dictionaryIndex) startLookup(body []byte, endPosition uint64) bool {
	if !x.admitBody(len(body), endPosition) {
		return false
	}
	x.mac.Seal(x.digest[:0], x.nonce[:], nil, body)
	digest, rest := binary.LittleEndian.Uint64(x.digest[:]), binary.LittleEndian.Uint64(x.digest[8:])
	// GMAC is linear, so without the product, bodies that differ in a counter would use only some of the buckets.
	const goldenRatioMultiplier = 0x9e3779b97f4a7c15
	x.lookup = indexLookup{bucket: &x.buckets[(rest+digest*goldenRatioMultiplier>>48)%bucketCount], digest: digest, tag: rest &^ positionMask, bodyBytes: len(body)}
	cacheline.PrefetchValue(x.lookup.bucket)
	return true
}

// finishLookup returns bodyReference and its position if the dictionary that ends at endPosition has the body.
// If it returns bodyStored, it has allocated an entry, and the caller must send the body in that mode.
func (x *dictionaryIndex) finishLookup(endPosition *uint64) (mode bodyMode, position uint64) {
	bucket, digest, tag, bodyBytes := x.lookup.bucket, x.lookup.digest, x.lookup.tag, x.lookup.bodyBytes
	replaced := &bucket[0]
	for index := range bucket {
		slot := &bucket[index]
		position = slot.taggedPosition & positionMask
		// An equal tag with another digest is usually an earlier version of the key.
		if slot.taggedPosition&^positionMask == tag {
			if slot.digest == digest && *endPosition/chunkBytes-position/chunkBytes < chunkCount {
				x.savedBytes += bodyBytes
				return bodyReference, position
			}
			replaced = slot
			break
		}
		if position < replaced.taggedPosition&positionMask {
			replaced = slot
		}
	}
	*replaced = indexSlot{digest: digest, taggedPosition: tag | allocateEntry(endPosition, bodyBytes)}
	return bodyStored, 0
}

func (x *dictionaryIndex) shouldBypass(bodyBytes int) bool {
	if x.bypassBytes > 0 {
		x.bypassBytes -= bodyBytes
		return true
	}
	if x.searchedBytes += bodyBytes; x.searchedBytes >= dictionaryBytes {
		if x.savedBytes < dictionaryBytes/minSavingDivisor {
			x.bypassBytes = bypassFactor * dictionaryBytes
		}
		x.searchedBytes, x.savedBytes = 0, 0
	}
	return false
}
