// Package upgrade tests that this release applies, reads and interoperates with what earlier releases wrote.
package upgrade
