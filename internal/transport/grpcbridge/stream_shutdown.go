package grpcbridge

import (
	"context"
	"net/http"
	"sync"
)

type streamShutdownKey struct{}

// WithStreamShutdown tells the requests of handler to end their streams when shutdownCtx ends. Unary calls continue.
func WithStreamShutdown(shutdownCtx context.Context, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), streamShutdownKey{}, shutdownCtx)))
	})
}

// NotifyStreamShutdown calls endStream when the server of requestCtx ends its streams. Once stop has returned, endStream does not run.
func NotifyStreamShutdown(requestCtx context.Context, endStream func()) (stop func()) {
	shutdownCtx, isSet := requestCtx.Value(streamShutdownKey{}).(context.Context)
	if !isSet {
		return func() {}
	}
	var once sync.Once
	unregister := context.AfterFunc(shutdownCtx, func() { once.Do(endStream) })
	return func() {
		unregister()
		once.Do(func() {})
	}
}
