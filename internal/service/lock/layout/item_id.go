package layout

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"time"
)

// itemIDEncoding keeps the order of its inputs.
var itemIDEncoding = base32.HexEncoding.WithPadding(base32.NoPadding)

// GenerateItemID returns a unique ID for an item of a work queue: the time in milliseconds and 80 random bits.
// The time only makes recent items neighbors in the store's tree, which saves apply its cache misses.
func GenerateItemID() string {
	const timeBytes = 6
	var id [16]byte
	//nolint:forbidigo // A wrong clock affects only the locality.
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<(64-8*timeBytes))
	_, _ = rand.Read(id[timeBytes:]) // It never fails.
	return itemIDEncoding.EncodeToString(id[:])
}
