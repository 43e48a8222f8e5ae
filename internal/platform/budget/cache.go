package budget

// cacheRefillBytes is the surplus that a Cache takes from its Budget. It retains at most twice as much.
const cacheRefillBytes = 256 << 10

// Cache reserves from a Budget in blocks, so that most operations write no shared memory. It is not safe
// for concurrent use: create one per event loop. Bytes that one Cache reserved may be released to the
// Budget or to any other Cache of it.
type Cache struct {
	budget       *Budget
	surplusBytes int
}

// NewCache returns an empty cache of b.
func (b *Budget) NewCache() *Cache { return &Cache{budget: b} }

// TryReserve is Budget.TryReserve through the cache.
func (c *Cache) TryReserve(byteCount int) bool {
	missingBytes := byteCount - c.surplusBytes
	switch {
	case missingBytes <= 0:
		c.surplusBytes -= byteCount
	case c.budget.TryReserve(missingBytes + cacheRefillBytes):
		c.surplusBytes = cacheRefillBytes
	case c.budget.TryReserve(missingBytes):
		c.surplusBytes = 0
	default:
		return false
	}
	return true
}

// ForceReserve is Budget.ForceReserve through the cache.
func (c *Cache) ForceReserve(byteCount int) {
	if !c.TryReserve(byteCount) {
		c.budget.ForceReserve(byteCount)
	}
}

// Release is Budget.Release through the cache.
func (c *Cache) Release(byteCount int) {
	c.surplusBytes += byteCount
	if c.surplusBytes > 2*cacheRefillBytes {
		c.budget.Release(c.surplusBytes - cacheRefillBytes)
		c.surplusBytes = cacheRefillBytes
	}
}

// ReleaseSurplus returns the cache's unused bytes to the Budget. The cache remains usable.
func (c *Cache) ReleaseSurplus() {
	c.budget.Release(c.surplusBytes)
	c.surplusBytes = 0
}
