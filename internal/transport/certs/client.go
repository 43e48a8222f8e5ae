package certs

import (
	"crypto/tls"
	"errors"
)

// NewClientLoader checks files, of which any may be empty, and returns a function that reads them again for one
// connection. While they are invalid, as in the middle of a rotation, it returns the last valid configuration with the error.
func NewClientLoader(files Files) (loadConfig func() (*tls.Config, error), err error) {
	if (files.Certificate == "") != (files.Key == "") {
		return nil, errors.New("a client certificate and its key must be given together")
	}
	initial, _ := files.reloadCredentials(credentials{})
	reload := NewReloader(initial, func(previous credentials) credentials {
		current, _ := files.reloadCredentials(previous)
		return current
	})
	return func() (*tls.Config, error) {
		latest := reload()
		return latest.buildClientConfig(""), latest.err
	}, initial.err
}
