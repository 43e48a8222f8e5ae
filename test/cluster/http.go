package cluster

import (
	"io"

	"quorate/internal/testutil"
)

// FetchPage returns the body of the response to a GET of path, as root.
func (e *Endpoint) FetchPage(path string) []byte {
	t := e.cluster.t
	t.Helper()
	response, err := e.cluster.NewHTTPClient().Get(e.GetURL(path))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return testutil.RequireResult(io.ReadAll(response.Body))(t)
}
