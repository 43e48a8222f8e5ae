package sample

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestRankFrequenciesFollowZipf(t *testing.T) {
	for _, exponent := range []float64{0, ZipfExponent, 1.5} {
		checkRankFrequencies(t, exponent)
	}
}

func checkRankFrequencies(t *testing.T, exponent float64) {
	const rankCount, drawCount = 50, 1_000_000
	zipf, random := NewZipfWithExponent(rankCount, exponent), rand.New(rand.NewPCG(1, 2))
	var counts, weights [rankCount]float64
	for range drawCount {
		counts[zipf.DrawRank(random)]++
	}
	totalWeight := 0.0
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -exponent)
		totalWeight += weights[rank]
	}
	for rank, count := range counts {
		if expected := drawCount * weights[rank] / totalWeight; math.Abs(count-expected) > 4*math.Sqrt(expected) {
			t.Errorf("exponent %g: rank %d was drawn %.0f times, expected %.0f", exponent, rank, count, expected)
		}
	}
}
