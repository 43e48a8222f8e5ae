package driver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
)

// httpPool makes HTTP/1.1 requests on the calling goroutine. http.Transport passes each
// through two more goroutines, which costs as much as the server's work (journal/single-operations.md).
type httpPool struct {
	address   string
	tlsConfig *tls.Config
	// ctx closes all connections when it ends.
	ctx context.Context

	mutex sync.Mutex
	// idle is bounded by the largest number of concurrent requests.
	idle []*httpConnection
}

type httpConnection struct {
	net.Conn
	reader    *bufio.Reader
	request   []byte
	stopClose func() bool
}

func (p *httpPool) takeConnection() (*httpConnection, error) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mutex.Unlock()
		c := p.idle[last]
		p.idle = p.idle[:last]
		return c, nil
	}
	p.mutex.Unlock()
	dial := (&net.Dialer{Timeout: dialTimeout}).DialContext
	if p.tlsConfig != nil {
		dial = (&tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: p.tlsConfig}).DialContext
	}
	conn, err := dial(p.ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &httpConnection{Conn: conn, reader: bufio.NewReader(conn), stopClose: context.AfterFunc(p.ctx, func() { _ = conn.Close() })}, nil
}

// postJSON returns the response's body, or an error unless its status is OK. token may be empty.
func (p *httpPool) postJSON(path, token string, body []byte) ([]byte, error) {
	c, err := p.takeConnection()
	if err != nil {
		return nil, err
	}
	c.request = fmt.Appendf(c.request[:0], "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", path, p.address, len(body))
	if token != "" {
		c.request = fmt.Appendf(c.request, "Authorization: %s\r\n", token)
	}
	c.request = append(append(c.request, "\r\n"...), body...)
	response, body, err := c.exchangeRequest()
	if err != nil || response.Close {
		c.stopClose()
		_ = c.Close()
	} else {
		p.mutex.Lock()
		p.idle = append(p.idle, c)
		p.mutex.Unlock()
	}
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("POST %s: %s: %s", path, response.Status, body)
	}
	return body, err
}

func (c *httpConnection) exchangeRequest() (*http.Response, []byte, error) {
	if _, err := c.Write(c.request); err != nil {
		return nil, nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}
