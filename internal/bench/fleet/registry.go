package fleet

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// registry watches the presence keys of one shard's leases, on a connection of its own.
type registry struct {
	shard  *fleetShard
	link   *driver.Link
	stream *driver.Stream
	// prefix is random, not seeded, so that the leases of an earlier run cannot share keys with this one.
	prefix     string
	leases     map[int]*lease
	nextSerial int
	// revision is the last one delivered. It is 0 until the first watch is created.
	revision int64
}

func newRegistry(shard *fleetShard) *registry {
	r := &registry{
		shard: shard, link: shard.NewLink(shard.firstHost), leases: map[int]*lease{},
		prefix: fmt.Sprintf("%s%016x/", shard.fleet.getPrefix("worker"), rand.Uint64()),
	}
	r.stream = r.link.OpenStream(driver.Watch, r)
	return r
}

func (r *registry) addLease(l *lease) {
	l.serial = r.nextSerial
	r.nextSerial++
	r.leases[l.serial] = l
}

func (r *registry) removeLease(l *lease) {
	delete(r.leases, l.serial)
}

func (r *registry) getKey(l *lease) []byte {
	return codec.AppendKey(nil, r.prefix, l.serial)
}

// endLeases stops all renewals and checks, and appends the IDs of the remaining leases.
func (r *registry) endLeases(leaseIDs []int64) []int64 {
	r.stream.Close()
	for _, l := range r.leases {
		l.stopRenewals()
		if l.id != 0 {
			leaseIDs = append(leaseIDs, l.id)
		}
	}
	return leaseIDs
}

func (r *registry) HandleOpen(stream *driver.Stream) {
	startRevision := int64(0)
	if r.revision > 0 {
		startRevision = r.revision + 1
	}
	stream.Send(codec.AppendWatchCreate(nil, codec.NewPrefixRange(r.prefix), startRevision, 0))
}

// findEndedLeases follows the creation of a watch that resumes no earlier one, and so lacks the deletions since a cut-off.
func (r *registry) findEndedLeases() {
	s := r.shard
	unlisted := maps.Clone(r.leases)
	maps.DeleteFunc(unlisted, func(_ int, l *lease) bool { return l.state == leaseStarting })
	if len(unlisted) == 0 {
		return
	}
	request := codec.AppendRange(nil, codec.NewPrefixRange(r.prefix))
	r.link.SendUntilSuccess(driver.Range, request, nil, func(message []byte, _ time.Duration) {
		if !s.CheckDecoding(s.Response.DecodeRange(message)) {
			return
		}
		for _, listed := range s.Response.KeyValues {
			if serial, isValid := codec.ParseKey(listed.Key, r.prefix); isValid {
				delete(unlisted, serial)
			}
		}
		for _, l := range unlisted {
			if !l.hasEnded() {
				l.handleEnd()
			}
		}
	})
}

func (r *registry) HandleMessage(message []byte) {
	s := r.shard
	var response codec.WatchResponse
	if !s.CheckDecoding(response.Decode(message)) {
		return
	}
	if response.IsCanceled {
		s.CountCancellation(&response)
		r.revision = 0
		r.stream.Restart()
		return
	}
	if response.IsCreated && r.revision == 0 {
		r.revision = response.Revision
		r.findEndedLeases()
	}
	var event codec.Event
	for events := response.Events; s.ReadEvent(&event, &events); {
		if event.ModRevision <= r.revision {
			s.ReportViolation(report.WatchOrder, "watch of %q delivered revision %d after %d", r.prefix, event.ModRevision, r.revision)
		}
		r.revision = event.ModRevision
		if serial, isValid := codec.ParseKey(event.Key, r.prefix); !isValid {
			s.ReportViolation(report.WrongValue, "watch of %q delivered key %q", r.prefix, event.Key)
		} else if l := r.leases[serial]; l != nil && event.IsDelete {
			l.handleEnd()
		}
	}
}
