package locks

import (
	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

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
}

// watchStream is a leanClient's Watch stream.
type watchStream struct {
	shard       *driver.Shard
	stream      *driver.Stream
	watches     map[int64]*keyWatch
	lastWatchID int64
}

func (w *watchStream) createWatch(watch *keyWatch) {
	w.lastWatchID++
	watch.id = w.lastWatchID
	w.watches[watch.id] = watch
	w.sendCreate(w.stream, watch)
}

func (w *watchStream) sendCreate(stream *driver.Stream, watch *keyWatch) {
	shard := w.shard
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
	for watch.id == response.WatchID && shard.ReadEvent(&event, &response.Events) {
		shard.AddCount(report.Deliveries, 1)
		switch {
		case string(event.Key) != string(watch.key):
			shard.ReportViolation(report.WrongValue, "watch of %q delivered %q", watch.key, event.Key)
		case event.ModRevision <= watch.revision:
			shard.ReportViolation(report.WatchOrder, "watch of %q delivered revision %d after revision %d",
				watch.key, event.ModRevision, watch.revision)
		default:
			watch.revision = event.ModRevision
			watch.owner.handleEvent(&event)
		}
	}
}
