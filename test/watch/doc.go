// Package watch tests watches and the proxy with real processes and stock clients.
package watch
