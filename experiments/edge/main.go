//go:build linux

// Command edge measures what a device costs at the edge. It puts the same
// devices, messages and certificates in front of the gateway, the gateway built
// with a goroutine for each connection, and Mosquitto. From the repository's root:
//
//	go run -C experiments ./edge
//
// The devices live in this process. The edge under test and the owners behind it
// each have their own, so that the system can say what each spent.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"text/tabwriter"
)

var (
	devices  = flag.Int("devices", 15000, "connections")
	runs     = flag.Int("runs", 3, "runs of each design, taken in turn")
	designs  = flag.String("designs", "loop,goroutines,broker", "designs to measure; broker is Mosquitto")
	threads  = flag.Int("threads", 1, "GOMAXPROCS of a gateway; Mosquitto has one thread")
	profiles = flag.String("profiles", "", "directory for a gateway's CPU and heap profiles")
	role     = flag.String("role", "", "set on child processes")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	switch *role {
	case "gateway":
		runGateway(flag.Arg(0), flag.Arg(1))
	case "owners":
		runOwners(flag.Arg(0), flag.Arg(1))
	default:
		compare()
	}
}

func compare() {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "design\trun\tconnect µs\tKiB a device\treport µs, steady\t+ owners\treport µs, busy\t+ owners\tplan µs\t+ owners\tall armed ms\tdevice's report µs\t")
	for run := 1; run <= *runs; run++ {
		for design := range strings.SplitSeq(*designs, ",") {
			log.Printf("run %d of %s", run, design)
			r := measure(design)
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%.1f\t\n", design, run, r.connect.edge, r.kib,
				r.steady.edge, r.steady.owners, r.busy.edge, r.busy.owners, r.plan.edge, r.plan.owners, r.armed.Milliseconds(), r.busy.devices)
		}
	}
	table.Flush()
}
