// Package snapshot stores and streams images of the state machine.
package snapshot

// Image is the state machine's content at one applied index. Nothing in it is ever modified.
type Image struct {
	// Metadata is written in full by every snapshot.
	Metadata []byte
	// Chunks hold the bulk of the data. A chunk with the same first byte address
	// and length as one of the previously saved or loaded image is not written again.
	Chunks [][]byte
}
