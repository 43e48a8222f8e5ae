package rpc

import "context"

type clientWaitKey struct{}

// WithClientWaitHandler makes a call of this process run handler, which must not block, whenever it starts a long wait
// for the confirmation of its client. The caller can then release what other clients need.
func WithClientWaitHandler(ctx context.Context, handler func()) context.Context {
	return context.WithValue(ctx, clientWaitKey{}, handler)
}

// NotifyClientWait runs the handler of WithClientWaitHandler, if info has one.
func NotifyClientWait(info CallInfo) {
	if call, isLocal := info.(interface{ GetContext() context.Context }); isLocal {
		if handler, exists := call.GetContext().Value(clientWaitKey{}).(func()); exists {
			handler()
		}
	}
}
