package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

const (
	// DiscoveryInterval is the least time between two rounds.
	DiscoveryInterval  = 50 * time.Millisecond
	maxRecordedCallers = 64
)

var errNotFormed = errors.New("has not yet formed the cluster")

// Hello describes a replica to the peers of Discovery.
type Hello = hello

// QueryFunc exchanges hellos with the replicas at addresses, and returns a response or a failure for each address.
// With isConfirmation, each responder first attempts a read barrier.
type QueryFunc func(addresses []string, isConfirmation bool) (responses map[string]Hello, failures map[string]error)

// Discovery finds the identity of a replica that has none. It has no socket or clock, so the simulator runs it too.
//
// If the current membership holds this replica's peer address, it is that member. If every seed is empty and has the
// same seeds, and no cluster that one has seen may still exist, the first seed forms a new cluster, which the others then find.
type Discovery struct {
	options *Options
	query   QueryFunc
	// emptyRoundCount counts the latest consecutive rounds that found no obstacle to a new cluster.
	emptyRoundCount int
	savedSightings  []raft.Sighting
	// formerCluster is Options.FormerCluster, unless the machine has been reassigned since.
	formerCluster raft.Sighting

	mutex sync.Mutex
	// callers holds the hellos of the members that have dialed in since the previous round.
	callers map[raft.MemberID]hello
	// The Members of each sighting are replaced and never modified.
	sightings []raft.Sighting
}

// NewDiscovery keeps options, which must not change.
func NewDiscovery(options *Options, query QueryFunc) *Discovery {
	d := &Discovery{options: options, query: query, callers: map[raft.MemberID]hello{}, savedSightings: options.Sightings}
	d.sightings = slices.DeleteFunc(slices.Clone(options.Sightings), d.isReassignedSince)
	if !d.isReassignedSince(options.FormerCluster) {
		d.formerCluster = options.FormerCluster
	}
	return d
}

// BuildHello returns the hello of the replica while it has no identity.
func (d *Discovery) BuildHello() Hello {
	return hello{
		Identity: raft.Identity{Name: d.options.Name}, Seeds: d.options.Seeds, ClientAddress: d.options.ClientAddress,
		HasData: d.options.HasData, SupportedVersion: d.options.SupportedVersion, Sightings: d.listOwnSightings(),
	}
}

// RecordCaller takes the hello of a peer that has dialed this replica as a member. It may overlap RunRound.
func (d *Discovery) RecordCaller(remote Hello) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if remote.ClusterID != 0 && len(d.callers) < maxRecordedCallers {
		d.callers[remote.MemberID] = remote
		d.recordSighting(remote)
	}
}

// RunRound queries the peers once. It returns an error that says what is missing if it cannot decide yet.
func (d *Discovery) RunRound() (raft.Identity, error) {
	o := d.queryPeers()
	saveErr := d.saveSightings(o)
	identity, err := d.chooseIdentity(o)
	// Every seed waits for callers, because the first one may run release 0.5, and the callers may know only another.
	if saveErr != nil || (err != nil && !errors.Is(err, errNotFormed)) || o.hasEstablishedCluster() {
		d.emptyRoundCount = 0
		return identity, errors.Join(saveErr, err)
	}
	d.emptyRoundCount++
	if err == nil && d.emptyRoundCount <= int(d.getCallerWait()/DiscoveryInterval) {
		return raft.Identity{}, errors.New("an existing cluster may still dial in")
	}
	return identity, err
}

// getCallerWait returns the time in which the members of an existing cluster dial a seed that has just started.
// Their attempts on a host that was down got no refusal, and dialTCP repeats those after half of Options.Timeout.
func (d *Discovery) getCallerWait() time.Duration {
	const redialCount = 3
	if address, err := netip.ParseAddrPort(d.options.PeerAddress); err == nil && address.Addr().IsLoopback() {
		return redialCount * maxRedialDelay
	}
	return redialCount*maxRedialDelay + d.options.Timeout/2
}

// Discover runs the rounds of Discovery, and saves the identity. Until then, or until ctx ends, it calls reportWait after each round.
func (t *Transport) Discover(ctx context.Context, reportWait func(reason error)) (raft.Identity, error) {
	for {
		identity, err := t.discovery.RunRound()
		if err == nil {
			err = t.checkAddressUnused(identity)
		}
		if err == nil {
			return identity, t.saveIdentity(identity)
		}
		reportWait(err)
		if !clock.SleepUnlessDone(ctx, DiscoveryInterval) {
			return raft.Identity{}, ctx.Err()
		}
	}
}

// AreAllMembersEmpty reports whether every member answers, started without data, and has received no entry since.
func (t *Transport) AreAllMembersEmpty() bool {
	local := t.buildHello()
	o := t.queryMembers(local.Membership, purposeDiscovery)
	hasData := func(member hello) bool { return member.HasData || member.Log.LastIndex > 0 }
	return len(o.failures) == 0 && !slices.ContainsFunc(append(o.listResponses(), local), hasData)
}

// HasMemberInOtherCluster reports whether the replica at some member's address belongs to another cluster.
func (t *Transport) HasMemberInOtherCluster() bool {
	local := t.buildHello()
	members := t.queryMembers(local.Membership, purposeDiscovery).listMembers()
	return slices.ContainsFunc(members, func(remote hello) bool { return remote.ClusterID != local.ClusterID })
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

// listResponses orders the responses by address.
func (o *observations) listResponses() (responses []hello) {
	for _, address := range slices.Sorted(maps.Keys(o.responses)) {
		responses = append(responses, o.responses[address])
	}
	return responses
}

// listMembers returns the hellos of the peers that have an identity.
func (o *observations) listMembers() []hello {
	hellos := slices.Concat(o.callers, o.listResponses())
	return slices.DeleteFunc(hellos, func(remote hello) bool { return remote.ClusterID == 0 })
}

func (o *observations) listUnqueriedAddresses(members raft.Membership, ownAddress string) []string {
	addresses := map[string]bool{}
	for _, member := range members {
		address := netaddr.StripScheme(member.PeerAddress)
		if _, hasResponse := o.responses[address]; !hasResponse && o.failures[address] == nil && address != ownAddress {
			addresses[address] = true
		}
	}
	return slices.Sorted(maps.Keys(addresses))
}

// queryPeers asks the seeds, and then the members that they name, which may know a newer membership.
func (d *Discovery) queryPeers() *observations {
	o, ownAddress := newObservations(), d.options.PeerAddress
	d.queryAddresses(o, o.listUnqueriedAddresses(slices.Concat(d.options.Seeds, d.formerCluster.Members), ownAddress), false)
	d.mutex.Lock()
	for _, id := range slices.Sorted(maps.Keys(d.callers)) {
		o.callers = append(o.callers, d.callers[id])
	}
	clear(d.callers)
	d.mutex.Unlock()
	d.querySightedMembers(o)
	var members raft.Membership
	for _, remote := range o.listMembers() {
		members = slices.Concat(members, remote.Membership, remote.Log.Membership)
	}
	d.queryAddresses(o, o.listUnqueriedAddresses(members, ownAddress), false)
	if _, hasCandidate := o.findUnanimousCandidate(ownAddress); !hasCandidate {
		addresses := maps.Clone(o.responses)
		maps.DeleteFunc(addresses, func(_ string, remote hello) bool { return remote.ClusterID == 0 })
		d.queryAddresses(o, slices.Sorted(maps.Keys(addresses)), true)
	}
	return o
}

func (d *Discovery) queryAddresses(o *observations, addresses []string, isConfirmation bool) {
	responses, failures := d.query(addresses, isConfirmation)
	maps.Copy(o.responses, responses)
	maps.Copy(o.failures, failures)
}

// queryForDiscovery is a QueryFunc.
func (t *Transport) queryForDiscovery(addresses []string, isConfirmation bool) (map[string]hello, map[string]error) {
	o, queryPurpose := newObservations(), purposeDiscovery
	if isConfirmation {
		queryPurpose = purposeConfirmation
	}
	t.queryAddresses(o, addresses, queryPurpose)
	return o.responses, o.failures
}

func (t *Transport) queryMembers(members raft.Membership, purpose purpose) *observations {
	o := newObservations()
	t.queryAddresses(o, o.listUnqueriedAddresses(members, t.options.PeerAddress), purpose)
	return o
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
func (d *Discovery) chooseIdentity(o *observations) (raft.Identity, error) {
	if len(o.listMembers()) > 0 {
		return d.adoptIdentity(o)
	}
	seeds := slices.Clone(d.options.Seeds)
	seedList, version := FormatSeeds(seeds), d.options.SupportedVersion
	for index, seed := range seeds {
		remote, hasResponse := o.responses[seed.PeerAddress]
		switch {
		case seed.Name == d.options.Name:
			remote = d.BuildHello()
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
	if err := d.checkSightings(o); err != nil {
		return raft.Identity{}, err
	}
	if seeds[0].Name != d.options.Name {
		return raft.Identity{}, fmt.Errorf("every member is empty, and %s %w: see its log", seeds[0].Name, errNotFormed)
	}
	return NewIdentity(seeds, d.options.Name, version), nil
}
