package fleet

import (
	"math/rand/v2"
	"time"

	"quorate/internal/bench/driver"
)

func newConfigPutDrawer(keys *driver.KeySet) func(*fleetShard, *arrival, *rand.Rand) {
	return func(s *fleetShard, drawn *arrival, random *rand.Rand) {
		s.drawWorker(drawn, random)
		drawn.keys, drawn.index = keys, random.IntN(keys.Count)
	}
}

// drawRecordPut rewrites records with the distribution of the reads, so that a stale read is likely to be noticed.
func (s *fleetShard) drawRecordPut(drawn *arrival, random *rand.Rand) {
	s.drawWorker(drawn, random)
	drawn.keys, drawn.index = s.fleet.records, s.fleet.recordZipf.DrawScatteredIndex(random)
}

func (s *fleetShard) sendPut(drawn *arrival, scheduledTime time.Duration) {
	s.workers[drawn.workerIndex].link.SendPut(drawn.keys, drawn.index, scheduledTime, nil)
}
