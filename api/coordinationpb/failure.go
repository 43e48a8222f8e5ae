package coordinationpb

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ContenderStateField is the field of etcd's KeyValue in which a watch event carries a ContenderState.
const ContenderStateField = 20850

// LossRevisionField is the field of etcd's LeaseKeepAliveResponse that carries RenewResponse.LossRevision.
const LossRevisionField = 15

// A LeaseKeepAlive call with the metadata RejectLeasesMetadataKey = "true" stays open when the caller lacks the
// permission for one lease. The response to that request has RejectedTTL, and no other field.
const (
	RejectLeasesMetadataKey = "quorate-reject-leases"
	RejectedTTL             = -1
)

var codesByReason = map[Failure_Reason]codes.Code{
	Failure_REASON_STALE_EPOCH:   codes.Aborted,
	Failure_REASON_LEASE_ENDED:   codes.NotFound,
	Failure_REASON_RESTORE_DELAY: codes.Unavailable,
}

// NewError returns a status error with the code of the reason, x as its detail, and a message for people.
func (x *Failure) NewError(format string, arguments ...any) error {
	code, hasOwnCode := codesByReason[x.Reason]
	if !hasOwnCode {
		code = codes.FailedPrecondition
	}
	detailed, err := status.Newf(code, format, arguments...).WithDetails(x)
	if err != nil {
		panic(fmt.Sprintf("encode failure with reason %v: %v", x.Reason, err))
	}
	return detailed.Err()
}

// GetFailure returns the Failure in the status details of err, or nil. The getters of a nil Failure return zero values.
func GetFailure(err error) *Failure {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*Failure); isFailure {
			return failure
		}
	}
	return nil
}
