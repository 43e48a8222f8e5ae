package certs

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
)

// NewClientLoader checks files, of which any may be empty, and returns a function that reads them again for one
// connection. While they are invalid, as in the middle of a rotation, it returns the last valid configuration with the error.
func NewClientLoader(files Files) (loadConfig func() (*tls.Config, error), err error) {
	if (files.Certificate == "") != (files.Key == "") {
		return nil, errors.New("a client certificate and its key must be given together")
	}
	var latest atomic.Pointer[tls.Config]
	loadConfig = func() (*tls.Config, error) {
		config, err := files.readClientConfig()
		if err == nil {
			latest.Store(config)
		}
		return latest.Load().Clone(), err
	}
	_, err = loadConfig()
	return loadConfig, err
}

func (f Files) readClientConfig() (*tls.Config, error) {
	contents, err := f.readContents()
	if err != nil {
		return nil, err
	}
	certificate, trustedCAs, err := f.parseContents(contents)
	config := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: trustedCAs}
	if f.Certificate != "" {
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, err
}
