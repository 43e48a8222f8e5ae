package watch

import (
	"quorate/internal/kv"
	"quorate/internal/transport/rpc"
)

// grantSearch ends a shard's pause between rounds when a lock is granted or marked, and the shard has a
// watch of exactly that contender's key. Other grants cost a scan, but leave the pacing as it is.
type grantSearch struct {
	// grantCount is Hub.grantCount at the last search.
	grantCount uint64
	// searchPosition is the next revision to search, if it is above the shard's position.
	searchPosition int64
}

// NotifyGrant is NotifyChange for revisions that may have an event with kv.KeyValue.IsGrantOrMark.
func (h *Hub) NotifyGrant(flushQueue *rpc.FlushQueue) {
	h.NotifyChange(flushQueue)
	h.grantCount.Add(1)
	for _, s := range *h.shards.Load() {
		if s.isListeningForGrants.Load() && s.isListeningForGrants.Swap(false) {
			s.postTask(flushQueue, nil)
		}
	}
}

// searchGrants makes the next round due if the revisions after the last one have an awaited grant.
func (s *shard) searchGrants() {
	grantCount := s.hub.grantCount.Load()
	if grantCount == s.grantCount {
		return
	}
	s.grantCount = grantCount
	if s.now >= s.nextRoundTime {
		return
	}
	revision, _ := s.reader.GetRevisions()
	fromRevision := max(s.searchPosition, s.position)
	s.searchPosition = revision + 1
	switch {
	case fromRevision > revision || s.index.singleKeys.groupCount == 0:
	case revision-fromRevision > int64(s.quantumCost*eventsPerCostUnit):
		s.nextRoundTime = 0
	default:
		s.remainingEventCount = s.quantumCost * eventsPerCostUnit
		s.reader.ScanEvents(fromRevision, revision, (*grantVisitor)(s))
	}
}

// listenForGrants asks Hub.NotifyGrant for a quantum during a pause. It reports whether a grant has preceded that.
func (s *shard) listenForGrants() (hasMissedGrant bool) {
	isListening := s.now < s.nextRoundTime && s.index.singleKeys.groupCount > 0
	s.isListeningForGrants.Store(isListening)
	return isListening && s.grantCount != s.hub.grantCount.Load()
}

// repeatGrantSearch follows the insertion of g into the index, whose grant a search may have passed.
func (s *shard) repeatGrantSearch(g *group) {
	if g.End == "" && s.searchPosition > s.position {
		s.nextRoundTime = 0
	}
}

// grantVisitor is a shard as the Visitor of searchGrants.
// It makes the round due unless it can exclude an awaited grant.
type grantVisitor shard

func (v *grantVisitor) SelectKeys(keys [][]byte) uint32 {
	v.remainingEventCount -= len(keys)
	if v.remainingEventCount < 0 {
		return 1<<len(keys) - 1
	}
	return v.index.singleKeys.selectKeys(keys)
}

func (v *grantVisitor) VisitEvent(event *kv.Event, _ []byte) bool {
	v.remainingEventCount--
	v.matches = v.matches[:0]
	if event.IsGrantOrMark() {
		v.matches = v.index.singleKeys.appendMatches(v.matches, event.Key)
	}
	if len(v.matches) > 0 || v.remainingEventCount < 0 {
		v.nextRoundTime = 0
	}
	return v.nextRoundTime != 0
}

func (v *grantVisitor) VisitGap(_, _ []byte) { v.nextRoundTime = 0 }
