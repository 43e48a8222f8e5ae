package fleet

import (
	"math/rand/v2"
	"time"
	"unsafe"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/cacheline"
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

// prefetchKnowledge starts to load what getKnowledge reads. Other shards change it, and most records are in no cache.
func (f *fleet) prefetchKnowledge(keys *driver.KeySet, index int) {
	cacheline.Prefetch(unsafe.Pointer(&keys.KnownRevisions[index]))
	if keys == f.lockKeys {
		cacheline.Prefetch(unsafe.Pointer(&f.locks[index].heldToken))
	}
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

func (s *fleetShard) drawRead(read *arrival, random *rand.Rand) {
	f := s.fleet
	read.count = 1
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
	f.prefetchKnowledge(read.keys, read.index)
	s.drawWorker(read, random)
}

func (s *fleetShard) sendRead(drawn *arrival, scheduledTime time.Duration) {
	read := s.reads.Get()
	read.shard, read.scheduledTime = s, scheduledTime
	read.keys, read.index, read.count = drawn.keys, drawn.index, drawn.count
	read.known = s.fleet.getKnowledge(read.keys, read.index)
	if read.call.Request == nil {
		read.call.Request = read.requestBuffer[:0]
	}
	read.call.Request = codec.AppendRange(read.call.Request[:0], s.GetRange(read.keys, read.index, read.count))
	s.workers[drawn.workerIndex].link.Send(&read.call, driver.Range, read)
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
