package cli

import (
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestNoFigureIsMinusZero(t *testing.T) {
	var out strings.Builder
	if err := writePage(&out, func(p page) { p.row(-0.04, power(-0.04), -0.06, power(-0.06)) }); err != nil {
		t.Fatal(err)
	}
	if want := "0.0  0.0 kW  -0.1  -0.1 kW\n"; out.String() != want {
		t.Errorf("got %q, want %q", &out, want)
	}
}

func TestAFileIsNeverSavedOverAPipe(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(syscall.Mkfifo("pipe", 0o600), os.Symlink("pipe", "link")); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"pipe", "link", "-"} {
		if saveWhole(path, func(io.Writer) error { return nil }) == nil {
			t.Errorf("%s was saved", path)
		}
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			t.Errorf("%s is now a plain file", path)
		}
	}
}
