package broadcast

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

const keyCount = 8000

// Config describes a broadcast run. Counts and rates are totals over all processes.
type Config struct {
	// HostCount is the number of connections. Host i connects to endpoint i modulo the endpoint count.
	HostCount      int
	StreamsPerHost int
	// ChangesPerSecond puts go through the hosts' connections.
	ChangesPerSecond float64
	// DirectShare of them go to a replica instead, like those of hosts that the run does not include.
	DirectShare float64
	ValueBytes  int
}

// broadcastShard holds the streams of a range of hosts.
type broadcastShard struct {
	*driver.Shard
	keys    *driver.KeySet
	log     eventLog
	links   []*driver.Link
	streams []*stream
}

// GetHostCount implements driver.Workload.
func (c *Config) GetHostCount() int { return c.HostCount }

// Execute implements driver.Workload.
func (c *Config) Execute(ctx context.Context, run *driver.Run) error {
	switch {
	case run.Options.Client == driver.JSONClient:
		return errors.New("broadcast needs streams, which the JSON client lacks")
	case c.HostCount < 1 || c.StreamsPerHost < 1 || !(c.ChangesPerSecond > 0) || c.ValueBytes < codec.MinValueBytes:
		return fmt.Errorf("hosts, streams and changes must be positive, and values at least %d bytes", codec.MinValueBytes)
	case !(c.DirectShare >= 0 && c.DirectShare <= 1):
		return fmt.Errorf("--direct-share is %v, expected 0 to 1", c.DirectShare)
	}
	keys := driver.NewKeySet(fmt.Sprintf("%sall/%d/", driver.KeyPrefix, c.ValueBytes), keyCount, func(int) int { return c.ValueBytes })
	if err := run.Control.PreloadDataset(ctx, keys.Dataset); err != nil {
		return err
	}
	// One read gives the versions at a single revision.
	initial, err := run.Control.ReadRange(ctx, codec.NewPrefixRange(keys.Prefix))
	if err != nil {
		return err
	}
	if len(initial.KeyValues) != keyCount {
		return fmt.Errorf("prefix %q has %d keys, expected %d", keys.Prefix, len(initial.KeyValues), keyCount)
	}

	linksPerHost, streamsPerLink := 1, c.StreamsPerHost
	if run.Options.HasHostProxies() {
		linksPerHost, streamsPerLink = c.StreamsPerHost, 1
	}
	shards := make([]*broadcastShard, len(run.Shards))
	run.VisitShards(func(shard *driver.Shard) {
		s := &broadcastShard{Shard: shard, keys: keys, log: newEventLog(initial)}
		first, end := run.GetShare(shard, c.HostCount)
		for index := first * linksPerHost; index < end*linksPerHost; index++ {
			s.links = append(s.links, shard.NewLink(index/linksPerHost))
		}
		shards[shard.Index] = s
	})
	getStreamCount := func(shard *driver.Shard) int { return len(shards[shard.Index].links) * streamsPerLink }
	err = run.RunSetup(ctx, "watch streams", getStreamCount, func(shard *driver.Shard, index int, finish func()) {
		s := shards[shard.Index]
		w := &stream{shard: s, finishSetup: finish}
		s.streams = append(s.streams, w)
		w.call = s.links[index/streamsPerLink].OpenStream(driver.Watch, w)
	})
	if err != nil {
		return err
	}
	err = run.MeasureLoad(ctx, func(shard *driver.Shard) {
		links := shards[shard.Index].links
		getReplicaLink := sync.OnceValue(shard.NewReplicaLink)
		shard.StartArrivals(c.ChangesPerSecond*float64(len(links))/float64(c.HostCount*linksPerHost), func(scheduledTime time.Duration, random *rand.Rand) {
			link := links[random.IntN(len(links))]
			if random.Float64() < c.DirectShare {
				link = getReplicaLink()
			}
			link.SendPut(keys, random.IntN(keyCount), scheduledTime, nil)
		})
	})
	if err != nil {
		return err
	}
	run.CountFailure(checkCompleteness(context.WithoutCancel(ctx), run, keys, shards))
	return nil
}

// checkCompleteness waits until every stream has delivered every change that a final read shows.
func checkCompleteness(ctx context.Context, run *driver.Run, keys *driver.KeySet, shards []*broadcastShard) error {
	finalRevisions := make([]int64, keyCount)
	if err := run.ReadKeys(ctx, keys, func(index int, keyValue *codec.KeyValue) { finalRevisions[index] = keyValue.ModRevision }); err != nil {
		return err
	}
	finalRevision := slices.Max(finalRevisions)
	// The backlog is counted in revisions, so that a slow catch-up counts as progress.
	run.WaitUntilZero(ctx, run.Options.DrainTimeout, func(shard *driver.Shard) (backlog int) {
		for _, w := range shards[shard.Index].streams {
			backlog += int(w.getBacklog(finalRevision))
		}
		return backlog
	})
	run.VisitShards(func(shard *driver.Shard) {
		s, hasLiveStream := shards[shard.Index], false
		for _, w := range s.streams {
			if backlog := w.getBacklog(finalRevision); backlog > 0 {
				s.ReportViolation(report.WatchIncomplete, "a stream is %d revisions behind the last change, at %d", backlog, finalRevision)
			}
			hasLiveStream = hasLiveStream || !w.hasEnded
			w.endStream()
		}
		for index, revision := range finalRevisions {
			if hasLiveStream && s.log.keyStates[index].modRevision < revision {
				s.ReportViolation(report.WatchIncomplete, "no stream delivered the change of key %d at revision %d", index, revision)
			}
		}
	})
	return nil
}

// stream is one watcher. Its position is the number of events that it has delivered.
type stream struct {
	shard       *broadcastShard
	call        *driver.Stream
	position    int
	hasEnded    bool
	finishSetup func()
}

func (w *stream) getBacklog(finalRevision int64) int64 {
	if w.hasEnded {
		return 0
	}
	return max(0, finalRevision-w.shard.log.getEntry(w.position).revision)
}

func (w *stream) endStream() {
	w.hasEnded = true
	w.call.Close()
}

func (w *stream) HandleOpen(call *driver.Stream) {
	s := w.shard
	call.Send(codec.AppendWatchCreate(nil, codec.NewPrefixRange(s.keys.Prefix), s.log.getEntry(w.position).revision+1, 0))
}

func (w *stream) HandleMessage(message []byte) {
	s := w.shard
	var response codec.WatchResponse
	switch {
	case !s.CheckDecoding(response.Decode(message)):
	case response.IsCanceled:
		s.CountCancellation(&response)
		w.endStream()
	case response.IsCreated && w.finishSetup != nil:
		w.finishSetup()
		w.finishSetup = nil
	case len(response.Events) > 0:
		s.AddCount(report.WatchBytes, int64(len(message)))
		if end, isValid := s.checkEvents(w.position, response.Events); isValid {
			w.recordDeliveries(end)
		} else {
			w.endStream()
		}
	}
}

// recordDeliveries advances the stream to position end. To keep the cost per message
// constant, it splits the events into groups, and gives each the delay of its first event.
func (w *stream) recordDeliveries(end int) {
	const maxGroupCount = 4
	s := w.shard
	s.AddCount(report.Deliveries, int64(end-w.position))
	groupSize := (end - w.position + maxGroupCount - 1) / maxGroupCount
	for w.position < end {
		count := min(groupSize, end-w.position)
		s.RecordLatency(report.Watch, s.log.getEntry(w.position+1).scheduledTime, int64(count))
		w.position += count
	}
}
