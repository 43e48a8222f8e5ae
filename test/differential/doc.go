// Package differential sends the same seeded random requests, valid and invalid, to
// Quorate and to a real etcd, and requires the same responses, revisions and errors.
//
// A failure prints its seed. To repeat it, or to search longer:
//
//	go test ./test/differential -args -seed 7 -requests 100000
package differential
