package admin

import (
	"cmp"
	"strconv"

	"quorate/internal/raft"
	"quorate/internal/service/health"
)

// GetSpareReport returns the replica's role as a spare, and the replacement that it plans as the leader.
func (s *Service) GetSpareReport() health.SpareReport {
	status := s.node.Replica.GetStatus()
	self, _ := status.Membership.FindMember(status.MemberID)
	report := health.SpareReport{SpareDelaySeconds: self.SpareDelay.Seconds(), ReplacedName: self.ReplacedName}
	getName := func(id raft.MemberID) string {
		member, _ := status.Membership.FindMember(id)
		return cmp.Or(member.Name, strconv.FormatUint(uint64(id), 16))
	}
	if replacement := status.Replacement; replacement.VoterID != 0 {
		report.Replacement = health.Replacement{
			Voter:            getName(replacement.VoterID),
			Spare:            getName(replacement.SpareID),
			RemainingSeconds: replacement.RemainingDelay.Seconds(),
			Obstacle:         string(replacement.Obstacle),
		}
	}
	return report
}
