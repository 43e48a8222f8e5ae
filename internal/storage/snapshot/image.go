// Package snapshot stores and streams images of the state machine.
package snapshot

import "quorate/internal/kv"

// Image is kv.Image.
type Image = kv.Image
