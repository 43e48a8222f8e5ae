// Package writesessionpb is the protocol with which a client executes a write once, although it sends it to several
// replicas.
//
// The write has its number in the metadata wire.WriteNumberMetadataKey. Apply executes it unless the session has seen
// that sequence or a higher one, and stores the outcome for further copies. A success, or an error with a FinalOutcome,
// is the outcome of the write. Any other error describes only one copy.
package writesessionpb

import (
	"slices"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/anypb"
)

// SessionIDField is the field number of OpenWriteSessionResponse.SessionId.
const SessionIDField = 2

const finalOutcomeURL = "type.googleapis.com/quorate.v1.FinalOutcome"

// MarkFinal returns the status of err with a FinalOutcome.
func MarkFinal(err error) error {
	marked := status.Convert(err).Proto()
	marked.Details = append(marked.Details, &anypb.Any{TypeUrl: finalOutcomeURL})
	return status.ErrorProto(marked)
}

// RemoveFinalMark is the inverse of MarkFinal. It returns any other error unchanged.
func RemoveFinalMark(err error) (isFinal bool, unmarked error) {
	received := status.Convert(err).Proto()
	index := slices.IndexFunc(received.GetDetails(), func(detail *anypb.Any) bool { return detail.TypeUrl == finalOutcomeURL })
	if index < 0 {
		return false, err
	}
	received.Details = slices.Delete(received.Details, index, index+1)
	return true, status.ErrorProto(received)
}
