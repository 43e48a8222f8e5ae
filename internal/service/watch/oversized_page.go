package watch

// All shards together may hold oversizedPoolFactor times Limits.HeldBytes in oversized pages. In a proxy of 256 MiB, that fits the largest event.
const oversizedPoolFactor = 6

// holdTransferPage returns nil if there is no memory for page. A proxy must then fetch it again for each window of its stream.
//
// An oversized page is one that canHoldPage never allows. It is not counted in heldBytes, where it would displace the pages of feeds.
func (s *shard) holdTransferPage(page *Page) *Page {
	allocation := page.getAllocation()
	byteCount := len(allocation.Events)
	switch {
	case byteCount <= s.limits.HeldBytes/2:
		if !s.canHoldPage(page) {
			return nil
		}
		return s.holdPage(page)
	case s.oversizedPages[allocation] > 0:
	case page.IsTransient || !s.hub.oversizedPool.TryReserve(byteCount):
		return nil
	case !s.hub.options.Budget.TryReserve(byteCount):
		s.hub.oversizedPool.Release(byteCount)
		return nil
	}
	s.oversizedPages[allocation]++
	return page
}

// releaseTransferPage takes a result of holdTransferPage.
func (s *shard) releaseTransferPage(page *Page) {
	if page == nil {
		return
	}
	switch page = page.getAllocation(); s.oversizedPages[page] {
	case 0:
		s.releasePage(page)
	case 1:
		delete(s.oversizedPages, page)
		s.hub.oversizedPool.Release(len(page.Events))
		s.hub.options.Budget.Release(len(page.Events))
	default:
		s.oversizedPages[page]--
	}
}
