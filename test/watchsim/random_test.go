package watchsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/watch"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomSchedules")
	seedCount = flag.Uint64("seeds", 300, "number of seeds of TestRandomSchedules")
)

var (
	randomKeys   = []string{"a0", "a1", "a2", "b0", protectedKey, "b2", "c0", "c1"}
	randomRanges = [][2]string{{"a0", ""}, {protectedKey, ""}, {"c1", ""}, {"idle", ""}, {"a", "b"}, {"a1", "b2"}, {"b", "c"}, {"c", "\x00"}, {"\x00", "\x00"}, {"d/10", "d/11"}}
)

// schedule drives a world with random requests and faults.
type schedule struct {
	*world
	proxies    []*proxy
	clients    []*client
	tokenCount int
}

func runSchedule(t *testing.T, seed uint64) *world {
	s := &schedule{world: newWorld(t, seed, watch.Limits{})}
	s.limits = watch.Limits{
		PageBytes: pickRandom(s.world, 100, 400, 5000), FragmentBytes: pickRandom(s.world, 150, 3000),
		BufferBytes: pickRandom(s.world, 300, 8000), RoundBytes: pickRandom(s.world, 1000, 50_000), HeldBytes: pickRandom(s.world, 500, 50_000),
		OverrunBytes: pickRandom(s.world, 1, 200), QuantumCost: pickRandom(s.world, 1, 4, 100),
		MatchCount: pickRandom(s.world, 2, 4, 64), FeedOverlapCount: pickRandom(s.world, 1, 2, 8), WatchesPerConnection: 6, WatchesPerProxy: 1000, WatchesPerProcess: 1000,
	}
	upstreams := []*node{s.addReplica().node, s.addReplica().node}
	for range 2 {
		for range 2 {
			added := s.addProxy(pickRandom(s.world, 500, 100_000), upstreams...)
			added.windowBytes, s.proxies = pickRandom(s.world, 300, defaultWindowBytes), append(s.proxies, added)
		}
		upstreams = slices.Clone(s.nodes[len(s.nodes)-2:])
	}
	for range 6 {
		s.clients = append(s.clients, s.openRandomClient())
	}
	for range 600 {
		pickRandom(s.world, s.changeState, s.changeState, s.sendRequest, s.advanceReplica, s.advanceReplica, s.injectFault)()
		if s.random.IntN(20) == 0 {
			pickRandom(s.world, s.proxies...).moveFeed()
		}
		s.runTasks(pickRandom(s.world, 0, 3, 30, 300))
		s.advanceTime(pickRandom(s.world, 0, time.Millisecond, 10*time.Millisecond))
		s.resumeClients()
	}
	s.checkLiveness()
	s.checkRelease()
	return s.world
}

func (s *schedule) getToken() string { return fmt.Sprint("user", s.tokenCount+s.random.IntN(2)) }

func (s *schedule) openRandomClient() *client {
	return s.openClient(pickRandom(s.world, s.nodes...), pickRandom(s.world, "", s.getToken()), pickRandom(s.world, 150, 1000, defaultWindowBytes))
}

func (s *schedule) changeState() {
	switch m, choice := s.model, s.random.IntN(1000); {
	case choice < 830:
		keys := slices.Clone(randomKeys)
		s.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		s.putKeys(pickRandom(s.world, 0, 0, 20, 20, 150, 700), keys[:pickRandom(s.world, 1, 1, 1, 2, 8)]...)
	case choice < 950:
		bounds := pickRandom(s.world, randomRanges...)
		s.deleteRange(bounds[0], bounds[1])
	case choice < 980:
		s.compactHistory(m.revision - pickRandom[int64](s.world, 0, 1, 10, 50))
	case choice < 990:
		s.putKeys(0, protectedKey)
		m.revokePermission(s.getToken())
		s.putKeys(0, protectedKey)
		for _, r := range s.replicas {
			// The revocation is then the next entry to apply, while a round is due.
			r.applyEntries(len(m.log) - 2 - r.appliedCount)
		}
	case choice < 999:
		m.expireToken(s.getToken())
		s.tokenCount++
	default:
		s.putKeys(0, listKeys("d/", 1100)...)
		s.deleteRange("d/", "d0")
	}
}

func (s *schedule) sendRequest() {
	switch c, choice := pickRandom(s.world, s.clients...), s.random.IntN(10); {
	case choice < 6:
		bounds := pickRandom(s.world, randomRanges...)
		c.createWatch(&pb.WatchCreateRequest{
			Key: []byte(bounds[0]), RangeEnd: []byte(bounds[1]),
			StartRevision: pickRandom(s.world, 0, s.model.compactRevision, max(s.model.revision+3-s.random.Int64N(8), 1), 1+s.random.Int64N(s.model.revision)),
			PrevKv:        s.random.IntN(2) == 0, Fragment: s.random.IntN(2) == 0, ProgressNotify: s.random.IntN(4) == 0,
			Filters: pickRandom(s.world, nil, nil, nil, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(s.random.IntN(2))}),
		})
	case choice < 8:
		c.requestProgress()
	case len(c.watches) > 0:
		c.cancelWatch(pickRandom(s.world, c.watches...).id)
	}
}

func (s *schedule) advanceReplica() {
	r := pickRandom(s.world, s.replicas...)
	r.defersMaintenance = s.random.IntN(3) > 0
	r.applyEntries(pickRandom(s.world, 1, 3, 100))
}

func (s *schedule) injectFault() {
	if len(s.pipes) == 0 {
		return
	}
	switch p, choice := pickRandom(s.world, s.pipes...), s.random.IntN(100); {
	case choice < 70:
		p.setStalled(false)
	case choice < 80:
		p.setStalled(true)
	case choice < 90:
		p.closePipe(errBroken)
	case choice < 91:
		pickRandom(s.world, s.replicas...).installSnapshot()
	default:
		s.advanceTime(pickRandom(s.world, time.Second, time.Second, watch.DefaultStallTimeout/2))
	}
}

// resumeClients replaces each ended stream by one that continues its watches elsewhere.
func (s *schedule) resumeClients() {
	for index, ended := range s.clients {
		if ended.closeError == nil {
			continue
		}
		s.clients[index] = s.openRandomClient()
		for _, w := range slices.Concat(ended.watches, ended.creating) {
			request := proto.CloneOf(w.request)
			request.StartRevision = w.nextRevision
			s.clients[index].createWatch(request)
		}
	}
}

// checkLiveness ends all faults, and requires that every open watch then receives all its events.
func (s *schedule) checkLiveness() {
	for _, p := range s.pipes {
		p.setStalled(false)
	}
	for _, r := range s.replicas {
		r.defersMaintenance = false
	}
	for range 4 {
		s.putKeys(0, randomKeys...)
		s.runFor(2 * time.Second)
		s.resumeClients()
	}
	for _, c := range s.clients {
		for _, w := range c.watches {
			c.checkEvents(w, nil, s.model.revision)
		}
		c.requestProgress()
		if s.settleWork(); len(c.creating) > 0 || (len(c.watches) > 0 && c.progressRevision != s.model.revision) {
			s.reportViolation("liveness", "%d watches are not created, and progress is at revision %d of %d", len(c.creating), c.progressRevision, s.model.revision)
		}
	}
}

// checkRelease requires that no state and no timer outlives the clients.
func (s *schedule) checkRelease() {
	for _, c := range s.clients {
		c.pipe.closePipe(errBroken)
	}
	s.runFor(time.Minute)
	for index, n := range s.nodes {
		if statistics := n.hub.GetStatistics(); statistics.StreamCount != 0 || statistics.WatcherCount != 0 || statistics.HeldBytes != 0 || n.budget.GetReservedBytes() != 0 || len(s.timers) > 0 {
			s.reportViolation("release", "node %d has %+v and %d reserved bytes, and %d timers run", index, statistics, n.budget.GetReservedBytes(), len(s.timers))
		}
	}
}

func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	var total watch.Statistics
	for offset := range *seedCount {
		for _, n := range runSchedule(t, *firstSeed+offset).nodes {
			statistics := n.hub.GetStatistics()
			total.EventCount += statistics.EventCount
			total.CompactedCount += statistics.CompactedCount
			total.ResyncCount += statistics.ResyncCount
		}
	}
	t.Logf("%d deliveries, %d watches compacted, %d cut off as late", total.EventCount, total.CompactedCount, total.ResyncCount)
}

func TestSeedRepeatsItsSchedule(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if first, second := runSchedule(t, seed), runSchedule(t, seed); first.trace.Sum64() != second.trace.Sum64() {
			t.Fatalf("seed %d sent different messages in two runs", seed)
		}
	}
}
