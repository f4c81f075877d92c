package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestANodeGoesOnWhileItsLogsReaderStalls(t *testing.T) {
	from, to := io.Pipe()
	log, lines := &impatientLog{to: to}, bufio.NewScanner(from)
	for i := range 3 {
		fmt.Fprintln(log, "line", i)
	}
	lines.Scan()
	<-log.pending
	fmt.Fprintln(log, "line 3")
	if lines.Scan(); !strings.HasPrefix(lines.Text(), "2 lines were dropped") || !lines.Scan() || lines.Text() != "line 3" {
		t.Errorf("the log goes on with %q", lines.Text())
	}
}
