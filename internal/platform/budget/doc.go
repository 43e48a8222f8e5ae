// Package budget bounds the memory that a process holds for its clients: responses that are being
// built or are unsent, watch encodings, open read views, and the requests of long calls. A server or a proxy creates
// one Budget and passes it to every component that holds such memory. A Reservation also limits each client to a share,
// and Shares does so for other limits.
//
// # Memory of a client
//
// A client is a connection, also behind proxies. One client can take half of a process's output budget, and each
// further one less. Its large requests and responses count, and so do its waiting Lock, Campaign and Observe calls. A
// large JSON request waits up to 30 s for its share, and then gets HTTP 429.
package budget
