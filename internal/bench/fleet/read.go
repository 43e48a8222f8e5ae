package fleet

import (
	"math/rand/v2"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// knowledge is what the process knew about a key before a request was sent. The answer may not be older.
type knowledge struct {
	revision, modRevision int64
	// heldToken is lockState.heldToken, for a lock.
	heldToken int64
}

func (f *fleet) getKnowledge(keys *driver.KeySet, index int) knowledge {
	known := knowledge{revision: f.run.ObservedRevision.Load(), modRevision: keys.KnownRevisions[index].Load()}
	if keys == f.lockKeys {
		known.heldToken = f.locks[index].heldToken.Load()
	}
	return known
}

type readRequest struct {
	call          driver.Call
	shard         *fleetShard
	keys          *driver.KeySet
	index, count  int
	scheduledTime time.Duration
	known         knowledge
	// requestBuffer backs call.Request if it fits, so that one prefetch loads both.
	requestBuffer [96]byte
}

func (s *fleetShard) sendRead(scheduledTime time.Duration, random *rand.Rand) {
	f, read := s.fleet, s.reads.Get()
	read.shard, read.scheduledTime, read.count = s, scheduledTime, 1
	switch choice := random.Float64(); {
	case random.Float64() < f.ListFraction:
		read.keys, read.count = f.records, f.ListKeyCount
		read.index = min(f.recordZipf.DrawScatteredIndex(random), f.records.Count-f.ListKeyCount)
	case choice < lockReadFraction:
		read.keys, read.index = f.lockKeys, f.lockZipf.DrawRank(random)
	case choice < lockReadFraction+configReadFraction:
		// The global keys are the most read, then those of the pools.
		read.index = f.configZipf.DrawRank(random)
		for _, read.keys = range f.configs {
			if read.index < read.keys.Count {
				break
			}
			read.index -= read.keys.Count
		}
	default:
		read.keys, read.index = f.records, f.recordZipf.DrawScatteredIndex(random)
	}
	read.known = f.getKnowledge(read.keys, read.index)
	if read.call.Request == nil {
		read.call.Request = read.requestBuffer[:0]
	}
	read.call.Request = codec.AppendRange(read.call.Request[:0], s.GetRange(read.keys, read.index, read.count))
	s.drawLink(random).Send(&read.call, driver.Range, read)
}

func (r *readRequest) CompleteCall(message []byte, err error) {
	if err != nil {
		r.shard.reads.Put(r)
		return
	}
	r.CompleteRange(r.shard.Response.DecodeRange(message))
}

// CompleteRange implements driver.RangeCompleter.
func (r *readRequest) CompleteRange(decodingErr error) {
	s, response := r.shard, &r.shard.Response
	if s.CheckDecoding(decodingErr) {
		s.RecordRequest(report.Read, r.scheduledTime)
		s.CheckReadRevision(response.Revision, r.known.revision)
		if r.keys == s.fleet.lockKeys {
			s.checkLockRead(r.index, response.KeyValues, response.Revision, r.known)
		} else {
			r.keys.CheckConsecutiveKeys(s.Shard, response.KeyValues, r.index, r.count, response.Revision, r.known.modRevision)
		}
	}
	s.reads.Put(r)
}
