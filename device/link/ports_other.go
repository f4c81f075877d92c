//go:build !linux

package link

import "syscall"

func sharePorts(string, string, syscall.RawConn) error { return nil }
