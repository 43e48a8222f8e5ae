package rpc

import (
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/budget"
)

// Route is the handler of one method. Exactly one of UnaryHandler and StreamHandler is set.
type Route struct {
	UnaryHandler  UnaryHandler
	StreamHandler StreamHandler
	// IsUnary is also true for a generated unary method, which uses StreamHandler
	// to observe cancellation. Shutdown waits for unary calls and ends all others.
	IsUnary     bool
	isGenerated bool
	// refusalObserver is nil unless the method may be refused.
	refusalObserver RefusalObserver
	hasCallLimit    bool
}

// CallLimit bounds the work of methods whose calls may also wait for any time. Pollers call it, so it must not block.
type CallLimit interface {
	// IsOverloaded is false while ShouldRefuseCall refuses nothing.
	IsOverloaded() bool
	ShouldRefuseCall(connectionID uint64) bool
}

// Router maps method paths, such as "/etcdserverpb.KV/Range", to handlers.
// All registrations must precede the first call.
type Router struct {
	routes             map[string]Route
	getClusterID       func() uint64
	findUnknownHandler func(method string) StreamHandler
	generatedMemory    generatedMemory
	// callLimit may be nil.
	callLimit CallLimit
}

// NewRouter returns a Router without methods.
func NewRouter() *Router {
	return &Router{routes: make(map[string]Route), generatedMemory: generatedMemory{budget: budget.New(budget.DefaultLimitBytes), callCountByConnection: map[uint64]int{}}}
}

// HandleUnary registers a raw unary handler. It replaces any handler of method.
func (r *Router) HandleUnary(method string, handler UnaryHandler) {
	r.routes[method] = Route{UnaryHandler: handler, IsUnary: true}
}

// RefuseUnderOverload lets an overloaded poller refuse calls of a registered unary method, which makes room for all other calls.
func (r *Router) RefuseUnderOverload(method string, observer RefusalObserver) {
	route := r.routes[method]
	route.refusalObserver = observer
	r.routes[method] = route
}

// SetCallLimit lets limit, or an overloaded poller, refuse calls of the registered methods. Unlike those of
// RefuseUnderOverload, the calls do not count toward a connection's call window, which waiting calls would fill.
func (r *Router) SetCallLimit(limit CallLimit, methods ...string) {
	r.callLimit = limit
	for _, method := range methods {
		route := r.routes[method]
		route.hasCallLimit = true
		r.routes[method] = route
	}
}

// AddRefusalObserver has no effect unless RefuseUnderOverload was called for method.
func (r *Router) AddRefusalObserver(method string, observer RefusalObserver) {
	if previous := r.routes[method].refusalObserver; previous != nil {
		r.RefuseUnderOverload(method, func(firstCall CallInfo, callCount int) {
			previous(firstCall, callCount)
			observer(firstCall, callCount)
		})
	}
}

// HandleStream registers a raw stream handler. It replaces any handler of method.
// It also suits a unary method that must observe cancellation.
func (r *Router) HandleStream(method string, handler StreamHandler) {
	r.routes[method] = Route{StreamHandler: handler}
}

// HandleUnknown registers the source of handlers for all other methods.
// If findHandler returns nil, the call fails with Unimplemented.
func (r *Router) HandleUnknown(findHandler func(method string) StreamHandler) {
	r.findUnknownHandler = findHandler
}

// RegisterService implements grpc.ServiceRegistrar. Each call runs on its own goroutine, with a
// context that carries metadata, peer, deadline and cancellation. Raw handlers take precedence.
func (r *Router) RegisterService(description *grpc.ServiceDesc, implementation any) {
	addRoute := func(name string, isUnary, acceptsManyRequests bool, handler grpc.StreamHandler) {
		method := "/" + description.ServiceName + "/" + name
		if existing, exists := r.routes[method]; !exists || existing.isGenerated {
			r.routes[method] = Route{StreamHandler: r.generatedMemory.adaptHandler(implementation, handler, acceptsManyRequests), IsUnary: isUnary, isGenerated: true}
		}
	}
	for _, method := range description.Methods {
		addRoute(method.MethodName, true, false, convertUnaryToStream(method.Handler))
	}
	for _, stream := range description.Streams {
		addRoute(stream.StreamName, false, stream.ClientStreams, stream.Handler)
	}
}

// WrapUnaryHandlers replaces each raw unary handler that is registered with the result of wrap.
func (r *Router) WrapUnaryHandlers(wrap func(method string, handler UnaryHandler) UnaryHandler) {
	for method, existing := range r.routes {
		if existing.UnaryHandler != nil {
			existing.UnaryHandler = wrap(method, existing.UnaryHandler)
			r.routes[method] = existing
		}
	}
}

// FindRoute returns the route of method, or an Unimplemented error with grpc-go's text.
func (r *Router) FindRoute(method string) (Route, error) {
	if found, exists := r.routes[method]; exists {
		return found, nil
	}
	if r.findUnknownHandler != nil {
		if handler := r.findUnknownHandler(method); handler != nil {
			return Route{StreamHandler: handler}, nil
		}
	}
	separatorIndex := strings.LastIndexByte(method, '/')
	if separatorIndex <= 0 || method[0] != '/' {
		return Route{}, status.Errorf(codes.Unimplemented, "malformed method name: %q", method)
	}
	service := method[1:separatorIndex]
	for registered := range r.routes {
		if strings.HasPrefix(registered, method[:separatorIndex+1]) {
			return Route{}, status.Errorf(codes.Unimplemented, "unknown method %s for service %s", method[separatorIndex+1:], service)
		}
	}
	return Route{}, status.Errorf(codes.Unimplemented, "unknown service %s", service)
}
