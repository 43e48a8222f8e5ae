package listener

import (
	"net"
	"net/http"
	"net/url"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
)

// refusalKey is the context key of the error with which an HTTP connection is refused.
type refusalKey struct{}

// checkAccess applies Options.CheckRemoteAccess. A local client has a loopback address, or the one that it connected to.
func (s *Server) checkAccess(socket net.Conn) error {
	remote, isTCP := socket.RemoteAddr().(*net.TCPAddr)
	if s.options.CheckRemoteAccess == nil || !isTCP || remote.IP.IsLoopback() || remote.IP.Equal(socket.LocalAddr().(*net.TCPAddr).IP) {
		return nil
	}
	return s.options.CheckRemoteAccess()
}

// applyRefusal answers the requests of a refused connection with the reason, and closes it so that a retry is checked anew.
func applyRefusal(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		refusal, isRefused := request.Context().Value(refusalKey{}).(error)
		if !isRefused {
			next.ServeHTTP(writer, request)
			return
		}
		code, httpStatus, message := codes.Unavailable, http.StatusServiceUnavailable, status.Convert(refusal).Message()
		if status.Code(refusal) == codes.PermissionDenied {
			code, httpStatus = codes.PermissionDenied, http.StatusForbidden
		}
		header, contentType := writer.Header(), request.Header.Get("Content-Type")
		if header.Set("Connection", "close"); !rpc.IsGRPCContentType(contentType) {
			http.Error(writer, message, httpStatus)
			return
		}
		header.Set("Content-Type", contentType)
		header.Set("Grpc-Status", strconv.Itoa(int(code)))
		header.Set("Grpc-Message", url.PathEscape(message))
	})
}
