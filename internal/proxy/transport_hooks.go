package proxy

import "quorate/internal/transport/rpc"

func notifyAbandoned(call rpc.Call, handler interface{ Cancel() }) {
	if call.IsAbandoned() {
		handler.Cancel()
	}
}

func (*Proxy) getPoller(int) *rpc.Poller { return nil }

func (*Proxy) getHost(rpc.CallInfo) string { return "" }
