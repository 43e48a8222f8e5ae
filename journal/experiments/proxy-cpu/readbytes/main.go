// readbytes simulates the bytes that one rack receives for the reads of fleet --rate 10, per request of any kind.
// Each stream has a FIFO cache. A hit is free, and a miss costs only the value and the lease, so no encoding of incompressible values sends less.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

const readsPerSecond, requestsPerSecond, warmupSeconds = 100_000, 114_000, 3

// keyClass is a set of keys with Zipf-distributed reads.
type keyClass struct {
	share, meanBytes  float64
	cumulativeWeights []float64
	// getChangeRate returns the changes per second of the key that has the given rank and probability.
	getChangeRate func(rank int, probability float64) float64
}

func computeWeights(keyCount int, skew float64) []float64 {
	weights := make([]float64, keyCount+1)
	for rank := range keyCount {
		weights[rank+1] = weights[rank] + math.Pow(float64(rank+1), -skew)
	}
	return weights
}

func computeBytes(classes []keyClass, streamCount, cacheBytes, seconds float64) []float64 {
	const entryOverheadBytes = 17
	type entry struct{ time, position float64 }
	entries, bytesByClass, position := map[[2]int]entry{}, make([]float64, len(classes)), 0.0
	for now := 0.0; now < warmupSeconds+seconds; now += streamCount / readsPerSecond {
		for index, class := range classes {
			if rand.Float64() >= class.share {
				continue
			}
			weights := class.cumulativeWeights
			totalWeight := weights[len(weights)-1]
			rank := sort.SearchFloat64s(weights[1:], rand.Float64()*totalWeight)
			changeRate := class.getChangeRate(rank, (weights[rank+1]-weights[rank])/totalWeight)
			if cached, isCached := entries[[2]int{index, rank}]; isCached && position-cached.position < cacheBytes && rand.ExpFloat64() > (now-cached.time)*changeRate {
				entries[[2]int{index, rank}] = entry{now, cached.position}
				continue
			}
			entries[[2]int{index, rank}] = entry{now, position}
			if position += class.meanBytes + entryOverheadBytes; now >= warmupSeconds {
				bytesByClass[index] += class.meanBytes * streamCount / seconds / requestsPerSecond
			}
		}
	}
	return bytesByClass
}

func getConfigurationChangeRate(rank int, _ float64) float64 {
	if rank < 1010 {
		return 1
	}
	return 19.0 / 30
}

func main() {
	for _, skew := range []float64{0.99, 0} {
		records := computeWeights(8_000_000, skew)
		classes := []keyClass{
			{0.2, 235, records, func(_ int, probability float64) float64 { return 5000 * probability }},
			{0.001, 20 * 235, records, func(int, float64) float64 { return 0 }},
			{0.3, 100, computeWeights(31_010, skew), getConfigurationChangeRate},
			// Between machines a lock is held for a quarter of the time, and for 30 ms.
			{0.5 / 4, 24 + 8, computeWeights(8000, skew), func(int, float64) float64 { return 8 }},
		}
		for _, setup := range [][3]float64{{3, 16, 15}, {2, 16, 15}, {1, 16, 15}, {1, 32, 15}, {1, 64, 15}, {1, 1e6, 15}, {3, 16, 120}, {1, 16, 120}, {1, 32, 120}, {1, 64, 120}, {1, 1e6, 120}} {
			fmt.Printf("skew %g, %g streams of %g MiB, %g s: records, lists, configuration, locks %.1f\n", skew, setup[0], setup[1], setup[2], computeBytes(classes, setup[0], setup[1]*(1<<20), setup[2]))
		}
	}
}
