package driver

// Pool is a free list for the request state of one shard. The zero value is ready.
type Pool[T any] struct {
	free []*T
}

// Get returns a zero T, or one from Put with its old content.
func (p *Pool[T]) Get() *T {
	if len(p.free) == 0 {
		return new(T)
	}
	item := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return item
}

// Put makes item available to Get.
func (p *Pool[T]) Put(item *T) {
	p.free = append(p.free, item)
}
