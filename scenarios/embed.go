// Package scenarios holds the scenario files that ship with rebound.
package scenarios

import "embed"

// Defaults gives the value of every key that a scenario leaves out.
//
//go:embed defaults.yaml
var Defaults []byte

// Files holds every scenario in this folder, by file name.
//
//go:embed *.yaml
var Files embed.FS
