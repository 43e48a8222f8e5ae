package fleet

import (
	"math/rand/v2"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

type putRequest struct {
	call          driver.Call
	shard         *fleetShard
	keys          *keySet
	index         int
	scheduledTime time.Duration
	minRevision   int64
}

func newConfigPutSender(keys *keySet) func(*fleetShard, time.Duration, *rand.Rand) {
	return func(s *fleetShard, scheduledTime time.Duration, random *rand.Rand) {
		s.sendPut(s.drawLink(random), keys, random.IntN(keys.Count), scheduledTime)
	}
}

// sendRecordPut rewrites records with the distribution of the reads, so that a stale read is likely to be noticed.
func (s *fleetShard) sendRecordPut(scheduledTime time.Duration, random *rand.Rand) {
	s.sendPut(s.drawLink(random), s.fleet.records, s.fleet.recordZipf.DrawScatteredIndex(random), scheduledTime)
}

func (s *fleetShard) sendPut(link *driver.Link, keys *keySet, index int, scheduledTime time.Duration) {
	put := s.puts.Get()
	put.shard, put.keys, put.index, put.scheduledTime = s, keys, index, scheduledTime
	put.minRevision = s.Run.ObservedRevision.Load()
	key := s.getRange(keys, index, 1).Key
	s.Buffer = driver.AppendValue(s.Buffer[:0], key, keys.GetValueSize(index), scheduledTime)
	put.call.Request = codec.AppendPut(put.call.Request[:0], key, s.Buffer, 0)
	link.Send(&put.call, driver.Put, put)
}

func (p *putRequest) CompleteCall(message []byte, err error) {
	s := p.shard
	if err == nil && s.CheckDecoding(s.Response.DecodeHeader(message)) {
		s.RecordRequest(report.Write, p.scheduledTime)
		s.CheckWriteRevision(s.Response.Revision, p.minRevision)
		p.keys.knownRevisions[p.index].Raise(s.Response.Revision)
	}
	s.puts.Put(p)
}
