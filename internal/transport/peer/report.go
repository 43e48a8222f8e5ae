package peer

import (
	"encoding/json"
	"fmt"
	"sync"

	"quorate/internal/raft"
)

// reportVersion is the first cluster version whose releases know purposeReport.
const reportVersion = 2

// SetReportSource makes the transport answer FetchReport with the result of buildReport.
func (t *Transport) SetReportSource(buildReport func() json.RawMessage) {
	t.buildReport.Store(&buildReport)
}

// FetchReport asks member for its health report on a new connection, so it also checks the member's address and both
// certificates. The report is nil if the cluster version predates reports, or if the member is still starting.
func (t *Transport) FetchReport(member raft.Member) (json.RawMessage, error) {
	queryPurpose := purposeReport
	if t.buildHello().PromisedVersion < reportVersion {
		queryPurpose = purposeDiscovery
	}
	remote, err := t.queryMember(member, queryPurpose)
	return remote.Report, err
}

// FetchTasks returns the running tasks of member. It answers also while it loads its data and has no client port.
func (t *Transport) FetchTasks(member raft.Member) ([]string, error) {
	remote, err := t.queryMember(member, purposeDiscovery)
	return remote.Tasks, err
}

// ListUnreachableVoters returns the voters of membership, this replica included, that do not answer a new connection to their addresses.
func (t *Transport) ListUnreachableVoters(membership raft.Membership) (unreachable raft.Membership) {
	failures := make([]error, len(membership))
	var queries sync.WaitGroup
	for index, member := range membership {
		if !member.IsLearner {
			queries.Go(func() { _, failures[index] = t.queryMember(member, purposeDiscovery) })
		}
	}
	queries.Wait()
	for index, member := range membership {
		if failures[index] != nil {
			unreachable = append(unreachable, member)
		}
	}
	return unreachable
}

func (t *Transport) queryMember(member raft.Member, queryPurpose purpose) (hello, error) {
	c, err := t.dialPeer(member.PeerAddress, queryPurpose, 0)
	if err != nil {
		return hello{}, err
	}
	c.cancel(nil)
	if c.remote.ClusterID != t.buildHello().ClusterID || c.remote.MemberID != member.ID {
		return hello{}, fmt.Errorf("member %x answers at %s", c.remote.MemberID, member.PeerAddress)
	}
	return c.remote, nil
}
