package rpc

import (
	"crypto/tls"
	"net"
)

type tlsSession struct {
	net.Conn
	tlsConn *tls.Conn
}
