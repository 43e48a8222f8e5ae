package driver

import (
	"math/rand/v2"
	"time"
)

// arrivalLookahead is the number of arrivals that StartDrawnArrivals draws in advance. Sending them outlasts a cache miss.
const arrivalLookahead = 4

// arrivalProcess is a Poisson process. Its times depend only on its own random
// source, so a seed fixes the schedule whatever the server does.
type arrivalProcess struct {
	send func(scheduledTime time.Duration, random *rand.Rand)
	// drawInterval ends the current arrival, and returns the time from it to the next.
	drawInterval   func() time.Duration
	random         *rand.Rand
	nextTime       time.Duration
	maxOutstanding int
}

// StartArrivals calls send at exponentially distributed intervals, ratePerSecond
// times a second on average, until the load ends. send must draw every choice from random.
func (s *Shard) StartArrivals(ratePerSecond float64, send func(scheduledTime time.Duration, random *rand.Rand)) {
	if ratePerSecond > 0 {
		s.arrivals = s.newArrivalProcess(ratePerSecond)
		s.arrivals.send = send
		s.arrivals.drawNextArrival()
	}
}

// StartDrawnArrivals is StartArrivals with draw and send as separate steps, for the same choices and times.
// draw runs several arrivals earlier, so it can prefetch what send needs, but must depend on nothing that changes.
func StartDrawnArrivals[Choice any](
	s *Shard, ratePerSecond float64, draw func(*Choice, *rand.Rand), send func(*Choice, time.Duration),
) {
	if ratePerSecond <= 0 {
		return
	}
	s.arrivals = s.newArrivalProcess(ratePerSecond)
	var (
		intervals [arrivalLookahead]time.Duration
		choices   [arrivalLookahead]Choice
		index     uint
	)
	random, drawInterval := s.arrivals.random, s.arrivals.drawInterval
	s.arrivals.send = func(scheduledTime time.Duration, _ *rand.Rand) { send(&choices[index], scheduledTime) }
	s.arrivals.drawInterval = func() time.Duration {
		intervals[index] = drawInterval()
		draw(&choices[index], random)
		index = (index + 1) % arrivalLookahead
		return intervals[index]
	}
	// The intervals are 0 until the last of these calls has filled the ring.
	for range arrivalLookahead {
		s.arrivals.drawNextArrival()
	}
}

func (s *Shard) newArrivalProcess(ratePerSecond float64) arrivalProcess {
	const minOutstandingLimit = 1000
	maxOutstanding := max(minOutstandingLimit, int(2*ratePerSecond))
	if limit := s.Run.Options.MaxOutstanding; limit > 0 {
		maxOutstanding = max(1, limit/len(s.Run.Shards))
	}
	random, meanInterval := s.Run.newRandom(s.Index, arrivalStream), float64(time.Second)/ratePerSecond
	return arrivalProcess{
		random: random, nextTime: s.Now, maxOutstanding: maxOutstanding,
		drawInterval: func() time.Duration { return time.Duration(random.ExpFloat64() * meanInterval) },
	}
}

func (a *arrivalProcess) drawNextArrival() {
	a.nextTime += a.drawInterval()
}
