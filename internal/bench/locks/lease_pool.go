package locks

// leasePool shares a client's leases among its contenders, as package client does. The key of a contender is named
// after its lease, so a second contender of one lock needs another. It is used in callbacks of the client's shard.
type leasePool[Lease any] struct {
	leases []*Lease
	// usage holds the pairs of a lease and a lock that have a contender.
	usage map[leaseUse[Lease]]struct{}
}

type leaseUse[Lease any] struct {
	lease *Lease
	lock  *lockState
}

// takeLease returns the first lease without a contender of lock, which is a new zero value if all have one.
func (p *leasePool[Lease]) takeLease(lock *lockState) *Lease {
	if p.usage == nil {
		p.usage = map[leaseUse[Lease]]struct{}{}
	}
	for index := 0; ; index++ {
		if index == len(p.leases) {
			p.leases = append(p.leases, new(Lease))
		}
		use := leaseUse[Lease]{p.leases[index], lock}
		if _, isUsed := p.usage[use]; !isUsed {
			p.usage[use] = struct{}{}
			return use.lease
		}
	}
}

func (p *leasePool[Lease]) returnLease(lease *Lease, lock *lockState) {
	delete(p.usage, leaseUse[Lease]{lease, lock})
}
