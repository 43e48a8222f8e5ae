package driver

import (
	"context"
	"crypto/tls"
	"strconv"
	"strings"

	"quorate/internal/launcher"
)

// ScrapeMetrics returns the Prometheus metrics of the server at address, by their names with any labels.
func ScrapeMetrics(ctx context.Context, address string, tlsConfig *tls.Config) (map[string]float64, error) {
	page, err := launcher.FetchPage(ctx, address, "/metrics", tlsConfig)
	if err != nil {
		return nil, err
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, nil
}
