package outcome

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const retryLoginPrefix = "quorate: retry the login: "

// ConvertLoginError gives a transient failure a text that etcd's Go client does not know. That client logs in before it
// resumes a watch, and it ends the watch for good if the login fails with any of etcd's own errors or with ResourceExhausted.
func ConvertLoginError(err error) error {
	if code, text := describeError(err); code == codes.Unavailable || code == codes.ResourceExhausted {
		return status.Error(codes.Unavailable, retryLoginPrefix+strings.TrimPrefix(text, retryLoginPrefix))
	}
	return err
}
