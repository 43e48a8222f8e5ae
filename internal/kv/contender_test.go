package kv

import (
	"math"
	"strconv"
	"testing"
)

func FuzzIsContenderKey(f *testing.F) {
	for _, leaseID := range []int64{0, 7, 26, -26, math.MaxInt64, math.MinInt64} {
		for _, base := range []int{10, 16} {
			digits := strconv.FormatInt(leaseID, base)
			for _, suffix := range []string{digits, "0" + digits, "-" + digits, digits[1:], digits + "0"} {
				f.Add(suffix, leaseID)
			}
		}
	}
	f.Fuzz(func(t *testing.T, suffix string, leaseID int64) {
		expected := leaseID != 0 && (suffix == strconv.FormatInt(leaseID, 16) || suffix == strconv.FormatInt(leaseID, 10))
		if actual := IsContenderKey([]byte("a/"), []byte("a/"+suffix), leaseID); actual != expected {
			t.Fatalf("IsContenderKey is %t for suffix %q and lease %d, expected %t", actual, suffix, leaseID, expected)
		}
	})
}
