package http2

import (
	"testing"
	"time"
)

func FuzzTimeout(f *testing.F) {
	f.Add("99999999H", int64(time.Hour+1))
	f.Add(" 100% é\n", int64(1))
	f.Fuzz(func(t *testing.T, text string, nanoseconds int64) {
		if parsed := parseTimeout([]byte(text)); parsed < -1 || parsed > MaxTimeout {
			t.Fatalf("timeout %q is parsed as %v", text, parsed)
		}
		timeout := time.Duration(uint64(nanoseconds) % uint64(MaxTimeout))
		if parsed := parseTimeout([]byte(FormatTimeout(timeout))); parsed < timeout || parsed > timeout+timeout/1e5 {
			t.Fatalf("timeout %v is formatted and parsed as %v", timeout, parsed)
		}
	})
}
