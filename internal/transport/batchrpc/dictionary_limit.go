package batchrpc

import "time"

// Only busy streams have a dictionaryIndex. That excludes a typical host's, whose dictionary would cost memory and save little.
const (
	// A stream gets an index when it sends busyResponseBytes of bodies within busyInterval, and loses it if they take over idleInterval.
	busyResponseBytes = 128 << 10
	busyInterval      = time.Second
	idleInterval      = 30 * time.Second
	// maxIndexCount bounds the indexes of a process, at 128 MiB.
	maxIndexCount = 64
)

// responseRate counts the bytes of a stream's response bodies since startTime.
type responseRate struct {
	startTime time.Duration
	byteCount int
}

func (s *ServerStream) updateIndexLocked(now time.Duration) {
	switch elapsed := now - s.rate.startTime; {
	case elapsed > idleInterval:
		s.releaseIndexLocked()
	case s.rate.byteCount < busyResponseBytes:
		return
	case elapsed <= busyInterval && !s.isClosed && s.encoder.index == nil:
		if s.meter.indexCount.Add(1) <= maxIndexCount {
			s.encoder.index = newDictionaryIndex()
			s.prefetchedIndex.Store(s.encoder.index)
		} else {
			s.meter.indexCount.Add(-1)
		}
	}
	s.rate = responseRate{startTime: now}
}

func (s *ServerStream) releaseIndexLocked() {
	if s.encoder.index != nil {
		s.message = s.encoder.finishResponse(s.message)
		s.encoder.index = nil
		s.prefetchedIndex.Store(nil)
		s.meter.indexCount.Add(-1)
	}
}

// closeIndex releases the index. The responses that follow a stream's end are not sent, and must not allocate another.
func (s *ServerStream) closeIndex() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.releaseIndexLocked()
}
