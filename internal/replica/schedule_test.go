package replica

import (
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestWriteSpacingDelaysWritesButNotReads(t *testing.T) {
	for name, endDelay := range map[string]func(steppedReplica){
		"spacing passes":     func(r steppedReplica) { r.advanceClock(time.Microsecond) },
		"spacing is removed": func(r steppedReplica) { r.setSpacing(&r.writeSpacing, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, newTestConfig())
			r.setSpacing(&r.writeSpacing, openLoopWriteSpacing)
			r.advanceClock(openLoopWriteSpacing)
			first := r.proposePuts(1, PriorityHigh, 1, 1)
			r.stepUntilIdle()

			second := r.proposePuts(1, PriorityHigh, 1, 1)
			read := make(readChannel, 1)
			testutil.RequireNoError(t, r.RequestRead(read))
			r.advanceClock(openLoopWriteSpacing - time.Microsecond)
			r.stepUntilIdle()
			if !first.isComplete || second.isComplete || len(read) == 0 {
				t.Fatalf("first write, second write and read are complete: %t, %t, %t; expected true, false, true",
					first.isComplete, second.isComplete, len(read) > 0)
			}
			testutil.RequireNoError(t, <-read)

			endDelay(r)
			r.stepUntilIdle()
			if !second.isComplete {
				t.Fatal("second write is incomplete after the end of writeSpacing")
			}
		})
	}
}
