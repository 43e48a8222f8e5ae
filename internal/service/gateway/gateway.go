package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdgateway "go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	electiongateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	lockgateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

// apiPrefixes includes the prefixes of etcd 3.2 and 3.3, which some libraries still use by default.
var apiPrefixes = []string{"/v3/", "/v3beta/", "/v3alpha/"}

// Register adds the JSON API, /version, /health, /readyz and /livez to mux. The API calls conn,
// which must pass on the identity in a call's context, as grpcbridge.NewLocalConn does.
func Register(mux *http.ServeMux, conn grpc.ClientConnInterface, outputBudget *budget.Budget, coreCount int, checkReady ReadinessCheck) {
	dataConn := transcodingConn{conn, outputBudget, newCoreSlots(coreCount)}
	api := &jsonAPI{conn: dataConn, mux: newAPIMux(conn, dataConn), chunkPool: budget.New(outputBudget.GetLimitBytes() / chunkPoolDivisor)}
	for _, prefix := range apiPrefixes {
		mux.HandleFunc(prefix, func(writer http.ResponseWriter, request *http.Request) {
			api.serveRequest(writer, request, apiPrefixes[0]+strings.TrimPrefix(request.URL.Path, prefix))
		})
	}
	mux.HandleFunc("GET /version", serveVersion)
	mux.HandleFunc("GET /health", checkReady.serveHealth)
	mux.HandleFunc("GET /readyz", checkReady.serveReadiness)
	mux.HandleFunc("GET /livez", serveLiveness)
}

// GetCallInfo returns the credentials of an HTTP request: its Authorization header and its client certificate.
func GetCallInfo(request *http.Request) rpc.CallInfo { return describeCall(request) }

func describeCall(request *http.Request) *rpc.CallDescription {
	var credentials metadata.MD
	if authorization := request.Header.Get("Authorization"); authorization != "" {
		credentials = metadata.Pairs("authorization", authorization)
	}
	description := rpc.CopyCallInfo(rpc.GetCallInfo(request.Context()))
	description.Metadata = credentials
	return description
}

// matchMetadataHeader replaces grpc-gateway's default, which turns Accept into the metadata that marks the call of an
// external gateway (wire.IsRelayedCall). Here the connection is the client's own, and so is its identity.
func matchMetadataHeader(name string) (key string, isMetadata bool) {
	return strings.CutPrefix(name, runtime.MetadataHeaderPrefix)
}

// newAPIMux serves the unary methods, and refuses the paths of streamRoutes for other HTTP methods than POST.
func newAPIMux(conn, dataConn grpc.ClientConnInterface) *runtime.ServeMux {
	mux := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, marshaler), runtime.WithIncomingHeaderMatcher(matchMetadataHeader))
	ctx := context.Background()
	if err := errors.Join(
		etcdgateway.RegisterKVHandlerClient(ctx, mux, etcdserverpb.NewKVClient(dataConn)),
		etcdgateway.RegisterWatchHandlerClient(ctx, mux, etcdserverpb.NewWatchClient(conn)),
		etcdgateway.RegisterLeaseHandlerClient(ctx, mux, etcdserverpb.NewLeaseClient(dataConn)),
		etcdgateway.RegisterClusterHandlerClient(ctx, mux, etcdserverpb.NewClusterClient(conn)),
		etcdgateway.RegisterMaintenanceHandlerClient(ctx, mux, etcdserverpb.NewMaintenanceClient(conn)),
		etcdgateway.RegisterAuthHandlerClient(ctx, mux, etcdserverpb.NewAuthClient(dataConn)),
		lockgateway.RegisterLockHandlerClient(ctx, mux, v3lockpb.NewLockClient(dataConn)),
		electiongateway.RegisterElectionHandlerClient(ctx, mux, v3electionpb.NewElectionClient(dataConn)),
		registerCoordination(mux, dataConn),
	); err != nil {
		panic(fmt.Sprintf("register the generated gateway routes: %v", err))
	}
	return mux
}

// jsonAPI translates HTTP requests into calls of conn.
type jsonAPI struct {
	conn transcodingConn
	mux  *runtime.ServeMux
	// chunkPool is that of every chunkWriter.
	chunkPool *budget.Budget
}

// serveRequest serves request as if its URL had path.
func (a *jsonAPI) serveRequest(writer http.ResponseWriter, request *http.Request, path string) {
	buffered := &messageWriter{ResponseWriter: writer}
	ctx := context.WithValue(rpc.WithCallInfo(request.Context(), GetCallInfo(request)), writerKey{}, buffered)
	route, isStream := streamRoutes[path]
	isStream = isStream && request.Method == http.MethodPost
	requests := a.newRequestReader(ctx, writer, request)
	var body []byte
	var err error
	if isStream && route.isBidirectional && request.ContentLength < 0 {
		// The client may keep sending. The handler can return while its goroutine still reads the body, so the connection cannot be reused.
		writer.Header().Set("Connection", "close")
		// Only HTTP/2 lacks the option, and it is always full duplex.
		_ = http.NewResponseController(writer).EnableFullDuplex()
		err = requests.setReadDeadline(time.Time{})
	} else if body, err = requests.readBody(request.ContentLength); err == nil && isStream {
		// net/http discards an unread body at the first response, and detects a
		// client that has gone only after the body has been read.
		err = requests.useBody(body, route)
	}
	if err == nil && isStream {
		a.serveStream(writer, request.WithContext(ctx), route, requests)
		return
	}
	defer requests.releaseMemory()
	if err != nil {
		writeBodyError(writer, err)
		return
	}
	if !a.serveDirectly(ctx, buffered, request, path, body) {
		request = request.Clone(ctx)
		request.Body, request.URL.Path, request.URL.RawPath = io.NopCloser(bytes.NewReader(body)), path, ""
		a.mux.ServeHTTP(buffered, request)
	}
	buffered.finishResponse()
}

func writeBodyError(writer http.ResponseWriter, err error) {
	if refusal, isStatus := status.FromError(err); isStatus && refusal.Code() != codes.Canceled {
		WriteJSON(writer, runtime.HTTPStatusFromCode(refusal.Code()), refusal.Proto())
		return
	}
	statusCode := http.StatusBadRequest
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		statusCode = http.StatusRequestEntityTooLarge
	}
	http.Error(writer, fmt.Sprintf("read the request body (at most %d bytes): %v", maxBodyBytes, err), statusCode)
}

func newReservation(ctx context.Context, outputBudget *budget.Budget) *budget.Reservation {
	return outputBudget.NewReservation(rpc.GetClientPath(rpc.GetCallInfo(ctx)))
}

// messageWriter holds the response of a unary call, unless that is large.
type messageWriter struct {
	http.ResponseWriter
	message []byte
	// isBypassed means that a large response was written to ResponseWriter, and isTruncated that it is incomplete.
	isBypassed, isTruncated bool
}

func (w *messageWriter) finishResponse() {
	if w.isTruncated {
		panic(http.ErrAbortHandler)
	}
	if !w.isBypassed {
		// A write error means that the client has gone.
		_, _ = w.ResponseWriter.Write(w.message)
	}
}

// WriteHeader ignores the status of an error that follows the start of a large response.
func (w *messageWriter) WriteHeader(statusCode int) {
	if !w.isBypassed {
		w.ResponseWriter.WriteHeader(statusCode)
	}
}

func (w *messageWriter) Write(data []byte) (int, error) {
	w.message = append(w.message, data...)
	return len(data), nil
}
