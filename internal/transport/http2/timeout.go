package http2

import (
	"strconv"
	"strings"
	"time"
)

const (
	maxTimeoutDigits = 8
	// MaxTimeout keeps deadline arithmetic from overflowing.
	MaxTimeout = 100 * 365 * 24 * time.Hour
	// timeoutUnitSymbols lists the symbols of timeoutUnits.
	timeoutUnitSymbols = "numSMH"
)

var timeoutUnits = [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}

// parseTimeout parses a grpc-timeout value. It returns -1 if text is malformed.
func parseTimeout(text []byte) time.Duration {
	digitCount := len(text) - 1
	if digitCount < 1 || digitCount > maxTimeoutDigits {
		return -1
	}
	unitIndex := strings.IndexByte(timeoutUnitSymbols, text[digitCount])
	count, err := strconv.ParseUint(string(text[:digitCount]), 10, 32)
	if unitIndex < 0 || err != nil {
		return -1
	}
	unit := timeoutUnits[unitIndex]
	return time.Duration(min(count, uint64(MaxTimeout/unit))) * unit
}

// FormatTimeout rounds timeout, which is in [0, MaxTimeout], up to a grpc-timeout value.
func FormatTimeout(timeout time.Duration) string {
	for unitIndex := 0; ; unitIndex++ {
		unit := timeoutUnits[unitIndex]
		if digits := strconv.FormatInt(int64((timeout+unit-1)/unit), 10); len(digits) <= maxTimeoutDigits {
			return digits + timeoutUnitSymbols[unitIndex:unitIndex+1]
		}
	}
}
