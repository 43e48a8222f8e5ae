package wire

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrProxyTooOld refuses the calls of a proxy that predates release 0.4.
var ErrProxyTooOld = status.Error(codes.FailedPrecondition,
	"quorate: the proxy runs release 0.3 or earlier, which release 0.5 does not serve: upgrade that proxy")
