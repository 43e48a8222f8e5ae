package codec

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// A value verifies itself, so any process can check any read without shared state:
//
//	| timestamp (8) | pseudo-random filler | XXH3 of the preceding bytes, seeded with the key's XXH3 (8) |
//
// The timestamp is the write's scheduled send time in Unix nanoseconds.
const (
	timestampBytes = 8
	checksumBytes  = 8
	// MinValueBytes is the size of a value without filler.
	MinValueBytes = timestampBytes + checksumBytes
)

// AppendValue appends an incompressible value of size >= MinValueBytes bytes for key.
func AppendValue(buffer, key []byte, size int, timestamp int64) []byte {
	start := len(buffer)
	keyHash := xxh3.Hash(key)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(timestamp))
	var filler rand.PCG
	filler.Seed(keyHash, uint64(timestamp))
	checksumOffset := start + size - checksumBytes
	for len(buffer) < checksumOffset {
		buffer = binary.LittleEndian.AppendUint64(buffer, filler.Uint64())
	}
	buffer = buffer[:checksumOffset]
	return binary.LittleEndian.AppendUint64(buffer, xxh3.HashSeed(buffer[start:], keyHash))
}

// VerifyValue reports whether AppendValue built value for key, and returns its timestamp.
func VerifyValue(key, value []byte) (timestamp int64, isValid bool) {
	if len(value) < MinValueBytes {
		return 0, false
	}
	checksumOffset := len(value) - checksumBytes
	checksum := xxh3.HashSeed(value[:checksumOffset], xxh3.Hash(key))
	return int64(binary.LittleEndian.Uint64(value)), checksum == binary.LittleEndian.Uint64(value[checksumOffset:])
}

// IndexDigits is the width of the decimal index in a key, so that keys sort by index.
const IndexDigits = 8

// MaxKeyCount is the number of distinct indexes.
const MaxKeyCount = 100_000_000

// AppendKey appends prefix and the zero-padded index.
func AppendKey(buffer []byte, prefix string, index int) []byte {
	buffer = append(append(buffer, prefix...), "00000000"...)
	for position := len(buffer) - 1; index > 0; position-- {
		buffer[position] += byte(index % 10)
		index /= 10
	}
	return buffer
}

// ParseKey is the inverse of AppendKey.
func ParseKey(key []byte, prefix string) (index int, isValid bool) {
	if len(key) != len(prefix)+IndexDigits || string(key[:len(prefix)]) != prefix {
		return 0, false
	}
	for _, digit := range key[len(prefix):] {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		index = index*10 + int(digit-'0')
	}
	return index, true
}
