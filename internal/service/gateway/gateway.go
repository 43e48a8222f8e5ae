// Package gateway serves etcd's HTTP interface: the v3 API as JSON, the version and the health checks.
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
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

// maxBodyBytes is well above the base64 form of the largest request.
const maxBodyBytes = 8 << 20

// apiPrefixes includes the prefixes of etcd 3.2 and 3.3, which some libraries still use by default.
var apiPrefixes = []string{"/v3/", "/v3beta/", "/v3alpha/"}

// streamRequestTypes holds a request of each bidirectional method, by path.
var streamRequestTypes = map[string]proto.Message{
	watchPath:             &etcdserverpb.WatchRequest{},
	"/v3/lease/keepalive": &etcdserverpb.LeaseKeepAliveRequest{},
}

// Register adds the JSON API, /version, /health, /readyz and /livez to mux. The API calls conn,
// which must pass on the identity in a call's context, as grpcbridge.NewLocalConn does.
func Register(mux *http.ServeMux, conn grpc.ClientConnInterface, outputBudget *budget.Budget, coreCount int, checkReady ReadinessCheck) {
	slots := make(coreSlots, max(coreCount/2, 1))
	dataConn := transcodingConn{conn, outputBudget, slots}
	api := &jsonAPI{conn: dataConn, mux: newAPIMux(conn, dataConn)}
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
func GetCallInfo(request *http.Request) rpc.CallInfo {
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

func newAPIMux(conn, dataConn grpc.ClientConnInterface) *runtime.ServeMux {
	mux := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, marshaler), runtime.WithIncomingHeaderMatcher(matchMetadataHeader))
	ctx := context.Background()
	if err := errors.Join(
		etcdgateway.RegisterKVHandlerClient(ctx, mux, etcdserverpb.NewKVClient(dataConn)),
		etcdgateway.RegisterWatchHandlerClient(ctx, mux, etcdserverpb.NewWatchClient(conn)),
		etcdgateway.RegisterLeaseHandlerClient(ctx, mux, etcdserverpb.NewLeaseClient(dataConn)),
		etcdgateway.RegisterClusterHandlerClient(ctx, mux, etcdserverpb.NewClusterClient(conn)),
		etcdgateway.RegisterMaintenanceHandlerClient(ctx, mux, etcdserverpb.NewMaintenanceClient(conn)),
		etcdgateway.RegisterAuthHandlerClient(ctx, mux, etcdserverpb.NewAuthClient(conn)),
		lockgateway.RegisterLockHandlerClient(ctx, mux, v3lockpb.NewLockClient(conn)),
		electiongateway.RegisterElectionHandlerClient(ctx, mux, v3electionpb.NewElectionClient(conn)),
	); err != nil {
		panic(fmt.Sprintf("register the generated gateway routes: %v", err))
	}
	return mux
}

// jsonAPI translates HTTP requests into calls of conn.
type jsonAPI struct {
	conn transcodingConn
	mux  *runtime.ServeMux
}

// serveRequest serves request as if its URL had path.
func (a *jsonAPI) serveRequest(writer http.ResponseWriter, request *http.Request, path string) {
	buffered := &messageWriter{ResponseWriter: writer}
	ctx := context.WithValue(rpc.WithCallInfo(request.Context(), GetCallInfo(request)), writerKey{}, buffered)
	bodyReader := http.MaxBytesReader(writer, request.Body, maxBodyBytes)
	streamRequest, isBidirectional := streamRequestTypes[path]
	if isBidirectional && request.ContentLength < 0 {
		// The client may keep sending. The generated handler can return while its
		// goroutine still reads the body, so the connection cannot be reused.
		writer.Header().Set("Connection", "close")
		// Only HTTP/2 lacks the option, and it is always full duplex.
		_ = http.NewResponseController(writer).EnableFullDuplex()
	} else {
		// net/http discards an unread body at the first response, and detects a
		// client that has gone only after the body has been read.
		memory := newReservation(ctx, a.conn.outputBudget)
		defer memory.ReleaseBytes()
		body, err := a.readBody(writer, request, bodyReader, memory)
		if limitErr, isRefused := errors.AsType[*budget.LimitError](err); isRefused {
			WriteJSON(writer, http.StatusTooManyRequests, limitErr.GRPCStatus().Proto())
			return
		}
		if err != nil {
			statusCode := http.StatusBadRequest
			if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
				statusCode = http.StatusRequestEntityTooLarge
			}
			http.Error(writer, fmt.Sprintf("read the request body (at most %d bytes): %v", maxBodyBytes, err), statusCode)
			return
		}
		if isBidirectional {
			if err := checkStreamBody(body, streamRequest); err != nil {
				WriteJSON(writer, http.StatusBadRequest, status.New(codes.InvalidArgument, err.Error()).Proto())
				return
			}
		}
		if a.serveDirectly(ctx, buffered, request, path, body) {
			buffered.finishResponse()
			return
		}
		bodyReader = io.NopCloser(bytes.NewReader(body))
	}
	request = request.Clone(ctx)
	request.Body, request.URL.Path, request.URL.RawPath = bodyReader, path, ""
	if path == watchPath && request.Method == http.MethodPost {
		a.serveWatch(writer, request)
		return
	}
	a.mux.ServeHTTP(buffered, request)
	buffered.finishResponse()
}

func newReservation(ctx context.Context, outputBudget *budget.Budget) *budget.Reservation {
	return outputBudget.NewReservation(rpc.GetClientPath(rpc.GetCallInfo(ctx)))
}

// readBody waits until memory covers the body and its decoded forms, before it reads more than a small body.
func (a *jsonAPI) readBody(writer http.ResponseWriter, request *http.Request, reader io.Reader, memory *budget.Reservation) (body []byte, err error) {
	const maxSmallBodyBytes, memoryPerBodyByte = 32 << 10, 16
	if body, err = io.ReadAll(io.LimitReader(reader, maxSmallBodyBytes)); len(body) < maxSmallBodyBytes {
		return body, err
	}
	// An unknown length is -1.
	bodyBytes := int(min(uint64(request.ContentLength), maxBodyBytes))
	ctx, cancel := context.WithTimeout(request.Context(), baseTransferTimeout)
	defer cancel()
	if err := memory.WaitForBytes(ctx, min(bodyBytes*memoryPerBodyByte, a.conn.outputBudget.GetLimitBytes()/4)); err != nil {
		return nil, err
	}
	controller := http.NewResponseController(writer)
	if err = controller.SetReadDeadline(computeTransferDeadline(bodyBytes)); err == nil {
		body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), reader))
	}
	return body, errors.Join(err, controller.SetReadDeadline(time.Time{}))
}

// checkStreamBody decodes every request in body. The generated handlers only stop reading at
// an invalid one, which would leave the client of a watch waiting without an answer.
func checkStreamBody(body []byte, requestType proto.Message) error {
	decoder, request := marshaler.NewDecoder(bytes.NewReader(body)), requestType.ProtoReflect().New().Interface()
	for {
		if err := decoder.Decode(request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// messageWriter makes each flushed message one HTTP chunk. The generated handlers write a message
// and its newline separately, and libraries such as etcd3gw parse every chunk as one JSON document.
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
		_ = w.writeMessage()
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

// FlushError is called by http.ResponseController.
func (w *messageWriter) FlushError() error {
	if err := w.writeMessage(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *messageWriter) writeMessage() error {
	_, err := w.ResponseWriter.Write(w.message)
	w.message = nil
	return err
}
