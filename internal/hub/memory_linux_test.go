package hub_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/hub"
)

func TestTenDevicesOnAllDriversTakeUnder40MB(t *testing.T) {
	t.Parallel()
	s := setUpStreet(t, slices.Concat(models[:3], models[:5], models[6:7], models[8:9]), true, 1)
	program, dir := filepath.Join(t.TempDir(), "rebound-hub"), s.homes[0].dir
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "../../cmd/rebound-hub").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	process := exec.Command(program, "run", "--dir", string(dir))
	start(t, process)
	s.await("all ten report to the dispatcher", func() bool {
		all, _ := dir.Status(t.Context())
		return len(all) == 10 && !slices.ContainsFunc(all, func(s hub.Status) bool { return s.Report == nil || s.Report.At == 0 || s.Offline != "" })
	})
	_, peak, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Process.Pid)))), "VmHWM:")
	var kiB int
	must(fmt.Sscan(peak, &kiB))
	if t.Logf("it peaked at %d KiB", kiB); kiB<<10 > 40e6 {
		t.Fail()
	}
}
