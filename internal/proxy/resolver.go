package proxy

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/proxy/route"
	"quorate/internal/transport/rpc"
)

// Names are resolved again after a failure or a change of the members, within these intervals.
const (
	minResolutionInterval = 250 * time.Millisecond
	maxResolutionInterval = 10 * time.Second
)

// resolver remembers the addresses of each name, so that a failover does not depend on a name server.
type resolver struct {
	mutex           sync.Mutex
	addressesByName map[string][]string
}

// resolveNames returns an endpoint for every address of names.
func (r *resolver) resolveNames(ctx context.Context, names []string, timeout time.Duration) (endpoints []route.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var lookups sync.WaitGroup
	for _, name := range names {
		if host, _, _ := net.SplitHostPort(name); host != "unix" {
			lookups.Go(func() { r.lookUpName(ctx, name) })
		}
	}
	lookups.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range names {
		if len(r.addressesByName[name]) == 0 {
			// Dialing the name reports the cause.
			endpoints = append(endpoints, route.Endpoint{Name: name, Address: name})
		}
		for _, address := range r.addressesByName[name] {
			endpoints = append(endpoints, route.Endpoint{Name: name, Address: address})
		}
	}
	return endpoints
}

func (r *resolver) lookUpName(ctx context.Context, name string) {
	host, port, _ := net.SplitHostPort(name)
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return
	}
	for index, address := range addresses {
		addresses[index] = net.JoinHostPort(address, port)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addressesByName[name] = addresses
}

// maintainEndpoints gives the router the configured endpoints and, unless the upstream is a proxy, the members.
func (p *Proxy) maintainEndpoints(ctx context.Context) {
	for resolutionCount := 0; ctx.Err() == nil; resolutionCount++ {
		endpoints := p.resolver.resolveNames(ctx, slices.Concat(p.options.Endpoints, p.options.StandbyEndpoints), connectTimeout)
		for index := range endpoints {
			endpoints[index].IsStandbySite = !slices.Contains(p.options.Endpoints, endpoints[index].Name)
		}
		for _, member := range p.resolver.resolveNames(ctx, p.memory.current.Load().MemberAddresses, connectTimeout) {
			index := slices.IndexFunc(endpoints, func(known route.Endpoint) bool { return known.Address == member.Address })
			if member.IsDiscovered = true; index < 0 {
				index, endpoints = len(endpoints), append(endpoints, member)
			}
			endpoints[index].MemberAddress = member.Name
		}
		p.staleReads.setEndpoints(slices.DeleteFunc(slices.Clone(endpoints), func(endpoint route.Endpoint) bool {
			return endpoint.IsStandbySite && endpoint.MemberAddress == ""
		}))
		p.routing.postInput(func(*rpc.FlushQueue) { p.routing.router.SetEndpoints(endpoints) })
		// The second resolution discovers the leader.
		if resolutionCount > 0 {
			clock.SleepUnlessDone(ctx, minResolutionInterval)
		}
		select {
		case <-p.resolutionRequests:
		case <-time.After(addJitter(maxResolutionInterval)):
		case <-ctx.Done():
		}
	}
}
