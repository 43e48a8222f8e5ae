package fleet

import (
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// A worker's watches are its configuration classes followed by its lock. A watch's ID is its index.
// The server assigns the IDs in order, as for etcd's Go client: etcd's proxy ignores a requested ID.
const (
	lockWatch  = configClassCount
	watchCount = lockWatch + 1
)

// watcher is a worker's watch stream. Like a real client, it reads the current state, watches
// from the next revision, resumes after a broken stream and starts over after a cut-off.
type watcher struct {
	shard   *fleetShard
	cursors [watchCount]watchCursor
	// lockToken is the lock's holder after the delivered events, or 0.
	lockToken int64

	link *driver.Link
	// stream is nil while the state is being read.
	stream       *driver.Stream
	createdCount int
	isStopped    bool
	// finishSetup, if not nil, is called when all watches are first created.
	finishSetup func()
	// breakTime is when the stream broke, until it has caught up with resumeTargets; otherwise 0.
	breakTime     time.Duration
	resumeTargets [watchCount]int64
}

type watchCursor struct {
	// revision is that of the last event, or of the initial read.
	revision   int64
	firstIndex int
	// versions holds the last version of each configuration key. The next event
	// of a key must have the next version, which exposes any gap or duplicate.
	versions [keysPerPrefix]uint32
}

func (s *fleetShard) startWatcher(workerIndex int, finishSetup func()) {
	host := s.getHost(workerIndex)
	w := &watcher{shard: s, link: s.workers[workerIndex].link, finishSetup: finishSetup}
	w.cursors[poolClass].firstIndex = host / hostsPerPool * keysPerPrefix
	w.cursors[hostClass].firstIndex = host * keysPerPrefix
	w.cursors[lockWatch].firstIndex = s.Random.IntN(len(s.fleet.locks))
	s.workers[workerIndex].watcher = w
	w.readState()
}

func (w *watcher) stopWatches() {
	w.isStopped = true
	w.stream.Close()
}

// getWatchedKeys returns the class and the number of the keys of a watch.
func (f *fleet) getWatchedKeys(watchIndex int) (*driver.KeySet, int) {
	if watchIndex == lockWatch {
		return f.lockKeys, 1
	}
	return f.configs[watchIndex], keysPerPrefix
}

// getRange returns the prefix or the key of a watch. It is valid until the shard's next GetRange.
func (w *watcher) getRange(watchIndex int) codec.Range {
	keys, count := w.shard.fleet.getWatchedKeys(watchIndex)
	keyRange := w.shard.GetRange(keys, w.cursors[watchIndex].firstIndex, 1)
	if count > 1 {
		return codec.NewPrefixRange(string(keyRange.Key[:len(keyRange.Key)-1]))
	}
	return keyRange
}

func (w *watcher) readState() {
	s := w.shard
	var request []byte
	for watchIndex := range watchCount {
		request = codec.AppendTxnRange(request, codec.Then, w.getRange(watchIndex))
	}
	lockIndex := w.cursors[lockWatch].firstIndex
	startTime, known := s.Now, s.fleet.getKnowledge(s.fleet.lockKeys, lockIndex)
	w.link.SendUntilSuccess(driver.ReadTxn, request, func() bool { return w.isStopped }, func(message []byte, _ time.Duration) {
		if !s.CheckDecoding(s.Response.DecodeTxn(message)) {
			return
		}
		s.RecordRequest(report.Read, startTime)
		revision, keyValues := s.Response.Revision, s.Response.KeyValues
		s.CheckReadRevision(revision, known.revision)
		for class, keys := range s.fleet.configs {
			cursor, count := &w.cursors[class], min(keysPerPrefix, len(keyValues))
			keys.CheckConsecutiveKeys(s.Shard, keyValues[:count], cursor.firstIndex, keysPerPrefix, revision, 0)
			for offset := range count {
				cursor.versions[offset] = uint32(keyValues[offset].Version)
			}
			cursor.revision, keyValues = revision, keyValues[count:]
		}
		s.checkLockRead(lockIndex, keyValues, revision, known)
		w.cursors[lockWatch].revision, w.lockToken = revision, 0
		if len(keyValues) > 0 {
			w.lockToken = keyValues[0].CreateRevision
		}
		w.stream = w.link.OpenStream(driver.Watch, w)
	})
}

func (w *watcher) HandleOpen(stream *driver.Stream) {
	s := w.shard
	w.createdCount = 0
	if w.breakTime == 0 {
		w.breakTime = stream.BreakTime
	}
	for watchIndex := range w.cursors {
		cursor := &w.cursors[watchIndex]
		w.resumeTargets[watchIndex] = w.getKnownRevision(watchIndex)
		s.Buffer = codec.AppendWatchCreate(s.Buffer[:0], w.getRange(watchIndex), cursor.revision+1, 0)
		stream.Send(s.Buffer)
	}
}

func (w *watcher) getKnownRevision(watchIndex int) int64 {
	keys, count := w.shard.fleet.getWatchedKeys(watchIndex)
	return keys.GetKnownRevision(w.cursors[watchIndex].firstIndex, count)
}

func (w *watcher) HandleMessage(message []byte) {
	s := w.shard
	var response codec.WatchResponse
	if !s.CheckDecoding(response.Decode(message)) {
		return
	}
	switch {
	case response.IsCanceled:
		s.CountCancellation(&response)
		w.stream.Close()
		w.stream = nil
		s.ScheduleRetry(driver.TimerFunc(func(time.Duration) { w.readState() }))
		return
	case response.IsCreated:
		if w.createdCount++; w.createdCount == watchCount && w.finishSetup != nil {
			w.finishSetup()
			w.finishSetup = nil
		}
	case len(response.Events) > 0:
		s.AddCount(report.WatchBytes, int64(len(message)))
		w.checkEvents(response.WatchID, response.Events)
	}
	if w.breakTime != 0 && w.hasResumed() {
		s.RecordLatency(report.WatchResume, w.breakTime, 1)
		w.breakTime = 0
	}
}

func (w *watcher) hasResumed() bool {
	for watchIndex, target := range w.resumeTargets {
		if w.cursors[watchIndex].revision < target {
			return false
		}
	}
	return w.createdCount == watchCount
}

func (w *watcher) checkEvents(watchID int64, events []byte) {
	s := w.shard
	if watchID < 0 || watchID >= watchCount {
		s.ReportViolation(report.MalformedResponse, "events arrived for watch ID %d, which was never created", watchID)
		return
	}
	watchIndex := int(watchID)
	cursor := &w.cursors[watchIndex]
	keys, count := s.fleet.getWatchedKeys(watchIndex)
	latencyKind := report.Watch
	if watchIndex == globalClass && s.fleet.Scale > 1 {
		latencyKind = report.GlobalWatch
	}
	var event codec.Event
	for s.ReadEvent(&event, &events) {
		s.AddCount(report.Deliveries, 1)
		index, isValid := codec.ParseKey(event.Key, keys.Prefix)
		if !isValid || index < cursor.firstIndex || index >= cursor.firstIndex+count {
			s.ReportViolation(report.WrongValue, "watch from %q delivered key %q", keys.AppendKey(nil, cursor.firstIndex), event.Key)
			continue
		}
		// No request changes two keys of one watch, so revisions increase strictly.
		if event.ModRevision <= cursor.revision {
			s.ReportViolation(report.WatchOrder, "watch delivered %q at revision %d after revision %d", event.Key, event.ModRevision, cursor.revision)
			continue
		}
		if !event.IsDelete {
			if scheduledTime, isValid := s.CheckValue(&event.KeyValue); isValid {
				s.RecordLatency(latencyKind, scheduledTime, 1)
			}
		}
		if watchIndex == lockWatch {
			w.checkLockEvent(index, &event)
		} else {
			version := &cursor.versions[index-cursor.firstIndex]
			if uint32(event.Version) != *version+1 {
				s.ReportViolation(report.WatchGap, "watch delivered %q with version %d after version %d", event.Key, event.Version, *version)
			}
			*version = uint32(event.Version)
			keys.KnownRevisions[index].StoreIfGreater(event.ModRevision)
		}
		cursor.revision = event.ModRevision
		s.Run.ObservedRevision.StoreIfGreater(event.ModRevision)
	}
}

func (w *watcher) checkLockEvent(lockIndex int, event *codec.Event) {
	s := w.shard
	if event.IsDelete != (w.lockToken != 0) {
		s.ReportViolation(report.WatchGap, "watch of lock %d with token %d delivered revision %d (delete: %t)", lockIndex, w.lockToken, event.ModRevision, event.IsDelete)
	}
	w.lockToken = 0
	if !event.IsDelete {
		w.lockToken = event.ModRevision
		s.checkLockHolder(&event.KeyValue)
	}
	change := lockChange{revision: event.ModRevision, previousRevision: w.cursors[lockWatch].revision, isDelete: event.IsDelete}
	if releaseTime := s.recordLockChange(lockIndex, change); releaseTime != 0 {
		s.RecordLatency(report.Watch, releaseTime, 1)
	}
}
