package rpc

import (
	"cmp"
	"iter"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A server cannot see which connections share a link. So it tests the evidence of each host, of each subnet and of all connections,
// and limits the narrowest of these groups that is congested (journal/link-congestion.md).
const (
	ipv4SubnetBits, ipv6SubnetBits = 24, 64
	// Fewer connections than minLinkConnectionCount surge and lose packets by chance, so they count only in the wider groups.
	minLinkConnectionCount = 8
	// Evidence counts by widerLinkWeight in a group with more connections, so that the group that supplies most of it passes a threshold first.
	widerLinkWeight = 0.75
)

// addressLinks holds the groups of the connections that have had a LeaseKeepAlive stream.
type addressLinks struct {
	mutex    sync.Mutex
	byPrefix map[netip.Prefix]*linkCongestion
}

// joinLinks counts a connection in the groups of remoteAddress, and returns the narrowest.
func (server *Server) joinLinks(remoteAddress net.Addr) *linkCongestion {
	l, links := &server.linkCongestion, &server.addressLinks
	l.connectionCount.Add(1)
	tcpAddress, isTCP := remoteAddress.(*net.TCPAddr)
	if !isTCP {
		return l
	}
	address, subnetBits := tcpAddress.AddrPort().Addr().Unmap(), ipv6SubnetBits
	if address.Is4() {
		subnetBits = ipv4SubnetBits
	}
	links.mutex.Lock()
	defer links.mutex.Unlock()
	if links.byPrefix == nil {
		links.byPrefix = make(map[netip.Prefix]*linkCongestion)
	}
	for _, bitCount := range [...]int{subnetBits, address.BitLen()} {
		prefix := netip.PrefixFrom(address, bitCount).Masked()
		if links.byPrefix[prefix] == nil {
			links.byPrefix[prefix] = l.newNarrowerLink(prefix)
		}
		l = links.byPrefix[prefix]
		l.connectionCount.Add(1)
	}
	return l
}

// leaveLinks takes the result of joinLinks, or nil.
func (server *Server) leaveLinks(l *linkCongestion) {
	server.addressLinks.mutex.Lock()
	defer server.addressLinks.mutex.Unlock()
	for ; l != nil; l = l.wider {
		if l.connectionCount.Add(-1) == 0 {
			delete(server.addressLinks.byPrefix, l.prefix)
		}
	}
}

func (l *linkCongestion) newNarrowerLink(prefix netip.Prefix) *linkCongestion {
	narrower, widerEvents := &linkCongestion{wider: l, prefix: prefix}, l.listEvents()
	for index, event := range narrower.listEvents() {
		event.wider = widerEvents[index]
	}
	return narrower
}

func (l *linkCongestion) listEvents() []*eventTime {
	return []*eventTime{&l.load.surgeTime, &l.lossTime, &l.congestionTime, &l.backlogTime, &l.pacingTime, &l.recurrenceTime, &l.cancellationTime}
}

func (l *linkCongestion) isCongested(now time.Duration) bool {
	return l.congestionTime.isAfter(now-minLimitDuration) || l.backlogTime.isAfter(now-minLimitDuration)
}

// widenCongestion returns the group that a congestion of l belongs to, and its event. Two groups whose congestions start together probably share a link.
func (l *linkCongestion) widenCongestion(event *eventTime, now time.Duration) (*linkCongestion, *eventTime) {
	if l.isCongested(now) {
		return l, event
	}
	for wider, widerEvent := l.wider, event.wider; wider != nil; wider, widerEvent = wider.wider, widerEvent.wider {
		if wider.narrowerOnsetTime.isAfter(now - minLimitDuration) {
			return wider, widerEvent
		}
		wider.narrowerOnsetTime.recordEvent(now)
	}
	return l, event
}

// containsLink is false for nil.
func (l *linkCongestion) containsLink(narrower *linkCongestion) bool {
	return narrower != nil && (narrower == l || l.containsLink(narrower.wider))
}

// getLink returns the narrowest group of the connection that has enough members. Its events include those of the wider groups.
func (c *connection) getLink() *linkCongestion {
	// hostLink is nil if the LeaseKeepAlive stream was refused.
	l := cmp.Or(c.linkState.hostLink, &c.server.linkCongestion)
	for l.wider != nil && l.connectionCount.Load() < minLinkConnectionCount {
		l = l.wider
	}
	return l
}

// iterateLinks yields the groups that take the connection's evidence, with its weight. It ends at one whose own congestion explains that evidence.
func (c *connection) iterateLinks(now time.Duration) iter.Seq2[*linkCongestion, float64] {
	return func(yield func(*linkCongestion, float64) bool) {
		for l, weight := c.getLink(), 1.0; yield(l, weight) && l.wider != nil; l = l.wider {
			if l.isCongested(now) && !l.wider.isCongested(now) {
				return
			}
			if l.wider.connectionCount.Load() > l.connectionCount.Load() {
				weight *= widerLinkWeight
			}
		}
	}
}
