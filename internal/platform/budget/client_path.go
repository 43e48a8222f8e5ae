package budget

// PathLength covers a rack proxy, a host proxy and a worker.
const PathLength = 3

// ClientPath identifies a client by its connection to this process, and then by its connection to each earlier proxy.
// A sender can invent the later IDs, so each only divides the share of the IDs before it.
type ClientPath [PathLength]uint64

// ClientGroup identifies all clients whose paths have a common prefix.
type ClientGroup struct {
	prefix ClientPath
	level  int
}

// GetGroup returns the group of the clients that equal p up to and including the index level.
func (p ClientPath) GetGroup(level int) ClientGroup {
	clear(p[level+1:])
	return ClientGroup{p, level}
}
