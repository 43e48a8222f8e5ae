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

func TestApproximationChangesNoRank(t *testing.T) {
	const drawCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, exponent := range []float64{0, 0.5, ZipfExponent, 0.9999999, 1.01, 1.5, 3, 10} {
		for _, rankCount := range []int{1, 2, 50, 8000, 8_000_000, 100_000_000} {
			zipf, certainCount := NewZipfWithExponent(rankCount, exponent), 0
			for range drawCount {
				uniform := random.Float64()
				rank, isCertain := zipf.approximateRank(uniform)
				if !isCertain {
					continue
				}
				certainCount++
				if expected, isAccepted := zipf.computeRank(uniform); rank != expected || !isAccepted {
					t.Fatalf("exponent %g, %d ranks, uniform %v: rank is %d, expected %d (accepted: %t)",
						exponent, rankCount, uniform, rank, expected, isAccepted)
				}
			}
			if exponent == ZipfExponent && certainCount < drawCount/2 {
				t.Errorf("%d ranks: only %d of %d draws were approximated", rankCount, certainCount, drawCount)
			}
		}
	}
}

func BenchmarkDrawRank(b *testing.B) {
	zipf, random := NewZipf(8000), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		zipf.DrawRank(random)
	}
}
