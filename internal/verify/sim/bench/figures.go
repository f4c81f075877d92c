package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
)

// FileName is where Save puts the figures.
const FileName = "bench.json"

// measure is one thing to measure, and its target if it has one.
type measure struct {
	Name   string  `json:"name"`
	Unit   string  `json:"unit"`
	Target float64 `json:"target,omitempty"`
}

var (
	answer         = measure{"Call to answer", "s", 0}
	answerWithKill = measure{"Call to answer, a server killed", "s", 0}
	armed          = measure{"Call to armed, p99", "s", 2.5}
	armedWithKill  = measure{"Call to armed, p99, a server killed", "s", 3}
	reconnect      = measure{"Link back to current plan, p99", "s", 0.5}
	rejoin         = measure{"Link back to armed for a missed event, p99", "s", 60}
	ownerlessKill  = measure{"No owner after a kill", "s", 1}
	ownerlessMove  = measure{"No owner in a planned move", "s", 0.1}
	reportCPU      = measure{"CPU a report, all nodes", "µs", 8}
	gatewayCPU     = measure{"CPU a report, gateways alone", "µs", 0}
	gatewayMemory  = measure{"Gateway memory a device", "KiB", 7}
	serverMemory   = measure{"One server's memory a home", "KiB", 6}
	reportAge      = measure{"Reduction report age", "s", 60}
	preview        = measure{"Fleet-wide preview", "s", 0.5}
	homeRecord     = measure{"One home's record", "s", 0.1}
	killedVotes    = measure{"A killed server voting again", "s", 10}
	emptyVotes     = measure{"An empty server voting", "s", 60}
	fleetImport    = measure{"Importing the fleet", "s", 0}

	answerPreviewed  = measure{"Call to answer, after its preview", "s", 0}
	armedPreviewed   = measure{"Call to armed, p99, after its preview", "s", 1.5}
	answerCrowded    = measure{"Call to answer, on top of another, beside an import and previews", "s", 0}
	cancelInForce    = measure{"A fleet-wide cancel in force, p99", "s", 2}
	exclusionInForce = measure{"A medical exclusion in force, beside that call", "s", 0.5}
	shedInForce      = measure{"A shed in force, beside that call", "s", 0.5}
	joinedLater      = measure{"Devices first planned after their call's answer", "%", 0}
	armedFirst       = measure{"Call to armed, p99, without those, any call", "s", 0}
	paced            = measure{"Plans that gateways held back for a slow network", "", 0}
	logged           = measure{"Logged for a home, after the imports", "KB", 0}

	targetAnswered = measure{"A new target answered", "s", 2}
	feedAge        = measure{"Live feed's age, at each of 100 readers", "s", 15}
	feedCores      = measure{"Servers' CPU for those readers, at most", "cores", 0.5}

	stretchCPU        = measure{"CPU a report in a later stretch, all nodes", "µs", 8}
	stretchGatewayCPU = measure{"CPU a report in a later stretch, gateways alone", "µs", 0}

	measures = []measure{
		answerPreviewed, answer, answerWithKill, armedPreviewed, armed, armedWithKill, joinedLater, armedFirst, cancelInForce, answerCrowded, exclusionInForce, shedInForce,
		targetAnswered, feedAge, feedCores, reconnect, rejoin, ownerlessKill, ownerlessMove, reportCPU, gatewayCPU,
		stretchCPU, stretchGatewayCPU, gatewayMemory, serverMemory, logged, paced, reportAge, preview, homeRecord, killedVotes, emptyVotes, fleetImport,
	}
)

// Figures is what a benchmark found.
type Figures struct {
	Figures []Figure `json:"figures"`
	// Dropped counts what the nodes that are still up have shed or refused, by reason.
	Dropped map[string]float64 `json:"dropped"`
	// Problems lists the wrong and missing answers.
	Problems []string `json:"problems"`
}

// Figure holds every sample of one measure. It has none if the scenario gave no occasion.
type Figure struct {
	measure
	Samples []float64 `json:"samples"`
}

func (b *bench) figures() *Figures {
	f := &Figures{Dropped: b.dropped, Problems: b.problems}
	for _, m := range measures {
		f.Figures = append(f.Figures, Figure{m, b.samples[m]})
	}
	return f
}

// Save writes the figures in dir.
func (f *Figures) Save(dir string) error {
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, FileName), append(data, '\n'), 0o644)
}

// Print shows the worst sample of each figure. A target that was not measured is shown too, or it would pass for met.
func (f *Figures) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tworst\tof\ttarget")
	for _, figure := range f.Figures {
		if len(figure.Samples) == 0 {
			if figure.Target != 0 {
				fmt.Fprintf(table, "%s\t-\t0\t%v\n", figure.Name, figure.Target)
			}
			continue
		}
		worst, verdict := slices.Max(figure.Samples), ""
		if figure.Target != 0 {
			verdict = fmt.Sprint(figure.Target)
			if worst > figure.Target {
				verdict += " MISSED"
			}
		}
		fmt.Fprintf(table, "%s\t%.3g %s\t%d\t%s\n", figure.Name, worst, figure.Unit, len(figure.Samples), verdict)
	}
	table.Flush()
	fmt.Fprintln(w, "Dropped:", f.Dropped)
	for _, problem := range f.Problems {
		fmt.Fprintln(w, "WRONG", problem)
	}
}
