// Package manual has the tests that keep the manual's pages and the journal's indexes in step.
package manual
