package fsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

// The series have the maximum length. They include repeated and corrupt requests, and follow a pending range delete.
func TestQueuePrefetchChangesNoResult(t *testing.T) {
	formatResult := func(result *Result) string {
		return fmt.Sprintf("%x at revision %d with error %v", result.Response, result.Revision, result.Err)
	}
	for _, shape := range []struct{ itemCount, workerCount int }{{20_000, 0}, {0, 3000}} {
		plain := newJobGenerator(t, shape.itemCount, shape.workerCount)
		prefetching := newJobGenerator(t, shape.itemCount, shape.workerCount)
		random := rand.New(rand.NewPCG(3, 4))
		const seriesCount = 200
		for seriesIndex := range seriesCount {
			var commands [][]byte
			for len(commands) < MaxDecodedCommands {
				for _, encoded := range plain.buildSeries() {
					encoded = bytes.Clone(encoded)
					if random.IntN(8) == 0 {
						// The first two bytes are the kind and the caller.
						encoded[2+random.IntN(min(len(encoded)-2, 24))] = byte(random.Uint32())
					}
					commands = append(commands, encoded)
				}
			}
			if seriesIndex == seriesCount-10 {
				plain.applyRequest(buildDelete("jobs/", "jobs/items/8"))
				prefetching.applyRequest(buildDelete("jobs/", "jobs/items/8"))
			}
			prefetching.decodePackedCommands(commands)
			for _, encoded := range commands {
				var expected Result
				plain.Apply(encoded, &expected)
				prefetching.ApplyDecoded(1, func(actual *Result) {
					requireEqual(t, "the result after a prefetch", formatResult(actual), formatResult(&expected))
				})
			}
			if seriesIndex == seriesCount-11 && plain.queueCounters.completedCount.Load() < 1000 {
				t.Fatalf("%d jobs are completed, expected at least 1000", plain.queueCounters.completedCount.Load())
			}
		}
		requireEqual(t, "the hash after all series", prefetching.GetHash(), plain.GetHash())
	}
}
