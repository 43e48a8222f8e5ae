package archive

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// maxSampleCount covers many hours in which the store accepts no segment.
const maxSampleCount = 1 << 20

// barrierSample is the applied index that a replica reported after a read barrier, with the boot times of the request
// and of the response. Each write that was acknowledged before startTime is at or before index, and each entry up to
// index was committed before endTime. No delay in a link, a buffer or the archiver makes either wrong.
type barrierSample struct {
	index              uint64
	startTime, endTime time.Duration
}

// timeline bounds the times of the entries that are not archived yet. It is safe for concurrent use.
type timeline struct {
	mutex sync.Mutex
	// samples has ascending indexes, and neither time decreases in it.
	samples     []barrierSample
	contactTime time.Duration
}

// findPosition returns the number of samples below index.
func (t *timeline) findPosition(index uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(t.samples, index, func(sample barrierSample, index uint64) int { return cmp.Compare(sample.index, index) })
}

func (t *timeline) addSample(sample barrierSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contactTime = max(t.contactTime, sample.startTime)
	position, isFound := t.findPosition(sample.index)
	if !isFound {
		if len(t.samples) == maxSampleCount {
			return
		}
		if position > 0 {
			sample.startTime = max(sample.startTime, t.samples[position-1].startTime)
		}
		if position < len(t.samples) {
			sample.endTime = min(sample.endTime, t.samples[position].endTime)
		}
		t.samples = slices.Insert(t.samples, position, sample)
	}
	t.samples[position].startTime = max(t.samples[position].startTime, sample.startTime)
	t.samples[position].endTime = min(t.samples[position].endTime, sample.endTime)
	for later := position + 1; later < len(t.samples) && t.samples[later].startTime < sample.startTime; later++ {
		t.samples[later].startTime = sample.startTime
	}
	for earlier := position - 1; earlier >= 0 && t.samples[earlier].endTime > sample.endTime; earlier-- {
		t.samples[earlier].endTime = sample.endTime
	}
}

// findCompleteTime returns a time before which no entry above index was acknowledged.
func (t *timeline) findCompleteTime(index uint64) (_ time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position, _ := t.findPosition(index + 1)
	if position == 0 {
		return 0, false
	}
	return t.samples[position-1].startTime, true
}

// findCommitTime returns a time before which the entry at index was committed.
func (t *timeline) findCommitTime(index uint64) (_ time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position, _ := t.findPosition(index)
	if position == len(t.samples) {
		return 0, false
	}
	return t.samples[position].endTime, true
}

// getContactTime returns the start of the latest barrier, or 0.
func (t *timeline) getContactTime() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.contactTime
}

// discardSamples keeps the samples that findCompleteTime needs for archivedIndex and above.
func (t *timeline) discardSamples(archivedIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position, _ := t.findPosition(archivedIndex + 1)
	t.samples = t.samples[max(position-1, 0):]
}
