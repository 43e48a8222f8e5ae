package listener

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"quorate/internal/transport/certs"
)

func TestCheckExposure(t *testing.T) {
	serverOnly := certs.Files{Certificate: "c", Key: "k"}
	mutual := certs.Files{Certificate: "c", Key: "k", TrustedCA: "ca"}
	for _, test := range []struct {
		address   string
		security  Security
		isAllowed bool
	}{
		{"127.0.0.1:1", Security{}, true},
		{"[::1]:1", Security{}, true},
		{"localhost:1", Security{}, true},
		{":1", Security{}, false},
		{"0.0.0.0:1", Security{}, false},
		{"localhost.example:1", Security{}, false},
		{"192.0.2.1:1", Security{TLS: serverOnly}, false},
		{"192.0.2.1:1", Security{TLS: mutual}, true},
		{"192.0.2.1:1", Security{IsInsecure: true}, true},
	} {
		if err := test.security.CheckExposure(test.address); (err == nil) != test.isAllowed {
			t.Errorf("%s with %+v: error is %v, expected allowed: %v", test.address, test.security, err, test.isAllowed)
		}
	}
}

func TestGuardHTTP(t *testing.T) {
	handler := guardHTTP(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), []string{"store.example:2379"})
	for _, test := range []struct {
		url, origin string
		expected    int
	}{
		{"http://127.0.0.1:2379", "", http.StatusOK},
		{"http://[::1]:2379", "", http.StatusOK},
		{"http://localhost:2379", "http://localhost:2379", http.StatusOK},
		{"http://store.example:2379", "", http.StatusOK},
		{"https://other.example:2379", "", http.StatusOK},
		{"http://localhost:2379", "http://localhost:8080", http.StatusForbidden},
		{"http://localhost:2379", "null", http.StatusForbidden},
		{"https://store.example:2379", "https://other.example", http.StatusForbidden},
		{"http://other.example:2379", "http://other.example:2379", http.StatusMisdirectedRequest},
	} {
		request := httptest.NewRequest(http.MethodPost, test.url, nil)
		request.Header.Set("Origin", test.origin)
		recorder := httptest.NewRecorder()
		if handler.ServeHTTP(recorder, request); recorder.Code != test.expected {
			t.Errorf("%s from %q: status is %d, expected %d", test.url, test.origin, recorder.Code, test.expected)
		}
	}
}
