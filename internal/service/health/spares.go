package health

import (
	"fmt"
	"math"
)

// SpareReport is what a replica knows about the replacement of dead voters by spares.
type SpareReport struct {
	// SpareDelaySeconds is positive if the replica is a spare.
	SpareDelaySeconds float64 `json:"spare_delay_seconds,omitempty"`
	// ReplacedName is the voter that the replica replaced when it was a spare.
	ReplacedName string `json:"replaced,omitempty"`
	// Replacement is set only by a leader.
	Replacement Replacement `json:"replacement,omitzero"`
}

// Replacement is a raft.Replacement with the members' names.
type Replacement struct {
	Voter            string  `json:"voter"`
	Spare            string  `json:"spare"`
	RemainingSeconds float64 `json:"remaining_seconds"`
	Obstacle         string  `json:"obstacle,omitempty"`
}

// IsSpare reports whether the replica may replace a dead voter.
func (r SpareReport) IsSpare() bool { return r.SpareDelaySeconds > 0 }

func (r Replacement) describeProblem() Problem {
	subject := fmt.Sprintf("spare %s replaces %s", r.Spare, r.Voter)
	switch {
	case r.Obstacle != "":
		return Problem{
			fmt.Sprintf("spare %s cannot replace %s: %s", r.Spare, r.Voter, r.Obstacle),
			fmt.Sprintf("if this lasts, start %s or run `quorate member remove`", r.Voter),
		}
	case r.RemainingSeconds > 0:
		return Problem{
			fmt.Sprintf("%s in %.0f s", subject, math.Ceil(r.RemainingSeconds)),
			fmt.Sprintf("to keep %s, start it before then, or stop the spares", r.Voter),
		}
	}
	return Problem{subject + " now", "add another spare afterwards"}
}

// inspectSpares returns the number of spares that serve, and a warning for the leader's replacement.
func inspectSpares(members []Member) (spareCount int, warnings []Problem) {
	for _, member := range members {
		if member.IsSpare() && member.isServing() {
			spareCount++
		}
		if member.Replacement != (Replacement{}) {
			warnings = append(warnings, member.Replacement.describeProblem())
		}
	}
	return spareCount, warnings
}

func describeSpareCount(spareCount int) string {
	switch spareCount {
	case 0:
		return ""
	case 1:
		return "; 1 spare"
	}
	return fmt.Sprintf("; %d spares", spareCount)
}
