// Package sample draws the random keys of the workloads.
package sample

import (
	"math"
	"math/rand/v2"
)

// ZipfExponent is the skew of every hot-key distribution.
const ZipfExponent = 0.99

// Zipf draws ranks with probability proportional to (rank+1)^-ZipfExponent, by Hörmann
// and Derflinger's rejection-inversion. math/rand's Zipf needs an exponent above 1.
type Zipf struct {
	count                  int
	lowerArea, upperArea   float64
	immediateAcceptanceGap float64
}

// NewZipf returns the distribution over the ranks [0, count).
func NewZipf(count int) Zipf {
	return Zipf{
		count:                  count,
		lowerArea:              integrateDensity(1.5) - 1,
		upperArea:              integrateDensity(float64(count) + 0.5),
		immediateAcceptanceGap: 2 - invertIntegral(integrateDensity(2.5)-computeDensity(2)),
	}
}

// DrawRank returns a rank; 0 is the most frequent.
func (z *Zipf) DrawRank(random *rand.Rand) int {
	for {
		area := z.lowerArea + random.Float64()*(z.upperArea-z.lowerArea)
		x := invertIntegral(area)
		nearest := float64(min(max(int(x+0.5), 1), z.count))
		if nearest-x <= z.immediateAcceptanceGap || area >= integrateDensity(nearest+0.5)-computeDensity(nearest) {
			return int(nearest) - 1
		}
	}
}

// DrawScatteredIndex maps DrawRank through a permutation, so that hot keys are not adjacent.
func (z *Zipf) DrawScatteredIndex(random *rand.Rand) int {
	// The multiplier is a prime above any count, which makes the mapping a bijection.
	const multiplier = 2_147_483_647
	return z.DrawRank(random) * multiplier % z.count
}

func computeDensity(x float64) float64 {
	return math.Exp(-ZipfExponent * math.Log(x))
}

func integrateDensity(x float64) float64 {
	return math.Expm1((1-ZipfExponent)*math.Log(x)) / (1 - ZipfExponent)
}

func invertIntegral(area float64) float64 {
	return math.Exp(math.Log(1+(1-ZipfExponent)*area) / (1 - ZipfExponent))
}
