package driver

import (
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
)

// KeySet is a class of keys, with what this process knows about each.
type KeySet struct {
	Dataset
	// KnownRevisions[i] is the latest revision at which key i is known to have
	// changed, from any acknowledgement, read or event.
	KnownRevisions []Maximum
}

// NewKeySet returns count keys under prefix.
func NewKeySet(prefix string, count int, getValueSize func(int) int) *KeySet {
	keys := &KeySet{
		Dataset:        Dataset{Prefix: prefix, Count: count, GetValueSize: getValueSize},
		KnownRevisions: make([]Maximum, count),
	}
	// Writing each page now keeps page faults out of the measurement.
	clear(keys.KnownRevisions)
	return keys
}

// AppendKey appends the key index.
func (k *KeySet) AppendKey(buffer []byte, index int) []byte {
	return codec.AppendKey(buffer, k.Prefix, index)
}

// CheckKeyValue checks that keyValue is key index with a genuine value, and that it is the latest version at
// readRevision as far as this process knows. minModRevision is the key's known revision from before the read was sent.
func (k *KeySet) CheckKeyValue(shard *Shard, index int, keyValue *codec.KeyValue, readRevision, minModRevision int64) {
	if actualIndex, isValid := codec.ParseKey(keyValue.Key, k.Prefix); !isValid || actualIndex != index {
		shard.ReportViolation(report.WrongValue, "read returned key %q, expected %q", keyValue.Key, k.AppendKey(nil, index))
		return
	}
	shard.CheckValue(keyValue)
	if keyValue.ModRevision > readRevision {
		shard.ReportViolation(report.RevisionOrder, "read of %q at revision %d returned mod revision %d", keyValue.Key, readRevision, keyValue.ModRevision)
		return
	}
	if knownRevision := k.KnownRevisions[index].StoreIfGreater(keyValue.ModRevision); knownRevision <= readRevision {
		minModRevision = max(minModRevision, knownRevision)
	}
	if keyValue.ModRevision < minModRevision {
		shard.ReportViolation(report.StaleRead, "read of %q at revision %d returned mod revision %d, but the key changed at %d",
			keyValue.Key, readRevision, keyValue.ModRevision, minModRevision)
	}
}

// CheckConsecutiveKeys checks that keyValues are exactly the count keys from firstIndex on, and returns whether their number is right.
func (k *KeySet) CheckConsecutiveKeys(shard *Shard, keyValues []codec.KeyValue, firstIndex, count int, readRevision, minModRevision int64) bool {
	if len(keyValues) != count {
		shard.ReportViolation(report.WrongValue, "read from %q at revision %d returned %d keys, expected %d",
			k.AppendKey(nil, firstIndex), readRevision, len(keyValues), count)
		return false
	}
	for offset := range keyValues {
		k.CheckKeyValue(shard, firstIndex+offset, &keyValues[offset], readRevision, minModRevision)
		minModRevision = 0
	}
	return true
}

// GetKnownRevision returns the latest known change of the count keys from firstIndex on.
func (k *KeySet) GetKnownRevision(firstIndex, count int) (revision int64) {
	for index := firstIndex; index < firstIndex+count; index++ {
		revision = max(revision, k.KnownRevisions[index].Load())
	}
	return revision
}

// GetRange returns the range of count keys from firstIndex on. It is valid until the next call.
func (s *Shard) GetRange(keys *KeySet, firstIndex, count int) codec.Range {
	s.keyBuffer = keys.AppendKey(s.keyBuffer[:0], firstIndex)
	keyLength := len(s.keyBuffer)
	if count > 1 {
		s.keyBuffer = keys.AppendKey(s.keyBuffer, firstIndex+count)
	}
	return codec.Range{Key: s.keyBuffer[:keyLength], End: s.keyBuffer[keyLength:]}
}

// putRequest is the reusable state of a checked put.
type putRequest struct {
	call          Call
	keys          *KeySet
	index         int
	scheduledTime time.Duration
	minRevision   int64
	completer     Completer
}

// SendPut writes a new value to the key index. completer, if not nil, is called after the checks.
func (l *Link) SendPut(keys *KeySet, index int, scheduledTime time.Duration, completer Completer) {
	s := l.Shard
	put := s.puts.Get()
	put.keys, put.index, put.scheduledTime, put.completer = keys, index, scheduledTime, completer
	put.minRevision = s.Run.ObservedRevision.Load()
	key := s.GetRange(keys, index, 1).Key
	s.Buffer = AppendValue(s.Buffer[:0], key, keys.GetValueSize(index), scheduledTime)
	put.call.Request = codec.AppendPut(put.call.Request[:0], key, s.Buffer, 0)
	l.Send(&put.call, Put, put)
}

func (p *putRequest) CompleteCall(message []byte, err error) {
	s, completer := p.call.shard, p.completer
	if err == nil && s.CheckDecoding(s.Response.DecodeHeader(message)) {
		s.RecordRequest(report.Write, p.scheduledTime)
		s.CheckWriteRevision(s.Response.Revision, p.minRevision)
		p.keys.KnownRevisions[p.index].StoreIfGreater(s.Response.Revision)
	}
	s.puts.Put(p)
	if completer != nil {
		completer.CompleteCall(message, err)
	}
}
