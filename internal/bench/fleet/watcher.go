package fleet

import (
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/cacheline"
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
	shard    *fleetShard
	progress watchProgress
	link     *driver.Link
	// stream is nil while the state is being read.
	stream       *driver.Stream
	createdCount int
	isStopped    bool
	// finishSetup, if not nil, is called when all watches are first created.
	finishSetup func()
}

func (s *fleetShard) startWatcher(workerIndex int, finishSetup func()) {
	host := s.getHost(workerIndex)
	w := &watcher{shard: s, link: s.workers[workerIndex].link, finishSetup: finishSetup}
	w.progress.cursors[poolClass].firstIndex = host / hostsPerPool * keysPerPrefix
	w.progress.cursors[hostClass].firstIndex = host * keysPerPrefix
	w.progress.cursors[lockWatch].firstIndex = s.Random.IntN(len(s.fleet.locks))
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
	keyRange := w.shard.GetRange(keys, w.progress.cursors[watchIndex].firstIndex, 1)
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
	lockIndex := w.progress.cursors[lockWatch].firstIndex
	startTime, known := s.Now, s.fleet.getKnowledge(s.fleet.lockKeys, lockIndex)
	w.link.SendUntilSuccess(driver.ReadTxn, request, func() bool { return w.isStopped }, func(message []byte, _ time.Duration) {
		if !s.CheckDecoding(s.Response.DecodeTxn(message)) {
			return
		}
		s.RecordRequest(report.Read, startTime)
		revision, keyValues := s.Response.Revision, s.Response.KeyValues
		s.CheckReadRevision(revision, known.revision)
		for class, keys := range s.fleet.configs {
			cursor, count := &w.progress.cursors[class], min(keysPerPrefix, len(keyValues))
			keys.CheckConsecutiveKeys(s.Shard, keyValues[:count], cursor.firstIndex, keysPerPrefix, revision, 0)
			for offset := range count {
				cursor.versions[offset] = uint32(keyValues[offset].Version)
			}
			cursor.revision, keyValues = revision, keyValues[count:]
		}
		s.checkLockRead(lockIndex, keyValues, revision, known)
		w.progress.cursors[lockWatch].revision = revision
		w.progress.lockToken = 0
		if len(keyValues) > 0 {
			w.progress.lockToken = keyValues[0].CreateRevision
		}
		w.stream = w.link.OpenStream(driver.Watch, w)
	})
}

func (w *watcher) HandleOpen(stream *driver.Stream) {
	s := w.shard
	w.createdCount = 0
	w.progress.isCreated = false
	if w.progress.breakTime == 0 {
		w.progress.breakTime = stream.BreakTime
	}
	for watchIndex := range w.progress.cursors {
		cursor := &w.progress.cursors[watchIndex]
		w.progress.resumeTargets[watchIndex] = w.getKnownRevision(watchIndex)
		s.Buffer = codec.AppendWatchCreate(s.Buffer[:0], w.getRange(watchIndex), cursor.revision+1, 0)
		stream.Send(s.Buffer)
	}
}

func (w *watcher) getKnownRevision(watchIndex int) int64 {
	keys, count := w.shard.fleet.getWatchedKeys(watchIndex)
	return keys.GetKnownRevision(w.progress.cursors[watchIndex].firstIndex, count)
}

// PrefetchState implements rpc.Prefetcher.
func (w *watcher) PrefetchState() { cacheline.PrefetchValue(w) }

func (w *watcher) HandleMessage(message []byte) {
	s := w.shard
	if checked := s.findCheckedMessage(message); checked != nil {
		s.checkDeliveries(checked, &w.progress)
		return
	}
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
	case response.IsCreated:
		w.createdCount++
		if w.createdCount != watchCount {
			return
		}
		w.progress.isCreated = true
		s.recordResumption(&w.progress)
		if w.finishSetup != nil {
			w.finishSetup()
			w.finishSetup = nil
		}
	case len(response.Events) > 0:
		if checked := s.checkMessage(message, &response); checked != nil {
			s.checkDeliveries(checked, &w.progress)
		}
	}
}
