// Package messages lists everything that is stored or sent between nodes, so that its tests can try each one.
package messages
