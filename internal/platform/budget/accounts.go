package budget

import "sync"

// Accounts counts bytes by client. The zero value is empty, and is safe for concurrent use.
type Accounts struct {
	mutex         sync.Mutex
	totalBytes    int
	bytesByClient map[uint64]int
}

// Balance is the state of Accounts after one change.
type Balance struct{ ClientBytes, TotalBytes int }

// AddBytes accepts a negative byteCount.
func (a *Accounts) AddBytes(client uint64, byteCount int) Balance {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.bytesByClient == nil {
		a.bytesByClient = map[uint64]int{}
	}
	a.totalBytes += byteCount
	if a.bytesByClient[client] += byteCount; a.bytesByClient[client] == 0 {
		delete(a.bytesByClient, client)
	}
	return Balance{a.bytesByClient[client], a.totalBytes}
}

// TryAddBytes admits every client up to maxTotalBytes, and those within maxLightBytes up to twice that.
func (a *Accounts) TryAddBytes(client uint64, byteCount, maxTotalBytes, maxLightBytes int) bool {
	held := a.AddBytes(client, byteCount)
	if held.TotalBytes > 2*maxTotalBytes || (held.TotalBytes > maxTotalBytes && held.ClientBytes > maxLightBytes) {
		a.AddBytes(client, -byteCount)
		return false
	}
	return true
}
