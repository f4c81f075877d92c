package server_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

var steppedLimits = flag.Bool("stepped-limits", false, "give the most orders with the most steps, which takes minutes and needs Linux")

func TestTheMostSteppedLimitsFitASmallServer(t *testing.T) {
	if !*steppedLimits {
		t.Skip("give -stepped-limits")
	}
	u := start(t, local.Options{Servers: 3, Shards: 32, Env: []string{"GOMEMLIMIT=614MiB"}})
	u.ctx = t.Context()
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(town(32, 1)), schema.ImportOptions{}))(t)
	u.makeCold()
	first := time.Now().Truncate(15 * time.Minute).Add(time.Hour)
	for i := range 256 {
		order := schema.Protect{RequestID: fmt.Sprint("order", i), LimitKW: 3000}
		for step := range 660 {
			order.Steps = append(order.Steps, schema.LimitStep{From: first.Add(time.Duration(step) * 15 * time.Minute), LimitKW: float64(2000 + (i*131+step*71)%1999)})
		}
		must(u.admin.Protect(u.ctx, order))(t)
		for _, server := range u.Servers() {
			var peakKiB int
			_, peak, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", server.PID())))(t)), "VmHWM:")
			if must(fmt.Sscan(peak, &peakKiB))(t); peakKiB > 1<<20 {
				t.Fatalf("after %d orders %s has used %d MiB", i+1, server.Name, peakKiB>>10)
			}
		}
	}
}
