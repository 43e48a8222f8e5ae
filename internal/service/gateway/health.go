package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/version"
)

const (
	healthCheckTimeout  = 3 * time.Second
	healthWatchInterval = time.Second
)

// ReadinessCheck returns nil if a linearizable read succeeds, and otherwise the reason.
type ReadinessCheck func(ctx context.Context) error

func (check ReadinessCheck) runWithTimeout(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	return check(ctx)
}

type healthResponse struct {
	// Health is "true" or "false": etcd's clients expect a string.
	Health string `json:"health"`
	Reason string `json:"reason"`
}

type versionResponse struct {
	Server  string `json:"etcdserver"`
	Cluster string `json:"etcdcluster"`
	Quorate string `json:"quorate"`
}

// WriteJSON sends response with statusCode.
func WriteJSON[T any](writer http.ResponseWriter, statusCode int, response T) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	// A write error means that the client has gone.
	_ = json.NewEncoder(writer).Encode(response)
}

func (check ReadinessCheck) serveHealth(writer http.ResponseWriter, request *http.Request) {
	// As in etcd, a serializable check asks only whether this process is up.
	if request.URL.Query().Get("serializable") != "true" {
		if err := check.runWithTimeout(request.Context()); err != nil {
			WriteJSON(writer, http.StatusServiceUnavailable, healthResponse{Health: "false", Reason: err.Error()})
			return
		}
	}
	WriteJSON(writer, http.StatusOK, healthResponse{Health: "true"})
}

func (check ReadinessCheck) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := check.runWithTimeout(request.Context()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// serveLiveness ignores the quorum, because restarting a replica cannot restore one.
func serveLiveness(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprintln(writer, "ok")
}

func serveVersion(writer http.ResponseWriter, _ *http.Request) {
	minorVersion := version.EtcdAPI[:strings.LastIndex(version.EtcdAPI, ".")]
	WriteJSON(writer, http.StatusOK, versionResponse{Server: version.EtcdAPI, Cluster: minorVersion + ".0", Quorate: version.GetRelease()})
}

// RegisterHealth adds the grpc.health.v1 service to registrar. Its only service name is the empty one.
func RegisterHealth(registrar grpc.ServiceRegistrar, checkReady ReadinessCheck) {
	grpc_health_v1.RegisterHealthServer(registrar, healthService{checkReady: checkReady})
}

type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	checkReady ReadinessCheck
}

func (h healthService) getResponse(ctx context.Context, service string) *grpc_health_v1.HealthCheckResponse {
	response := &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
	if service != "" {
		response.Status = grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	} else if h.checkReady.runWithTimeout(ctx) != nil {
		response.Status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return response
}

func (h healthService) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if request.Service != "" {
		return nil, status.Errorf(codes.NotFound, "unknown service %q, expected the empty name", request.Service)
	}
	return h.getResponse(ctx, ""), nil
}

func (h healthService) List(ctx context.Context, _ *grpc_health_v1.HealthListRequest) (*grpc_health_v1.HealthListResponse, error) {
	return &grpc_health_v1.HealthListResponse{Statuses: map[string]*grpc_health_v1.HealthCheckResponse{"": h.getResponse(ctx, "")}}, nil
}

func (h healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	ctx := stream.Context()
	for lastStatus := grpc_health_v1.HealthCheckResponse_UNKNOWN; ; {
		if response := h.getResponse(ctx, request.Service); response.Status != lastStatus {
			lastStatus = response.Status
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		if !clock.SleepUnlessDone(ctx, healthWatchInterval) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}
