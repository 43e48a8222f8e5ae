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
	segments               *[segmentCount]segment
}

const segmentCount = 512

// segment approximates invertIntegral over 1/segmentCount of the area by a parabola, which saves most draws
// a logarithm and an exponential. A draw within maxError of a decision is computed exactly, so no rank changes.
type segment struct {
	constant, linear, quadratic, maxError float64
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
	z.segments = new([segmentCount]segment)
	for index := range z.segments {
		z.segments[index] = z.fitSegment(index)
	}
	return z
}

func (z *Zipf) fitSegment(index int) segment {
	invert := func(fraction float64) float64 {
		return z.invertIntegral(z.getArea((float64(index) + fraction) / segmentCount))
	}
	first, middle, last := invert(0), invert(0.5), invert(1)
	s := segment{constant: first, linear: 4*middle - 3*first - last, quadratic: 2 * (first + last - 2*middle)}
	// The error has about one extremum in each half. The margins cover its position and the rounding of invertIntegral.
	const errorFactor, relativeRounding, maxGrowth = 4, 1e-12, 1.5
	s.maxError = errorFactor*max(math.Abs(s.evaluateAt(0.25)-invert(0.25)), math.Abs(s.evaluateAt(0.75)-invert(0.75))) +
		last*relativeRounding/min(math.Abs(1-z.exponent), 1)
	if !(last < maxGrowth*first) {
		s.maxError = math.Inf(1)
	}
	return s
}

func (s *segment) evaluateAt(fraction float64) float64 {
	return s.constant + fraction*(s.linear+fraction*s.quadratic)
}

// DrawRank returns a rank; 0 is the most frequent.
func (z *Zipf) DrawRank(random *rand.Rand) int {
	for {
		uniform := random.Float64()
		if rank, isCertain := z.approximateRank(uniform); isCertain {
			return rank
		}
		if rank, isAccepted := z.computeRank(uniform); isAccepted {
			return rank
		}
	}
}

// approximateRank reports isCertain only if computeRank accepts the same rank.
func (z *Zipf) approximateRank(uniform float64) (rank int, isCertain bool) {
	index := int(uniform * segmentCount)
	s := &z.segments[index]
	x := s.evaluateAt(uniform*segmentCount - float64(index))
	nearest := int(x + 0.5)
	gap := float64(nearest) - x
	return nearest - 1, gap > s.maxError-0.5 && gap < min(z.immediateAcceptanceGap, 0.5)-s.maxError && nearest >= 1 && nearest <= z.count
}

func (z *Zipf) computeRank(uniform float64) (rank int, isAccepted bool) {
	area := z.getArea(uniform)
	x := z.invertIntegral(area)
	nearest := float64(min(max(int(x+0.5), 1), z.count))
	return int(nearest) - 1, nearest-x <= z.immediateAcceptanceGap || area >= z.integrateDensity(nearest+0.5)-z.computeDensity(nearest)
}

func (z *Zipf) getArea(uniform float64) float64 {
	return z.lowerArea + uniform*(z.upperArea-z.lowerArea)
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
