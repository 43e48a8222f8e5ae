package sim

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/peer"
	"quorate/test/memfs"
)

const (
	checkerSingleCluster = "single cluster"
	redialInterval       = 100 * time.Millisecond
)

var errNoResponse = errors.New("simulated dial failure")

// discoverySimulation runs the production discovery on the machines that have lost their identities. A query takes no time.
type discoverySimulation struct {
	*scenario
	seeds raft.Membership
	// discoveries has the running processes without an identity, and savedSightings their disks.
	discoveries    map[*node]*peer.Discovery
	savedSightings map[*node][]raft.Sighting
}

// newDiscoverySimulation gives every machine the --cluster of founders.
func newDiscoverySimulation(s *scenario, founders []*node) *discoverySimulation {
	d := &discoverySimulation{scenario: s, discoveries: map[*node]*peer.Discovery{}, savedSightings: map[*node][]raft.Sighting{}}
	for _, n := range founders {
		seed := describeMember(n.id)
		seed.ID = 0
		d.seeds = append(d.seeds, seed)
	}
	d.scheduleRedials()
	return d
}

func (d *discoverySimulation) isReachable(from, to *node) bool {
	return d.network.links[from.id-1][to.id-1] == actionDeliver && d.network.links[to.id-1][from.id-1] == actionDeliver
}

func buildMemberHello(n *node, isConfirmation bool) peer.Hello {
	status := n.replica.GetStatus()
	return peer.Hello{
		Identity: raft.Identity{
			ClusterID: status.ClusterID, MemberID: n.id, Name: describeMember(n.id).Name, Membership: n.replica.GetCommittedMembership(),
		},
		AppliedIndex: status.AppliedIndex, Log: n.replica.SummarizeLog(), HasData: true,
		IsConfirmed: isConfirmation && n.isLeader(), SupportedVersion: uint32(fsm.NewestVersion),
	}
}

// scheduleRedials lets each running replica dial the members that have no identity.
func (d *discoverySimulation) scheduleRedials() {
	d.scheduleAfter(redialInterval, d.scheduleRedials)
	for _, caller := range d.nodes {
		if !caller.isRunning() {
			continue
		}
		for _, member := range caller.replica.SummarizeLog().Membership {
			if callee := d.getNode(member.ID); d.discoveries[callee] != nil && d.isReachable(caller, callee) {
				d.discoveries[callee].RecordCaller(buildMemberHello(caller, false))
			}
		}
	}
}

func (d *discoverySimulation) queryNodes(from *node, addresses []string, isConfirmation bool) (map[string]peer.Hello, map[string]error) {
	responses, failures := map[string]peer.Hello{}, map[string]error{}
	for _, n := range d.nodes {
		switch address := describeMember(n.id).PeerAddress; {
		case !slices.Contains(addresses, address):
		case d.isReachable(from, n) && n.isRunning():
			responses[address] = buildMemberHello(n, isConfirmation)
		case d.isReachable(from, n) && d.discoveries[n] != nil:
			responses[address] = d.discoveries[n].BuildHello()
		default:
			failures[address] = errNoResponse
		}
	}
	return responses, failures
}

// eraseMachine stops n, which loses its disk and its witness.
func (d *discoverySimulation) eraseMachine(n *node) {
	n.rebootMachine()
	n.swapDisk(d.newEmptyDisk())
	n.outageEndTime = math.MaxInt64
	delete(d.discoveries, n)
	delete(d.savedSightings, n)
}

// startDiscovery starts a process on the erased machine n, and ends the previous one.
func (d *discoverySimulation) startDiscovery(n *node) {
	member := describeMember(n.id)
	discovery := peer.NewDiscovery(&peer.Options{
		Name: member.Name, PeerAddress: member.PeerAddress, Seeds: d.seeds, Timeout: d.config.electionTimeout,
		SupportedVersion: uint32(fsm.NewestVersion), Sightings: d.savedSightings[n],
		SaveSightings: func(sightings []raft.Sighting) error {
			d.savedSightings[n] = sightings
			return nil
		},
	}, func(addresses []string, isConfirmation bool) (map[string]peer.Hello, map[string]error) {
		return d.queryNodes(n, addresses, isConfirmation)
	})
	d.discoveries[n] = discovery
	var runRound func()
	runRound = func() {
		if d.discoveries[n] != discovery {
			return
		}
		identity, err := discovery.RunRound()
		if err != nil {
			d.tracef("n%d waits: %v", n.id, err)
			d.scheduleAfter(peer.DiscoveryInterval+d.drawDuration(peer.DiscoveryInterval/5), runRound)
			return
		}
		if identity.MemberID != n.id {
			reportViolation(checkerSingleCluster, "n%d took the identity %+v\n%s", n.id, identity, d.describeNodes())
		}
		delete(d.discoveries, n)
		n.initialMembership = identity.Membership
		n.outageEndTime = 0
		n.startProcess()
	}
	d.scheduleAfter(d.drawDuration(peer.DiscoveryInterval), runRound)
}

// Spares replace two of three founders, whose machines return empty and wait. Then the third loses its disk.
func TestReplacedVotersThatReturnEmptyFormNoCluster(t *testing.T) {
	// Each fault runs before the loss of the third disk. nodes holds the founders, and then the spares.
	faults := map[string]func(d *discoverySimulation, nodes []*node){
		"no other fault": func(*discoverySimulation, []*node) {},
		"the cluster is unreachable": func(d *discoverySimulation, nodes []*node) {
			d.network.isolateNodes(actionDrop, nodes[:3]...)
		},
		"the waiting machines reboot": func(d *discoverySimulation, nodes []*node) {
			d.network.isolateNodes(actionDrop, nodes[:3]...)
			nodes[2].killProcess()
			d.startDiscovery(nodes[0])
			d.startDiscovery(nodes[1])
		},
		"only the second seed has seen the cluster": func(d *discoverySimulation, nodes []*node) {
			d.network.isolateNodes(actionDrop, nodes[:3]...)
			nodes[2].killProcess()
			d.eraseMachine(nodes[0])
			d.startDiscovery(nodes[0])
		},
		"no seed has seen the cluster, which dials the third": func(d *discoverySimulation, nodes []*node) {
			nodes[2].killProcess()
			for _, n := range nodes[:2] {
				d.eraseMachine(n)
			}
			for _, n := range nodes[:2] {
				d.startDiscovery(n)
			}
			d.runFor(2 * time.Second)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSpareScenario(t, 3, func(s *scenario, founders []*node) {
				d, spares, last := newDiscoverySimulation(s, founders), []*node{s.addSpare(), s.addSpare()}, founders[2]
				s.candidates = []*node{last, spares[0]}
				for index, replaced := range founders[:2] {
					d.eraseMachine(replaced)
					s.waitForReplacement(replaced, spares[index])
					d.startDiscovery(replaced)
					s.runFor(time.Second)
				}
				injectFault(d, s.nodes)
				d.eraseMachine(last)
				d.startDiscovery(last)
				s.runFor(3 * time.Second)
				s.network.healLinks()
				s.waitUntil("the return of the third founder", func() bool { return last.isRunning() && last.replica.IsVerified() })
			})
		})
	}
}

// Three of five voters have only each other as seeds. They lose their disks while n5 is down, and then n4 restarts.
func TestWaitingFoundersFormNoCluster(t *testing.T) {
	t.Parallel()
	runScenario(t, clusterConfig{replicaCount: 5}, func(s *scenario, nodes []*node) {
		founders := nodes[:3]
		d := newDiscoverySimulation(s, founders)
		nodes[4].killProcess()
		var disks []*memfs.FS
		for _, n := range founders {
			disks = append(disks, n.disk)
			d.eraseMachine(n)
			d.startDiscovery(n)
		}
		s.runFor(2 * time.Second)
		nodes[3].killProcess()
		s.runFor(3 * time.Second)
		// A majority has lost its disks, so only their return lets the cluster recover.
		clear(d.discoveries)
		for _, n := range founders {
			n.outageEndTime = 0
			n.swapDisk(disks[n.id-1])
		}
	})
}
