package fleet

import (
	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

const fleetPrefix = driver.KeyPrefix + "fleet/"

// keySet is a class of keys, with what this process knows about each.
type keySet struct {
	driver.Dataset
	// knownRevisions[i] is the latest revision at which key i is known to have
	// changed, from any acknowledgement, read or event.
	knownRevisions []driver.Maximum
}

func newKeySet(name string, count int, getValueSize func(int) int) *keySet {
	keys := &keySet{
		Dataset:        driver.Dataset{Prefix: fleetPrefix + name + "/", Count: count, GetValueSize: getValueSize},
		knownRevisions: make([]driver.Maximum, count),
	}
	// Writing each page now keeps page faults out of the measurement.
	clear(keys.knownRevisions)
	return keys
}

func (k *keySet) appendKey(buffer []byte, index int) []byte {
	return codec.AppendKey(buffer, k.Prefix, index)
}

// checkKeyValue checks that keyValue is key index with a genuine value, and that it is the latest version at
// readRevision as far as this process knows. minModRevision is the key's known revision from before the read was sent.
func (k *keySet) checkKeyValue(shard *driver.Shard, index int, keyValue *codec.KeyValue, readRevision, minModRevision int64) {
	if actualIndex, isValid := codec.ParseKey(keyValue.Key, k.Prefix); !isValid || actualIndex != index {
		shard.ReportViolation(report.WrongValue, "read returned key %q, expected %q", keyValue.Key, k.appendKey(nil, index))
		return
	}
	shard.CheckValue(keyValue)
	if keyValue.ModRevision > readRevision {
		shard.ReportViolation(report.RevisionOrder, "read of %q at revision %d returned mod revision %d", keyValue.Key, readRevision, keyValue.ModRevision)
		return
	}
	if knownRevision := k.knownRevisions[index].Raise(keyValue.ModRevision); knownRevision <= readRevision {
		minModRevision = max(minModRevision, knownRevision)
	}
	if keyValue.ModRevision < minModRevision {
		shard.ReportViolation(report.StaleRead, "read of %q at revision %d returned mod revision %d, but the key changed at %d",
			keyValue.Key, readRevision, keyValue.ModRevision, minModRevision)
	}
}

// checkConsecutiveKeys checks that keyValues are exactly the count keys from firstIndex on, and returns whether their number is right.
func (k *keySet) checkConsecutiveKeys(shard *driver.Shard, keyValues []codec.KeyValue, firstIndex, count int, readRevision, minModRevision int64) bool {
	if len(keyValues) != count {
		shard.ReportViolation(report.WrongValue, "read from %q at revision %d returned %d keys, expected %d",
			k.appendKey(nil, firstIndex), readRevision, len(keyValues), count)
		return false
	}
	for offset := range keyValues {
		k.checkKeyValue(shard, firstIndex+offset, &keyValues[offset], readRevision, minModRevision)
		minModRevision = 0
	}
	return true
}

// getKnownRevision returns the latest known change of the count keys from firstIndex on.
func (k *keySet) getKnownRevision(firstIndex, count int) (revision int64) {
	for index := firstIndex; index < firstIndex+count; index++ {
		revision = max(revision, k.knownRevisions[index].Load())
	}
	return revision
}
