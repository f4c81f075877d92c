//go:build !linux

package main

import "errors"

func connectionsOf(int) (map[ports]bool, error) { return nil, errors.ErrUnsupported }
