package main

import (
	"context"
	"path/filepath"
	"testing"
	"time"
)

func TestTheHouseIsHeatedThoughTheAuthorityCannotBeRead(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := run(ctx, "d", "password", filepath.Join(dir, "missing.pem"), nil, dir); err != nil || ctx.Err() == nil {
		t.Errorf("it stopped by itself, with %v", err)
	}
}
