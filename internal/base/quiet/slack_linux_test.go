package quiet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestSlackenReachesEveryThreadAndKeepsTheInput(t *testing.T) {
	const asChild = "REBOUND_TEST_SLACKEN"
	if os.Getenv(asChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stdin = append(os.Environ(), asChild+"=1"), strings.NewReader("input")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	Slacken()
	var input string
	if must(fmt.Scan(&input)); input != "input" {
		t.Errorf("read %q", input)
	}
	for _, thread := range must(os.ReadDir("/proc/self/task")) {
		// Only root may look at other threads.
		if got, err := os.ReadFile(filepath.Join("/proc", thread.Name(), "timerslack_ns")); err == nil && string(got) != fmt.Sprintln(timerSlack.Nanoseconds()) {
			t.Errorf("thread %s has a slack of %s", thread.Name(), got)
		}
	}
}
