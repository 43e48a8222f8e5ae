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
	type result struct {
		config *tls.Config
		err    error
	}
	initial, err := files.readClientConfig()
	reload := NewReloader(result{config: initial}, func(previous result) result {
		config, err := files.readClientConfig()
		if err != nil {
			config = previous.config
		}
		return result{config, err}
	})
	return func() (*tls.Config, error) {
		latest := reload()
		return latest.config.Clone(), latest.err
	}, err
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
