package gateway

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"quorate/api/coordinationpb"
)

var wordBoundaryPattern = regexp.MustCompile(`([a-z])([A-Z])`)

// registerCoordination serves each method of the Coordination service as POST /v3/coordination/<method in snake_case>.
func registerCoordination(mux *runtime.ServeMux, conn grpc.ClientConnInterface) error {
	methods := coordinationpb.File_api_coordinationpb_coordination_proto.Services().ByName("Coordination").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		name := strings.ToLower(wordBoundaryPattern.ReplaceAllString(string(method.Name()), "${1}_${2}"))
		if err := mux.HandlePath(http.MethodPost, "/v3/coordination/"+name,
			buildUnaryHandler(mux, conn, method)); err != nil {
			return err
		}
	}
	return nil
}

func buildUnaryHandler(
	mux *runtime.ServeMux, conn grpc.ClientConnInterface, method protoreflect.MethodDescriptor,
) runtime.HandlerFunc {
	path := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	invokeMethod := func(request *http.Request, response *dynamicpb.Message) error {
		ctx, err := runtime.AnnotateContext(request.Context(), mux, request, path)
		if err != nil {
			return err
		}
		message := dynamicpb.NewMessage(method.Input())
		// serveRequest has read the body into memory.
		body, _ := io.ReadAll(request.Body)
		if err := marshaler.decodeStrictly(body, message); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		return conn.Invoke(ctx, path, message, response)
	}
	return func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
		ctx := runtime.NewServerMetadataContext(request.Context(), runtime.ServerMetadata{})
		response := dynamicpb.NewMessage(method.Output())
		if err := invokeMethod(request, response); err != nil {
			runtime.HTTPError(ctx, mux, marshaler, writer, request, err)
			return
		}
		runtime.ForwardResponseMessage(ctx, mux, marshaler, writer, request, response)
	}
}
