package peer

import (
	"encoding/json"
	"fmt"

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
	local, queryPurpose := t.buildHello(), purposeReport
	if local.PromisedVersion < reportVersion {
		queryPurpose = purposeDiscovery
	}
	c, err := t.dialPeer(member.PeerAddress, queryPurpose, 0)
	if err != nil {
		return nil, err
	}
	c.cancel(nil)
	if c.remote.ClusterID != local.ClusterID || c.remote.MemberID != member.ID {
		return nil, fmt.Errorf("member %x answers at %s", c.remote.MemberID, member.PeerAddress)
	}
	return c.remote.Report, nil
}
