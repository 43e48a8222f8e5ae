//go:build !linux

package client

import "time"

var startTime = time.Now()

func readClock() time.Duration { return time.Since(startTime) }
