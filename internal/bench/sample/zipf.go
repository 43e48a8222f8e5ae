// Package sample draws the random keys of the workloads.
package sample

import (
	"math"
	"math/rand/v2"
)

// ZipfExponent is the default skew.
const ZipfExponent = 0.99

// Zipf draws ranks with probability proportional to (rank+1)^-exponent, by Hörmann
// and Derflinger's rejection-inversion. math/rand's Zipf needs an exponent above 1.
type Zipf struct {
	count                  int
	exponent               float64
	lowerArea, upperArea   float64
	immediateAcceptanceGap float64
}

// NewZipf returns the distribution over the ranks [0, count) with ZipfExponent.
func NewZipf(count int) Zipf {
	return NewZipfWithExponent(count, ZipfExponent)
}

// NewZipfWithExponent is NewZipf with any exponent >= 0 other than 1.
func NewZipfWithExponent(count int, exponent float64) Zipf {
	z := Zipf{count: count, exponent: exponent}
	z.lowerArea, z.upperArea = z.integrateDensity(1.5)-1, z.integrateDensity(float64(count)+0.5)
	z.immediateAcceptanceGap = 2 - z.invertIntegral(z.integrateDensity(2.5)-z.computeDensity(2))
	return z
}

// DrawRank returns a rank; 0 is the most frequent.
func (z *Zipf) DrawRank(random *rand.Rand) int {
	for {
		area := z.lowerArea + random.Float64()*(z.upperArea-z.lowerArea)
		x := z.invertIntegral(area)
		nearest := float64(min(max(int(x+0.5), 1), z.count))
		if nearest-x <= z.immediateAcceptanceGap || area >= z.integrateDensity(nearest+0.5)-z.computeDensity(nearest) {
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

func (z *Zipf) computeDensity(x float64) float64 {
	return math.Exp(-z.exponent * math.Log(x))
}

func (z *Zipf) integrateDensity(x float64) float64 {
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *Zipf) invertIntegral(area float64) float64 {
	return math.Exp(math.Log(1+(1-z.exponent)*area) / (1 - z.exponent))
}
