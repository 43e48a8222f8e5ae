package health

import (
	"fmt"
	"maps"
	"slices"
)

// Placement is a replica's position in the network.
type Placement struct {
	Zone string `json:"zone,omitempty"`
	// IsSlow and QuorumDelaySeconds are those of raft.DelayStatus.
	IsSlow             bool    `json:"slow,omitempty"`
	QuorumDelaySeconds float64 `json:"quorum_delay_seconds,omitempty"`
}

func listSlowMembers(members []Member) (warnings []Problem) {
	for _, member := range members {
		if member.IsSlow {
			warnings = append(warnings, Problem{
				fmt.Sprintf("%s: slow, with a delay of %.0f ms to a majority", member.Name, 1000*member.QuorumDelaySeconds),
				"check its machine for packet loss, a saturated link and CPU throttling",
			})
		}
	}
	return warnings
}

// listCriticalZones counts the voters that serve now, so a failure in one zone can make another critical.
func listCriticalZones(members []Member, servingCount, quorumSize int) (warnings []Problem) {
	countsByZone := map[string]int{}
	for _, member := range members {
		if member.Zone != "" && !member.IsLearner && member.isServing() {
			countsByZone[member.Zone]++
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(countsByZone)) {
		if remainingCount := servingCount - countsByZone[zone]; servingCount >= quorumSize && remainingCount < quorumSize {
			warnings = append(warnings, Problem{
				fmt.Sprintf("losing zone %q would lose the quorum: it has %d of the %d serving voters, and a majority is %d", zone, countsByZone[zone], servingCount, quorumSize),
				"repair failed members first; then use `quorate member replace` to spread the voters over at least three zones",
			})
		}
	}
	return warnings
}
