package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

const (
	discoveryInterval = 50 * time.Millisecond
	// bootstrapRoundCount rounds take several redial delays. That lets the members of an
	// existing cluster dial in, even if every seed has lost its disk.
	bootstrapRoundCount = 6
	maxRecordedCallers  = 64
)

// Discover finds the identity of a replica that has none, and saves it.
// If the current membership holds this replica's peer address, it is that member.
// If every seed is empty and has the same seeds, the first one forms a new cluster, which the others then find.
// Until then, or until ctx ends, Discover calls reportWait after each round.
func (t *Transport) Discover(ctx context.Context, reportWait func(reason error)) (raft.Identity, error) {
	for round := 0; ; round++ {
		mayBootstrap := round >= bootstrapRoundCount || len(t.options.Seeds) == 1
		o := t.queryPeers()
		identity, err := t.chooseIdentity(o, mayBootstrap)
		if err == nil && len(o.listMembers()) > 0 {
			err = t.checkAddressUnused(identity)
		}
		if err == nil {
			return identity, t.saveIdentity(identity)
		}
		reportWait(err)
		if !clock.SleepUnlessDone(ctx, discoveryInterval) {
			return raft.Identity{}, ctx.Err()
		}
	}
}

// AreAllMembersEmpty reports whether every member answers, started without data, and has received no entry since.
func (t *Transport) AreAllMembersEmpty() bool {
	local, o := t.buildHello(), newObservations()
	t.queryMembers(o, local.Membership)
	hasData := func(member hello) bool { return member.HasData || member.Log.LastIndex > 0 }
	return len(o.failures) == 0 && !slices.ContainsFunc(slices.AppendSeq([]hello{local}, maps.Values(o.responses)), hasData)
}

// recordCaller requires mutex.
func (t *Transport) recordCaller(remote hello) {
	if remote.ClusterID != 0 && len(t.callers) < maxRecordedCallers {
		t.callers[remote.MemberID] = remote
	}
}

// observations is what one round of discovery learned.
type observations struct {
	// responses and failures are keyed by the address that was dialed.
	responses map[string]hello
	failures  map[string]error
	callers   []hello
}

func newObservations() *observations {
	return &observations{responses: map[string]hello{}, failures: map[string]error{}}
}

// listMembers returns the hellos of the peers that have an identity.
func (o *observations) listMembers() []hello {
	hellos := slices.AppendSeq(slices.Clone(o.callers), maps.Values(o.responses))
	return slices.DeleteFunc(hellos, func(remote hello) bool { return remote.ClusterID == 0 })
}

// queryPeers asks the seeds, and then the members that they name, which may know a newer membership.
func (t *Transport) queryPeers() *observations {
	o := newObservations()
	t.queryMembers(o, slices.Concat(t.options.Seeds, t.options.FormerVoters))
	t.mutex.Lock()
	o.callers = slices.Collect(maps.Values(t.callers))
	clear(t.callers)
	t.mutex.Unlock()
	var members raft.Membership
	for _, remote := range o.listMembers() {
		members = slices.Concat(members, remote.Membership, remote.Log.Membership)
	}
	t.queryMembers(o, members)
	if _, hasCandidate := o.findUnanimousCandidate(t.options.PeerAddress); !hasCandidate {
		addresses := maps.Clone(o.responses)
		maps.DeleteFunc(addresses, func(_ string, remote hello) bool { return remote.ClusterID == 0 })
		t.queryAddresses(o, slices.Collect(maps.Keys(addresses)), purposeConfirmation)
	}
	return o
}

func (t *Transport) queryMembers(o *observations, members raft.Membership) {
	t.queryAddresses(o, t.listUnqueriedAddresses(o, members), purposeDiscovery)
}

func (t *Transport) listUnqueriedAddresses(o *observations, members raft.Membership) []string {
	addresses := map[string]bool{}
	for _, member := range members {
		address := netaddr.StripScheme(member.PeerAddress)
		if _, hasResponse := o.responses[address]; !hasResponse && o.failures[address] == nil && address != t.options.PeerAddress {
			addresses[address] = true
		}
	}
	return slices.Collect(maps.Keys(addresses))
}

func (t *Transport) queryAddresses(o *observations, addresses []string, purpose purpose) {
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, address := range addresses {
		queries.Go(func() {
			c, err := t.dialPeer(address, purpose, 0)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				o.failures[address] = err
				return
			}
			c.cancel(nil)
			o.responses[address] = c.remote
		})
	}
	queries.Wait()
}

// chooseIdentity returns an error that says what is missing if it cannot decide yet.
func (t *Transport) chooseIdentity(o *observations, mayBootstrap bool) (raft.Identity, error) {
	if len(o.listMembers()) > 0 {
		return t.adoptIdentity(o)
	}
	seeds := slices.Clone(t.options.Seeds)
	seedList, version := FormatSeeds(seeds), t.options.SupportedVersion
	for index, seed := range seeds {
		remote, hasResponse := o.responses[seed.PeerAddress]
		switch {
		case seed.Name == t.options.Name:
			remote = t.buildHello()
		case !hasResponse:
			return raft.Identity{}, fmt.Errorf("a new cluster needs every member, and %s does not answer: %w", seed.Name, o.failures[seed.PeerAddress])
		case remote.Name != seed.Name:
			return raft.Identity{}, fmt.Errorf("the replica at %s has --name %q, expected %q", seed.PeerAddress, remote.Name, seed.Name)
		case FormatSeeds(remote.Seeds) != seedList:
			return raft.Identity{}, fmt.Errorf("%s has --cluster %s, expected %s", seed.Name, FormatSeeds(remote.Seeds), seedList)
		}
		if remote.HasData {
			return raft.Identity{}, fmt.Errorf("%s has data but has lost its identity, and no peer knows it: "+
				"run `quorate snapshot restore` on its data directory", seed.Name)
		}
		seeds[index].ClientAddress = remote.ClientAddress
		version = min(version, remote.SupportedVersion)
	}
	for _, voter := range t.options.FormerVoters {
		if address := netaddr.StripScheme(voter.PeerAddress); o.failures[address] != nil || o.responses[address].HasData {
			return raft.Identity{}, fmt.Errorf("%s (%s) was a voter of this replica's former cluster, and may hold its data: start it. "+
				"To start an empty cluster without it, remove %s and restart this replica", voter.Name, address, t.options.FormerVotersPath)
		}
	}
	switch {
	case seeds[0].Name != t.options.Name:
		return raft.Identity{}, fmt.Errorf("every member is empty, and %s has not yet formed the cluster: see its log", seeds[0].Name)
	case !mayBootstrap:
		return raft.Identity{}, errors.New("an existing cluster may still dial in")
	}
	return NewIdentity(seeds, t.options.Name, version), nil
}
