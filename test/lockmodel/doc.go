// Package lockmodel searches all schedules of a few contenders for one lock, in every combination of their forms.
//
// server_test.go states the rules of the state machine, and the actors state the clients' protocols, with lost and late
// commands, expiry and breaks. A failover is a lost command, a lost response or a stalled watch. The search checks exclusion,
// token order and that no lock is orphaned. It then replays each distinct step of the server on the real state machine.
//
// shares_test.go does the same for two names with shares, groups and AcquireAny.
package lockmodel
