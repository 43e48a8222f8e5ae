package reactor

import (
	"reflect"
	"unsafe"

	"quorate/internal/platform/cacheline"
)

// With thousands of connections, a short TLS record costs five dependent cache misses in each direction,
// and little else. A Stream keeps those objects' addresses, so that they load together (journal/poller-scheduling.md).
type tlsFootprint struct {
	session, conn, inputBuffer memoryRegion
	// recordSizing is the one setting that a write reads. Each connection has its own tls.Config.
	recordSizing memoryRegion
	// Each direction has the cipher's nonce wrapper and its expanded key.
	readCipher, writeCipher [2]memoryRegion
}

// memoryRegion is only a hint. It is empty for an object that was not found, and outdated after a key update.
type memoryRegion struct {
	address   unsafe.Pointer
	sizeBytes uintptr
}

func (r memoryRegion) prefetchRegion() { cacheline.PrefetchRange(r.address, 0, r.sizeBytes) }

// followField returns the value of a struct's field, behind any interface and pointer, or the zero Value.
func followField(object reflect.Value, name string) (field reflect.Value) {
	if object.Kind() == reflect.Struct {
		field = object.FieldByName(name)
	}
	for field.Kind() == reflect.Interface || field.Kind() == reflect.Pointer {
		field = field.Elem()
	}
	return field
}

func getRegion(object reflect.Value) memoryRegion {
	if !object.CanAddr() {
		return memoryRegion{}
	}
	return memoryRegion{object.Addr().UnsafePointer(), object.Type().Size()}
}

// findFootprint must not overlap a read or a write.
func (s *tlsSession) findFootprint() tlsFootprint {
	const shortRecordBytes = 3 * cacheline.Bytes
	conn := reflect.ValueOf(s.tlsConn).Elem()
	findCipher := func(direction string) [2]memoryRegion {
		wrapper := followField(followField(conn, direction), "cipher")
		return [2]memoryRegion{getRegion(wrapper), getRegion(followField(wrapper, "aead"))}
	}
	footprint := tlsFootprint{session: getRegion(reflect.ValueOf(s).Elem()), conn: getRegion(conn), readCipher: findCipher("in"), writeCipher: findCipher("out")}
	footprint.recordSizing = getRegion(followField(followField(conn, "config"), "DynamicRecordSizingDisabled"))
	if buffer := followField(followField(conn, "rawInput"), "buf"); buffer.Kind() == reflect.Slice {
		footprint.inputBuffer = memoryRegion{buffer.UnsafePointer(), shortRecordBytes}
	}
	return footprint
}

func (f *tlsFootprint) prefetchDirection(cipher *[2]memoryRegion) {
	f.session.prefetchRegion()
	f.conn.prefetchRegion()
	cipher[0].prefetchRegion()
	cipher[1].prefetchRegion()
}

// PrefetchWriteState starts to load what Encrypt uses.
func (s *Stream) PrefetchWriteState() {
	s.footprint.prefetchDirection(&s.footprint.writeCipher)
	s.footprint.recordSizing.prefetchRegion()
}

// prefetchReadState starts to load what decryption and the handler use. The system call that precedes them hides the latency.
func (s *Socket) prefetchReadState() {
	s.footprint.prefetchDirection(&s.footprint.readCipher)
	s.footprint.inputBuffer.prefetchRegion()
	if s.inputPrefetcher != nil {
		s.inputPrefetcher.PrefetchInput()
	}
}

// InputPrefetcher is a Handler that can start to load what HandleInput reaches through pointers. The poller has
// prefetched the Socket two quanta earlier, and the Handler itself one quantum earlier.
type InputPrefetcher interface {
	PrefetchInput()
}

// prefetchReadySockets advances that pipeline. The heap's second element is only a guess of the second socket.
func (p *Poller) prefetchReadySockets() {
	for index, ready := range p.readySlots[:min(len(p.readySlots), 3)] {
		switch socket := p.slots[ready.value].socket; {
		case socket == nil:
		case index == 0:
			socket.handlerRegion.prefetchRegion()
		default:
			cacheline.PrefetchValue(socket)
		}
	}
}

// FlushPrefetcher is a Flusher that can start to load its state while the preceding one runs.
type FlushPrefetcher interface {
	PrefetchFlush()
}
