package http2

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
)

const (
	// HeaderTableBytes is the default size of the HPACK table.
	HeaderTableBytes = 4096
	// MaxHeaderListBytes is the local SETTINGS_MAX_HEADER_LIST_SIZE.
	MaxHeaderListBytes    = 32 << 10
	headerOverheadBytes   = 32
	staticTableLength     = 61
	maxInternedFieldCount = 1024
	maxInternedFieldBytes = 1024
)

var errInvalidHeaderBlock = errors.New("invalid HPACK header block")

// HeaderField is a classified header. It is immutable, and shared between connections and calls.
type HeaderField struct {
	Name string
	// Value is already base64-decoded for a name that ends in "-bin".
	Value       string
	Kind        HeaderKind
	IsMalformed bool
}

func newHeaderField(name, value string) *HeaderField {
	field := &HeaderField{Name: name, Value: value, Kind: ClassifyHeader(name)}
	field.IsMalformed = !IsValidField(name, value)
	if strings.HasSuffix(name, "-bin") {
		decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(value, "="))
		field.Value, field.IsMalformed = string(decoded), field.IsMalformed || err != nil
	}
	return field
}

// HeaderEntry is an element of a header list or an HPACK table. The value of grpc-timeout
// differs in every call, so it is kept as a number, which needs no allocation.
type HeaderEntry struct {
	Field *HeaderField
	// Timeout is set for HeaderTimeout; it is negative if the value is malformed.
	Timeout   time.Duration
	SizeBytes int
}

var timeoutField = newHeaderField("grpc-timeout", "")

var staticTable = func() (table [staticTableLength + 1]HeaderEntry) {
	for index := 1; index < len(table); index++ {
		fields, err := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(index)})
		if err != nil {
			panic(err)
		}
		table[index] = HeaderEntry{Field: newHeaderField(fields[0].Name, fields[0].Value), SizeBytes: int(fields[0].Size())}
	}
	return table
}()

// HeaderList holds the last decoded block, and the scratch state that a poller's connections share.
type HeaderList struct {
	// Entries is truncated if sizeBytes exceeds MaxHeaderListBytes.
	Entries   []HeaderEntry
	SizeBytes int
	scratch   bytes.Buffer
	// internedFields is keyed by the concatenation of name and value.
	internedFields map[string]*HeaderField
}

func (l *HeaderList) addEntry(entry HeaderEntry) {
	if l.SizeBytes += entry.SizeBytes; l.SizeBytes <= MaxHeaderListBytes {
		l.Entries = append(l.Entries, entry)
	}
}

// internScratch converts scratch, which holds a name of nameLength bytes and a value.
func (l *HeaderList) internScratch(nameLength int) HeaderEntry {
	text := l.scratch.Bytes()
	entry := HeaderEntry{SizeBytes: len(text) + headerOverheadBytes}
	if string(text[:nameLength]) == timeoutField.Name {
		entry.Field, entry.Timeout = timeoutField, parseTimeout(text[nameLength:])
		return entry
	}
	if entry.Field = l.internedFields[string(text)]; entry.Field != nil && len(entry.Field.Name) == nameLength {
		return entry
	}
	key := string(text)
	entry.Field = newHeaderField(key[:nameLength], key[nameLength:])
	if len(key) <= maxInternedFieldBytes {
		if l.internedFields == nil || len(l.internedFields) >= maxInternedFieldCount {
			l.internedFields = make(map[string]*HeaderField)
		}
		l.internedFields[key] = entry.Field
	}
	return entry
}

// readString appends the string literal at the start of block to scratch, and returns the rest.
func (l *HeaderList) readString(block []byte) ([]byte, error) {
	length, rest, err := readInteger(block, 7)
	if err != nil || length > len(rest) {
		return nil, errInvalidHeaderBlock
	}
	if isHuffman := block[0]&0x80 != 0; isHuffman {
		_, err = hpack.HuffmanDecode(&l.scratch, rest[:length])
	} else {
		l.scratch.Write(rest[:length])
	}
	return rest[length:], err
}

// readInteger decodes the integer with a prefix of prefixBits bits at the start of block (RFC 7541, 5.1).
func readInteger(block []byte, prefixBits uint) (value int, rest []byte, err error) {
	if len(block) == 0 {
		return 0, nil, errInvalidHeaderBlock
	}
	mask := 1<<prefixBits - 1
	if value = int(block[0]) & mask; value < mask {
		return value, block[1:], nil
	}
	for index := 1; index < len(block) && index <= 9; index++ {
		if value += int(block[index]&0x7f) << (7 * (index - 1)); value < 0 {
			break
		}
		if block[index]&0x80 == 0 {
			return value, block[index+1:], nil
		}
	}
	return 0, nil, errInvalidHeaderBlock
}

// headerDecoder is a connection's HPACK decoder. Unlike hpack.Decoder it stores classified
// fields in its dynamic table, keeps no maps, and allocates nothing for a repeated field.
type headerDecoder struct {
	// ring holds entryCount entries, the newest at newestIndex. Its length is a power of two.
	ring          []HeaderEntry
	newestIndex   int
	entryCount    int
	SizeBytes     int
	capacityBytes int
}

// decodeBlock replaces the content of list. After an error the decoder is unusable.
func (d *headerDecoder) decodeBlock(block []byte, list *HeaderList) (err error) {
	list.Entries, list.SizeBytes = list.Entries[:0], 0
	for len(block) > 0 && err == nil {
		var number int
		switch firstByte := block[0]; {
		case firstByte&0x80 != 0:
			number, block, err = readInteger(block, 7)
			entry := d.getEntry(number)
			if entry == nil {
				return errInvalidHeaderBlock
			}
			list.addEntry(*entry)
		case firstByte&0x40 != 0:
			block, err = d.decodeLiteral(block, list, true)
		case firstByte&0x20 != 0:
			if number, block, err = readInteger(block, 5); number > HeaderTableBytes || list.SizeBytes > 0 {
				return errInvalidHeaderBlock
			}
			d.capacityBytes = number
			d.evictEntries(0)
		default:
			block, err = d.decodeLiteral(block, list, false)
		}
		// A block can name a large table entry many times; stop before that becomes expensive.
		if list.SizeBytes > 8*MaxHeaderListBytes {
			return errInvalidHeaderBlock
		}
	}
	return err
}

func (d *headerDecoder) decodeLiteral(block []byte, list *HeaderList, isIndexed bool) ([]byte, error) {
	prefixBits := uint(4)
	if isIndexed {
		prefixBits = 6
	}
	nameIndex, block, err := readInteger(block, prefixBits)
	if err != nil {
		return nil, err
	}
	list.scratch.Reset()
	if nameIndex == 0 {
		if block, err = list.readString(block); err != nil {
			return nil, err
		}
	} else if named := d.getEntry(nameIndex); named != nil {
		list.scratch.WriteString(named.Field.Name)
	} else {
		return nil, errInvalidHeaderBlock
	}
	nameLength := list.scratch.Len()
	if block, err = list.readString(block); err != nil {
		return nil, err
	}
	entry := list.internScratch(nameLength)
	list.addEntry(entry)
	if isIndexed {
		d.insertEntry(entry)
	}
	return block, nil
}

// getEntry returns nil if index is not in the static or the dynamic table.
func (d *headerDecoder) getEntry(index int) *HeaderEntry {
	switch age := index - staticTableLength - 1; {
	case index == 0 || age >= d.entryCount:
		return nil
	case age < 0:
		return &staticTable[index]
	default:
		return d.getEntryByAge(age)
	}
}

func (d *headerDecoder) getEntryByAge(age int) *HeaderEntry {
	return &d.ring[(d.newestIndex+age)&(len(d.ring)-1)]
}

func (d *headerDecoder) evictEntries(requiredBytes int) {
	for d.entryCount > 0 && d.SizeBytes+requiredBytes > d.capacityBytes {
		d.entryCount--
		oldest := d.getEntryByAge(d.entryCount)
		d.SizeBytes -= oldest.SizeBytes
		*oldest = HeaderEntry{}
	}
}

func (d *headerDecoder) insertEntry(entry HeaderEntry) {
	d.evictEntries(entry.SizeBytes)
	if entry.SizeBytes > d.capacityBytes {
		return
	}
	if d.entryCount == len(d.ring) {
		ring := make([]HeaderEntry, max(8, 2*len(d.ring)))
		for age := range d.entryCount {
			ring[age] = *d.getEntryByAge(age)
		}
		d.ring, d.newestIndex = ring, 0
	}
	d.newestIndex = (d.newestIndex - 1) & (len(d.ring) - 1)
	d.ring[d.newestIndex] = entry
	d.entryCount++
	d.SizeBytes += entry.SizeBytes
}
