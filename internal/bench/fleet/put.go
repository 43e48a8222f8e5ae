package fleet

import (
	"math/rand/v2"
	"time"

	"quorate/internal/bench/driver"
)

func newConfigPutSender(keys *driver.KeySet) func(*fleetShard, time.Duration, *rand.Rand) {
	return func(s *fleetShard, scheduledTime time.Duration, random *rand.Rand) {
		s.drawLink(random).SendPut(keys, random.IntN(keys.Count), scheduledTime, nil)
	}
}

// sendRecordPut rewrites records with the distribution of the reads, so that a stale read is likely to be noticed.
func (s *fleetShard) sendRecordPut(scheduledTime time.Duration, random *rand.Rand) {
	s.drawLink(random).SendPut(s.fleet.records, s.fleet.recordZipf.DrawScatteredIndex(random), scheduledTime, nil)
}
