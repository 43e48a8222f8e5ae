package listener

import (
	"net/http"
	"net/http/pprof"
)

// PprofPath is the prefix that the handler of NewPprofHandler serves.
const PprofPath = "/debug/pprof/"

// NewPprofHandler serves Go's profiles. It omits the command line.
func NewPprofHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(PprofPath, pprof.Index)
	mux.HandleFunc(PprofPath+"profile", pprof.Profile)
	mux.HandleFunc(PprofPath+"symbol", pprof.Symbol)
	mux.HandleFunc(PprofPath+"trace", pprof.Trace)
	return mux
}
