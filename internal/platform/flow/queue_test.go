package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/testutil"
)

const (
	tick     = time.Millisecond
	deadline = 2 * time.Second
	// origin keeps the times above 0, as those of the monotonic clock are.
	origin = time.Hour
)

// worker sends requests at a rate, or keeps concurrency of them unanswered.
type worker struct {
	getRate                     func(now time.Duration) float64
	concurrency, cost           int
	class                       Class
	openCount                   int
	nextIndex, lastStartedIndex int
	results                     *results
}

// results counts the requests that were sent between from and until.
type results struct {
	from, until  time.Duration
	latencies    []time.Duration
	refusedCount int
}

func (r *results) getRate() float64 { return float64(len(r.latencies)) / (r.until - r.from).Seconds() }

func (r *results) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

type call struct {
	Request[*call]
	queue                  *Queue[*call]
	worker                 *worker
	index                  int
	sendTime, responseTime time.Duration
}

type host struct {
	queue   Queue[*call]
	workers []*worker
}

// model is a set of hosts behind one first-in, first-out bottleneck.
type model struct {
	hosts              []*host
	getCapacity        func(now time.Duration) float64
	getRoundTrip       func(now time.Duration) time.Duration
	backlog, returning []*call
}

func buildConstant[T any](value T) func(time.Duration) T {
	return func(time.Duration) T { return value }
}

func buildStep[T any](outside, inside T, from, until time.Duration) func(time.Duration) T {
	return func(now time.Duration) T {
		if now >= from && now < until {
			return inside
		}
		return outside
	}
}

func newModel(hostCount int, capacity float64) *model {
	m := &model{getCapacity: buildConstant(capacity), getRoundTrip: buildConstant(5 * time.Millisecond)}
	for index := range hostCount {
		h := new(host)
		h.queue.Initialize(256 << 10)
		h.queue.SetClockOffset(time.Duration(index%6) * 10 * time.Millisecond)
		m.hosts = append(m.hosts, h)
	}
	return m
}

func (m *model) addWorkers(countPerHost int, template worker, from, until time.Duration) *results {
	template.results = &results{from: from, until: until}
	for _, h := range m.hosts {
		for range countPerHost {
			h.workers = append(h.workers, new(template))
		}
	}
	return template.results
}

func (c *call) recordResult(now time.Duration, isRefused bool) {
	c.worker.openCount--
	if r := c.worker.results; c.sendTime >= r.from && c.sendTime < r.until && isRefused {
		r.refusedCount++
	} else if c.sendTime >= r.from && c.sendTime < r.until {
		r.latencies = append(r.latencies, now-c.sendTime)
	}
}

func (m *model) startCall(t *testing.T, c *call) {
	if c.Class != ClassUnordered && c.index < c.worker.lastStartedIndex {
		t.Fatalf("request %d started after request %d of its worker", c.index, c.worker.lastStartedIndex)
	}
	c.worker.lastStartedIndex, m.backlog = c.index, append(m.backlog, c)
}

func (m *model) sendRequests(t *testing.T, h *host, now time.Duration, random *rand.Rand) {
	for id, w := range h.workers {
		count := w.concurrency - w.openCount
		if w.getRate != nil {
			count = int(w.getRate(now)*tick.Seconds() + random.Float64())
		}
		for range count {
			w.openCount, w.nextIndex = w.openCount+1, w.nextIndex+1
			c := &call{queue: &h.queue, worker: w, index: w.nextIndex, sendTime: now}
			c.Request = Request[*call]{Owner: c, ClientID: uint64(id), Cost: max(w.cost, 1), Class: w.class, Deadline: origin + now + deadline}
			if verdict := h.queue.AddRequest(origin+now, &c.Request); verdict == Started {
				m.startCall(t, c)
			} else if verdict == Refused {
				c.recordResult(now, true)
			}
		}
	}
}

// runModel offers requests for duration, and then checks that all credit returns.
func (m *model) runModel(t *testing.T, duration time.Duration) {
	random, credit := rand.New(rand.NewPCG(1, 2)), 0.0
	for now := time.Duration(0); now < duration+2*deadline; now += tick {
		for credit += m.getCapacity(now) * tick.Seconds(); len(m.backlog) > 0 && credit >= float64(m.backlog[0].Cost); m.backlog = m.backlog[1:] {
			c := m.backlog[0]
			credit, c.responseTime, m.returning = credit-float64(c.Cost), now+m.getRoundTrip(now), append(m.returning, c)
		}
		if len(m.backlog) == 0 {
			credit = 0
		}
		for ; len(m.returning) > 0 && m.returning[0].responseTime <= now; m.returning = m.returning[1:] {
			c := m.returning[0]
			c.queue.FinishRequest(origin+now, &c.Request, 0)
			c.recordResult(now, false)
		}
		for _, h := range m.hosts {
			if now < duration {
				m.sendRequests(t, h, now, random)
			}
			for r := h.queue.TakeStarted(origin + now); r != nil; r = h.queue.TakeStarted(origin + now) {
				m.startCall(t, r.Owner)
			}
			for _, r := range h.queue.TakeRefused(origin + now) {
				r.Owner.recordResult(now, true)
			}
		}
	}
	for _, h := range m.hosts {
		if q := &h.queue; len(q.TakeAll()) != 0 || q.inflightCost != 0 || q.clientWeight != 0 || len(q.clients) != 0 {
			t.Fatalf("an idle queue has requests or clients: %+v", q)
		}
	}
}

func requireService(t *testing.T, name string, r *results, minRate float64, maxP99 time.Duration, mayRefuse bool) {
	t.Helper()
	t.Logf("%s: %.0f/s, p99 %v, %d refused", name, r.getRate(), r.getP99(), r.refusedCount)
	if r.getRate() < minRate || r.getP99() > maxP99 || (r.refusedCount > 0 && !mayRefuse) {
		t.Errorf("%s: expected at least %.0f/s and a p99 of at most %v; mayRefuse is %t", name, minRate, maxP99, mayRefuse)
	}
}

func TestOverloadKeepsGoodputAndEnds(t *testing.T) { requireOverloadKeepsGoodput(t, deadline) }

func TestKnownIssueSmallExcessWaitsUntilItsDeadline(t *testing.T) {
	testutil.ExpectFailure(t)
	requireOverloadKeepsGoodput(t, 250*time.Millisecond)
}

func requireOverloadKeepsGoodput(t *testing.T, maxSmallExcessP99 time.Duration) {
	for _, capacity := range []float64{1500, 10_000} {
		for _, factor := range []float64{1.2, 3, 10} {
			for _, class := range []Class{ClassOrdered, ClassUnordered} {
				m, rate := newModel(15, capacity), capacity/300
				heavy := m.addWorkers(20, worker{getRate: buildStep(rate/2, factor*rate, time.Second, 18*time.Second), class: class}, 12*time.Second, 18*time.Second)
				light := m.addWorkers(1, worker{getRate: buildConstant(1.0)}, 20*time.Second, 22*time.Second)
				m.runModel(t, 22*time.Second)
				maxP99 := 250 * time.Millisecond
				if factor < 2 {
					// The queue of a host whose small excess comes and goes is tolerated like that of a stall.
					maxP99 = maxSmallExcessP99
				}
				requireService(t, "during the overload", heavy, 0.95*capacity, maxP99, true)
				requireService(t, "afterwards", light, 5, 20*time.Millisecond, false)
			}
		}
	}
}

func TestOverloadOfIrregularBottleneck(t *testing.T) {
	const capacity, end = 15_000.0, 40 * time.Second
	for name, modify := range map[string]func(*model){
		"constant": func(*model) {},
		"CPU quota": func(m *model) {
			m.getCapacity = func(now time.Duration) float64 { return buildStep(0, 10*capacity, 0, 5*tick)(now % (50 * tick)) }
		},
		"slower path for a time": func(m *model) {
			m.getRoundTrip = buildStep(5*time.Millisecond, 300*time.Millisecond, 0, 4*time.Second)
		},
	} {
		m := newModel(76, capacity)
		modify(m)
		all := m.addWorkers(10, worker{getRate: buildConstant(3 * capacity / 760)}, 10*time.Second, end)
		m.runModel(t, end)
		requireService(t, name, all, 0.95*capacity, 250*time.Millisecond, true)
	}
}

func TestOutageRefusesNothing(t *testing.T) {
	m := newModel(10, 0)
	m.getCapacity = buildStep(50_000.0, 0, time.Second, 2300*time.Millisecond)
	all := m.addWorkers(20, worker{getRate: buildConstant(175.0), class: ClassUnordered}, 0, 8*time.Second)
	m.runModel(t, 8*time.Second)
	requireService(t, "all", all, 34_000, deadline, false)
}

func TestSlowMachineCausesNoRefusalUntilItIsReplaced(t *testing.T) {
	const start, end = 2 * time.Second, 3600 * time.Millisecond
	m := newModel(10, 0)
	m.getCapacity = buildStep(100_000.0, 10_000, start, end)
	all := m.addWorkers(20, worker{getRate: buildConstant(150.0)}, 0, 5*time.Second)
	m.runModel(t, 5*time.Second)
	requireService(t, "a tenth of the capacity", all, 29_000, deadline, false)

	m = newModel(10, 100_000)
	m.getRoundTrip = buildStep(15*time.Millisecond, 160*time.Millisecond, start, end)
	all = m.addWorkers(20, worker{getRate: buildConstant(150.0)}, start, end)
	m.runModel(t, 5*time.Second)
	requireService(t, "a long round trip", all, 29_000, 350*time.Millisecond, false)
}

func TestWindowFollowsSlowerPath(t *testing.T) {
	for _, milliseconds := range []int{60, 120, 180, 250, 400} {
		roundTrip := time.Duration(milliseconds) * time.Millisecond
		m := newModel(10, 1e6)
		m.getRoundTrip = buildStep(5*time.Millisecond, roundTrip, time.Second, time.Hour)
		all := m.addWorkers(20, worker{getRate: buildConstant(50.0)}, 12*time.Second, 16*time.Second)
		m.runModel(t, 16*time.Second)
		requireService(t, "all", all, 9800, 2*roundTrip, false)
	}
}

func TestWindowFollowsIrregularPath(t *testing.T) {
	// Stalls far above unitDelay look like a queue and cost throughput, but must not collapse it.
	for maxRoundTrip, minRate := range map[time.Duration]float64{150 * time.Millisecond: 19_600, 300 * time.Millisecond: 10_000} {
		m := newModel(10, 1e6)
		m.getRoundTrip = func(now time.Duration) time.Duration {
			return time.Duration(rand.New(rand.NewPCG(uint64(now/(100*tick)), 0)).Int64N(int64(maxRoundTrip)))
		}
		all := m.addWorkers(20, worker{getRate: buildConstant(100.0)}, 12*time.Second, 40*time.Second)
		m.runModel(t, 40*time.Second)
		requireService(t, "all", all, minRate, 2*maxRoundTrip, maxRoundTrip > 2*unitDelay)
	}
}

func TestLargeWritesFillTheLinkAndDelayNoLightWriter(t *testing.T) {
	for _, writerCount := range []int{4, 32} {
		m := newModel(30, 80<<10)
		large := m.addWorkers(writerCount, worker{concurrency: 1, cost: 100}, 3*time.Second, 10*time.Second)
		light := m.addWorkers(1, worker{getRate: buildConstant(5.0)}, 3*time.Second, 10*time.Second)
		m.runModel(t, 10*time.Second)
		requireService(t, "large", large, 780, deadline, writerCount > 4)
		requireService(t, "light", light, 130, 200*time.Millisecond, false)
	}
}

func TestLastingExcessOfLargeWritesKeepsGoodputAndDelaysNoLightWriter(t *testing.T) {
	const capacity, cost = 80 << 10, 100
	m := newModel(10, capacity)
	large := m.addWorkers(4, worker{getRate: buildConstant(3.0 * capacity / cost / 40), cost: cost}, 6*time.Second, 12*time.Second)
	light := m.addWorkers(1, worker{getRate: buildConstant(5.0)}, 6*time.Second, 12*time.Second)
	m.runModel(t, 16*time.Second)
	requireService(t, "large", large, 0.95*capacity/cost, deadline, true)
	requireService(t, "light", light, 40, 200*time.Millisecond, false)
}

func TestLargeWritesInOverloadAreRefusedAheadOfSmallOneOfTheirClient(t *testing.T) {
	var queue Queue[int]
	queue.Initialize(1 << 20)
	requests := make([]*Request[int], 10)
	for index := range requests {
		requests[index] = &Request[int]{Cost: 1000, Deadline: origin + time.Minute}
		queue.AddRequest(origin, requests[index])
	}
	takeRefused := func(now time.Duration) []*Request[int] {
		queue.hasResponse, queue.detector.responseTime, queue.detector.confirmationTime = true, now, now
		return queue.TakeRefused(now)
	}
	if refused := takeRefused(origin + time.Second); len(refused) != 0 {
		t.Fatalf("%d large requests were refused after 1 s, expected none", len(refused))
	}
	queue.AddRequest(origin+time.Second, &Request[int]{Cost: 1, Class: ClassEssential})
	if refused := takeRefused(origin + 2*time.Second); !slices.Equal(refused, requests[1:]) {
		t.Errorf("%d requests were refused, expected the %d that wait ahead of the small one", len(refused), len(requests)-1)
	}
}

func TestGreedyWorkerDelaysNoOther(t *testing.T) {
	for _, greedy := range []worker{{getRate: buildConstant(100_000.0)}, {concurrency: 10_000}, {concurrency: 32, cost: 1025}} {
		m := newModel(1, 40_000)
		m.addWorkers(1, greedy, 0, 0)
		light := m.addWorkers(19, worker{getRate: buildConstant(5.0)}, 0, 6*time.Second)
		m.runModel(t, 6*time.Second)
		requireService(t, "light", light, 80, 200*time.Millisecond, false)
	}
}

func TestLateRoundWithOneRequestDoesNotCollapseWindow(t *testing.T) {
	const latency = 150 * time.Millisecond
	w := window{fullSize: 200, usedSize: 1, answeredCost: 1, answeredCount: 1, baseLatency: tick, previousLatency: latency}
	if w.adaptSize(latency, 1, false); w.fullSize < 50 || w.fullSize >= 200 {
		t.Errorf("fullSize is %.0f, expected 50 to 199", w.fullSize)
	}
}
