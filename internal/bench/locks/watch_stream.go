package locks

import (
	"bytes"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// idleWatchTimeout is that of package client.
const idleWatchTimeout = 200 * time.Millisecond

// watchOwner receives the events of a keyWatch.
type watchOwner interface {
	handleEvent(event *codec.Event)
	// handleCutoff follows the server's cancellation of the watch.
	handleCutoff()
}

// keyWatch is the watch of one key.
type keyWatch struct {
	owner watchOwner
	key   []byte
	// id is 0 while the watch is not created. It starts after revision, which then follows its events.
	id, revision int64
	// deliveredRevision is that of the last event. It is below revision for a while after the takeover of an idleWatch.
	deliveredRevision int64
}

// idleWatch keeps the watch of a released key for the lease's next contender of that name.
type idleWatch struct {
	keyWatch
	watches *watchStream
	events  []codec.Event
}

func (i *idleWatch) handleEvent(event *codec.Event) {
	copied := *event
	copied.Key = i.key
	copied.Value = bytes.Clone(event.Value)
	i.events = append(i.events, copied)
}

func (i *idleWatch) handleCutoff() { delete(i.watches.idleWatches, string(i.key)) }

// HandleTimer ends the watch, unless it was taken over.
func (i *idleWatch) HandleTimer(time.Duration) {
	if i.id != 0 {
		i.handleCutoff()
		i.watches.cancelWatch(&i.keyWatch)
	}
}

// watchStream is a leanClient's Watch stream.
type watchStream struct {
	shard       *driver.Shard
	stream      *driver.Stream
	watches     map[int64]*keyWatch
	idleWatches map[string]*idleWatch
	lastWatchID int64
}

func (w *watchStream) createWatch(watch *keyWatch) {
	if idle := w.idleWatches[string(watch.key)]; idle != nil {
		w.takeOverWatch(idle, watch)
		return
	}
	w.lastWatchID++
	watch.id = w.lastWatchID
	w.watches[watch.id] = watch
	w.sendCreate(w.stream, watch)
}

func (w *watchStream) takeOverWatch(idle *idleWatch, watch *keyWatch) {
	delete(w.idleWatches, string(idle.key))
	id := idle.id
	idle.id = 0
	watch.id = id
	watch.deliveredRevision = idle.deliveredRevision
	w.watches[id] = watch
	for index := 0; index < len(idle.events) && w.watches[id] == watch; index++ {
		watch.deliverEvent(&idle.events[index])
	}
}

// deliverEvent skips the events of the key's earlier contenders.
func (k *keyWatch) deliverEvent(event *codec.Event) {
	if event.ModRevision > k.revision {
		k.revision = event.ModRevision
		k.owner.handleEvent(event)
	}
}

// retainWatch replaces watch by an idleWatch.
func (w *watchStream) retainWatch(watch *keyWatch) {
	if watch.id == 0 {
		return
	}
	idle := &idleWatch{keyWatch: *watch, watches: w}
	idle.owner = idle
	idle.key = bytes.Clone(watch.key)
	watch.id = 0
	w.watches[idle.id] = &idle.keyWatch
	w.idleWatches[string(idle.key)] = idle
	w.shard.ScheduleTimer(w.shard.Now+idleWatchTimeout, idle)
}

func (w *watchStream) sendCreate(stream *driver.Stream, watch *keyWatch) {
	shard := w.shard
	watch.deliveredRevision = watch.revision
	shard.Buffer = codec.AppendWatchCreate(shard.Buffer[:0], codec.Range{Key: watch.key}, watch.revision+1, watch.id)
	stream.Send(shard.Buffer)
}

func (w *watchStream) cancelWatch(watch *keyWatch) {
	if watch.id == 0 {
		return
	}
	w.shard.Buffer = codec.AppendWatchCancel(w.shard.Buffer[:0], watch.id)
	w.stream.Send(w.shard.Buffer)
	delete(w.watches, watch.id)
	watch.id = 0
}

// HandleOpen implements driver.StreamOwner.
func (w *watchStream) HandleOpen(stream *driver.Stream) {
	for _, watch := range w.watches {
		w.sendCreate(stream, watch)
	}
}

// HandleMessage implements driver.StreamOwner.
func (w *watchStream) HandleMessage(message []byte) {
	shard := w.shard
	var response codec.WatchResponse
	if !shard.CheckDecoding(response.Decode(message)) {
		return
	}
	watch := w.watches[response.WatchID]
	if watch == nil {
		return
	}
	if response.IsCanceled {
		shard.CountCancellation(&response)
		w.cancelWatch(watch)
		watch.owner.handleCutoff()
		return
	}
	var event codec.Event
	// An event can end its watch, or make it idle.
	for ; watch != nil && shard.ReadEvent(&event, &response.Events); watch = w.watches[response.WatchID] {
		shard.AddCount(report.Deliveries, 1)
		switch {
		case string(event.Key) != string(watch.key):
			shard.ReportViolation(report.WrongValue, "watch of %q delivered %q", watch.key, event.Key)
		case event.ModRevision <= watch.deliveredRevision:
			shard.ReportViolation(report.WatchOrder, "watch of %q delivered revision %d after revision %d",
				watch.key, event.ModRevision, watch.deliveredRevision)
		default:
			watch.deliveredRevision = event.ModRevision
			watch.deliverEvent(&event)
		}
	}
}
