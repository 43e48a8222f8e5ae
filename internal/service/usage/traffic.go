package usage

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

const (
	maxSampleCount  = 8192
	maxProfileCount = 4
	// requestWeightBytes is the size of a message that is sampled twice as often as an empty one.
	requestWeightBytes = 512
)

var errTooManyProfiles = status.Errorf(codes.ResourceExhausted, "quorate: the replica already serves its limit of %d `quorate top` commands", maxProfileCount)

// Caller names the origin of a request.
type Caller struct{ User, Host string }

// TrafficRow estimates the traffic of one user, host or prefix.
type TrafficRow struct {
	Name              []byte  `json:"name"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
	BytesPerSecond    float64 `json:"bytesPerSecond"`
}

// TrafficTable sums rows by name.
type TrafficTable map[string]*TrafficRow

// AddRow adds the rates of row to those of its name.
func (t TrafficTable) AddRow(row TrafficRow) {
	if sum := t[string(row.Name)]; sum == nil {
		t[string(row.Name)] = new(row)
	} else {
		sum.RequestsPerSecond += row.RequestsPerSecond
		sum.BytesPerSecond += row.BytesPerSecond
	}
}

// Dimension is what the rows of a table are named after.
type Dimension string

// DimensionTotal has one row, with an empty name.
const (
	DimensionTotal  Dimension = "total"
	DimensionUser   Dimension = "user"
	DimensionHost   Dimension = "host"
	DimensionPrefix Dimension = "prefix"
)

// TrafficReport holds the busiest rows of each dimension, in no particular order.
type TrafficReport map[Dimension][]TrafficRow

// Message is a request, or a response, whose RequestCount is 0.
type Message struct {
	// Key is empty for a request without one.
	Key          []byte
	RequestCount int
	ByteCount    int
}

func (m Message) getWeight() float64 { return float64(m.RequestCount*requestWeightBytes + m.ByteCount) }

type sample struct {
	Message
	caller   Caller
	priority float64
}

// profile is a priority sample. A message's priority is its weight divided by a uniform random number, and samples holds
// exactly those above threshold. So a message is included with probability min(1, weight/threshold), and a large one always.
type profile struct {
	grouping  Grouping
	threshold atomic.Uint64
	mutex     sync.Mutex
	samples   []sample
}

func (p *profile) addSample(added sample) {
	isBelowThreshold := func(s sample) bool { return s.priority <= float64(p.threshold.Load()) }
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.samples) == maxSampleCount {
		p.threshold.Store(max(2*p.threshold.Load(), requestWeightBytes))
		p.samples = slices.DeleteFunc(p.samples, isBelowThreshold)
	}
	if !isBelowThreshold(added) {
		p.samples = append(p.samples, added)
	}
}

func (p *profile) buildReport(duration time.Duration) TrafficReport {
	p.mutex.Lock()
	samples, threshold := slices.Clone(p.samples), float64(p.threshold.Load())
	p.mutex.Unlock()
	report := TrafficReport{}
	for dimension, getName := range map[Dimension]func(sample) []byte{
		DimensionTotal:  func(sample) []byte { return nil },
		DimensionUser:   func(s sample) []byte { return []byte(s.caller.User) },
		DimensionHost:   func(s sample) []byte { return []byte(s.caller.Host) },
		DimensionPrefix: func(s sample) []byte { return s.Key },
	} {
		table := TrafficTable{}
		for _, s := range samples {
			rate := max(1, threshold/s.getWeight()) / duration.Seconds()
			table.AddRow(TrafficRow{getName(s), rate * float64(s.RequestCount), rate * float64(s.ByteCount)})
		}
		for name := range selectLargest(table, func(r *TrafficRow) float64 { return r.RequestsPerSecond }, func(r *TrafficRow) float64 { return r.BytesPerSecond }) {
			report[dimension] = append(report[dimension], *table[name])
		}
	}
	return report
}

// Sampler samples requests only while MeasureTraffic runs. Otherwise a request pays for one load of IsActive.
type Sampler struct {
	// IdentifyCaller is called only for the sampled messages.
	IdentifyCaller func(rpc.CallInfo) Caller

	activeCount atomic.Int32
	profiles    [maxProfileCount]atomic.Pointer[profile]
}

// IsActive reports whether RecordMessage has any effect.
func (s *Sampler) IsActive() bool { return s.activeCount.Load() > 0 }

// RecordMessage is safe for concurrent use, and keeps no reference to its arguments.
func (s *Sampler) RecordMessage(info rpc.CallInfo, message Message) {
	priority := message.getWeight() / (1 - rand.Float64())
	for index := range s.profiles {
		if p := s.profiles[index].Load(); p != nil && priority > float64(p.threshold.Load()) && bytes.HasPrefix(message.Key, p.grouping.Prefix) {
			prefix := bytes.Clone(p.grouping.findPrefix(message.Key))
			p.addSample(sample{Message{prefix, message.RequestCount, message.ByteCount}, s.IdentifyCaller(info), priority})
		}
	}
}

// MeasureTraffic samples the messages of the next duration.
func (s *Sampler) MeasureTraffic(ctx context.Context, grouping Grouping, duration time.Duration) (TrafficReport, error) {
	p := &profile{grouping: grouping, samples: make([]sample, 0, maxSampleCount)}
	for index := range s.profiles {
		if !s.profiles[index].CompareAndSwap(nil, p) {
			continue
		}
		s.activeCount.Add(1)
		clock.SleepUnlessDone(ctx, duration)
		s.activeCount.Add(-1)
		s.profiles[index].Store(nil)
		return p.buildReport(duration), ctx.Err()
	}
	return nil, errTooManyProfiles
}
