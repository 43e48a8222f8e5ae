package reactor

import "time"

// A closed-loop client sends its next request as soon as it has a response, so any added latency lowers its throughput.
// The load is open-loop if over 60% of the clients' input arrives at least minThinkTime after the last output of its socket.
const (
	minThinkTime                     = 1500 * time.Microsecond
	openLoopWeight, closedLoopWeight = 2, 3
	maxOpenLoopScore                 = 200
)

type openLoopDetector struct {
	score int
}

func (d *openLoopDetector) recordInput(timeSinceOutput time.Duration) {
	if timeSinceOutput >= minThinkTime {
		d.score = min(d.score+openLoopWeight, maxOpenLoopScore)
	} else {
		d.score = max(d.score-closedLoopWeight, -maxOpenLoopScore)
	}
}

func (d *openLoopDetector) isOpenLoop() bool { return d.score > 0 }
