package watch

// maxLoadShareFactor times the free loads is the most that the loads of one start revision may take.
const maxLoadShareFactor = 3

// LoadShares keeps the page loads that start at one revision from taking a whole limit. All that wait for a large
// deletion start at its revision, so the remainder serves the other watches meanwhile. The zero value is ready for use.
type LoadShares[Load any] struct {
	sharesByRevision map[int64]*loadShare[Load]
}

type loadShare[Load any] struct {
	activeCount int
	held        queue[Load]
}

// HasCapacity reports whether a load may start, subject to HoldLoad. The shares of a few deletions can exhaust a limit, so the
// first load of another revision needs no positive freeCount while fewer than maxRevisionCount revisions have active loads.
func (s *LoadShares[Load]) HasCapacity(freeCount, maxRevisionCount int) bool {
	return freeCount > 0 || len(s.sharesByRevision) < maxRevisionCount
}

// HoldLoad reports whether load exceeds the share of revision. If so, a later EndLoad returns it.
func (s *LoadShares[Load]) HoldLoad(revision int64, load Load, freeCount int) (isHeld bool) {
	share := s.sharesByRevision[revision]
	if isHeld = share != nil && share.activeCount >= maxLoadShareFactor*freeCount; isHeld {
		share.held.pushBack(load)
	}
	return isHeld
}

// StartLoad must be followed by EndLoad.
func (s *LoadShares[Load]) StartLoad(revision int64) {
	if s.sharesByRevision == nil {
		s.sharesByRevision = map[int64]*loadShare[Load]{}
	}
	if s.sharesByRevision[revision] == nil {
		s.sharesByRevision[revision] = new(loadShare[Load])
	}
	s.sharesByRevision[revision].activeCount++
}

// EndLoad returns the held loads that the caller must queue again: one, or all after the last active load of revision.
func (s *LoadShares[Load]) EndLoad(revision int64) (released []Load) {
	share := s.sharesByRevision[revision]
	if share.activeCount--; share.activeCount == 0 {
		delete(s.sharesByRevision, revision)
		return share.held
	}
	count := min(len(share.held), 1)
	released, share.held = share.held[:count], share.held[count:]
	return released
}
