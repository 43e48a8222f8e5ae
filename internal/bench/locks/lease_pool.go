package locks

// leasePool shares a client's leases among its contenders, as package client does. The key of a contender is named
// after its lease, so a second contender of one lock needs another. It is used in callbacks of the client's shard.
type leasePool[Lease any] struct {
	leases []*Lease
	// usage has an entry for each lock with a contender of this client.
	usage map[string]leaseUsage[Lease]
}

// leaseUsage says that a lock's contenders have the first takenCount leases of the pool, except for those returned.
type leaseUsage[Lease any] struct {
	takenCount int
	returned   []*Lease
}

// takeLease returns a lease without a contender for name, which is a new zero value if all have one.
func (p *leasePool[Lease]) takeLease(name string) (lease *Lease) {
	if p.usage == nil {
		p.usage = map[string]leaseUsage[Lease]{}
	}
	usage := p.usage[name]
	if lastIndex := len(usage.returned) - 1; lastIndex >= 0 {
		lease = usage.returned[lastIndex]
		usage.returned = usage.returned[:lastIndex]
	} else {
		if usage.takenCount == len(p.leases) {
			p.leases = append(p.leases, new(Lease))
		}
		lease = p.leases[usage.takenCount]
		usage.takenCount++
	}
	p.usage[name] = usage
	return lease
}

func (p *leasePool[Lease]) returnLease(lease *Lease, name string) {
	usage := p.usage[name]
	if len(usage.returned)+1 == usage.takenCount {
		delete(p.usage, name)
		return
	}
	usage.returned = append(usage.returned, lease)
	p.usage[name] = usage
}
