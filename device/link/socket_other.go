//go:build !linux

package link

import (
	"syscall"
	"time"
)

func sharePorts(string, string, syscall.RawConn) error { return nil }

func limitUnacknowledged(syscall.Conn, time.Duration) {}
