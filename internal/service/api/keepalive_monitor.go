package api

import (
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

// keepAliveMonitor ends the keepalive streams of a replica that cannot commit,
// before their proposals time out, so that clients can still renew their leases elsewhere.
type keepAliveMonitor struct {
	backend *Backend

	mutex   sync.Mutex
	streams map[*keepAliveStream]struct{}
	// isScheduled is true while a call of checkStreams is pending.
	isScheduled bool
}

func newKeepAliveMonitor(backend *Backend) *keepAliveMonitor {
	return &keepAliveMonitor{backend: backend, streams: map[*keepAliveStream]struct{}{}}
}

func (m *keepAliveMonitor) addStream(s *keepAliveStream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streams[s] = struct{}{}
	if !m.isScheduled {
		m.scheduleCheck()
	}
}

func (m *keepAliveMonitor) removeStream(s *keepAliveStream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.streams, s)
}

// scheduleCheck requires m.mutex.
func (m *keepAliveMonitor) scheduleCheck() {
	if m.isScheduled = len(m.streams) > 0; m.isScheduled {
		time.AfterFunc(clock.GetTimeUntilTick(m.backend.Node.Options.ElectionTimeout/10), m.checkStreams)
	}
}

func (m *keepAliveMonitor) checkStreams() {
	var streams []*keepAliveStream
	m.mutex.Lock()
	if m.backend.Node.IsImpaired() {
		streams = slices.Collect(maps.Keys(m.streams))
	}
	m.scheduleCheck()
	m.mutex.Unlock()
	var flushQueue rpc.FlushQueue
	for _, s := range streams {
		s.finishIfStalled(&flushQueue, false)
		flushQueue.Flush()
	}
}

// finishIfStalled ends an idle stream only if it requires a leader, as etcd does.
func (s *keepAliveStream) finishIfStalled(flushQueue *rpc.FlushQueue, hasNewRequest bool) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	b := s.backend
	isWaiting, progressTime := s.GetProgressLocked()
	if !isWaiting && s.barrierTime != 0 {
		isWaiting, progressTime = true, s.barrierTime
	}
	switch isAvailable := b.Node.Replica.IsAvailable(); {
	case s.IsFinishedLocked():
	case b.Node.HasLostLeader() && rpc.RequiresLeader(s.Transport):
		s.FinishLocked(flushQueue, rpctypes.ErrGRPCNoLeader)
	case (hasNewRequest || isWaiting) && b.Node.IsCutOff(),
		!isAvailable && isWaiting && clock.ReadMonotonic()-progressTime > b.Node.Options.ElectionTimeout:
		s.FinishLocked(flushQueue, rpctypes.ErrGRPCUnhealthy)
	}
}
