package phases

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/trace"
)

const (
	megabyte, gibibyte = 1e6, 1 << 30
	// leastNamed is the number of cores from which a kind of work is worth naming.
	leastNamed = 0.1
)

var roles = []identity.NodeRole{identity.Server, identity.Worker, identity.Gateway}

// Write prints the tables, in Markdown.
func (r *Run) Write(out io.Writer) {
	phases := r.phases()
	r.writeTimes(out, phases)
	r.writeMachines(out, phases)
	r.writeSingles(out)
	r.writeMemory(out)
}

func row(out io.Writer, cells ...any) {
	for _, cell := range cells {
		fmt.Fprintf(out, "| %v ", cell)
	}
	fmt.Fprintln(out, "|")
}

func heading(out io.Writer, title string, cells ...any) {
	fmt.Fprintf(out, "\n%s\n\n", title)
	row(out, cells...)
	fmt.Fprintln(out, strings.Repeat("|---", len(cells))+"|")
}

func seconds(d trace.Millis) string { return fmt.Sprintf("%.1f", float64(d)/1000) }

func (r *Run) writeTimes(out io.Writer, phases []phase) {
	heading(out, "Seconds from the order, the call, the loss or the start of the cut, until shards had finished.",
		"Phase", "Shards", "Half", "90%", "Last", "Planning, core-s", "Its jobs' time", "The last shard")
	for _, p := range phases {
		_, steps := sum(p.spans)
		row(out, p.name, len(p.done), seconds(p.reached(50)-p.origin), seconds(p.reached(90)-p.origin), seconds(p.reached(100)-p.origin),
			seconds(steps[trace.Work]), shares(steps), p.whyLast())
	}
	if called := r.first("control Call", 0); called < r.end {
		fmt.Fprintf(out, "\nThe call was decided after %s s.\n", seconds(r.first("control Decide", called)-called))
	}
}

func sum(spans []span) (simulated int, steps map[trace.Step]trace.Millis) {
	steps = map[trace.Step]trace.Millis{}
	for _, s := range spans {
		simulated += s.Simulated
		for step, took := range s.Steps {
			steps[step] += took
		}
	}
	return simulated, steps
}

func shares(steps map[trace.Step]trace.Millis) string {
	var all trace.Millis
	for _, took := range steps {
		all += took
	}
	var parts []string
	for _, step := range slices.Sorted(maps.Keys(steps)) {
		parts = append(parts, fmt.Sprintf("%s %d%%", step, 100*steps[step]/max(all, 1)))
	}
	return strings.Join(parts, ", ")
}

// whyLast sets the node of the last shard against the others: whether it had more work, was slower at it, or began late.
func (p phase) whyLast() string {
	shard := percentile(p.endings(), 100)
	last := p.done[shard].node
	if last == nil {
		return ""
	}
	why, byNode, began := fmt.Sprintf("%d, on %s", shard, last.name), map[*node][]span{}, p.done[shard].at
	for _, s := range p.spans {
		if byNode[s.node] = append(byNode[s.node], s); s.Shard == shard {
			began = min(began, s.Began)
		}
	}
	if len(byNode[last]) == 0 {
		return why
	}
	why += ", began at " + seconds(began-p.origin)
	all, allSteps := sum(p.spans)
	if own, ownSteps := sum(byNode[last]); own > 0 {
		work := float64(own*len(byNode)) / float64(all)
		pace := float64(ownSteps[trace.Work]) / float64(own) * float64(all) / float64(max(allSteps[trace.Work], 1))
		return fmt.Sprintf("%s; that node simulated %.2f of the mean, at %.2f of the mean cost", why, work, pace)
	}
	return fmt.Sprintf("%s; that node had %d of %d jobs", why, len(byNode[last]), len(p.spans))
}

// use is what the machines of one role did in a period.
type use struct {
	trace.Counters
	held              map[string]float64
	machines, seconds float64
}

func (r *Run) use(role identity.NodeRole, from, until trace.Millis) use {
	u := use{Counters: trace.Counters{}, held: map[string]float64{}}
	for _, n := range r.nodes {
		samples := n.between(from, until)
		if n.role != string(role) || len(samples) < 2 {
			continue
		}
		first, last := samples[0], samples[len(samples)-1]
		u.machines, u.seconds = u.machines+1, u.seconds+float64(last.At-first.At)/1000
		for name, value := range last.Counters {
			u.Counters[name] += value - first.Counters[name]
		}
		for _, s := range samples[1:] {
			for work, took := range s.Held {
				u.held[work] += took
			}
		}
	}
	for _, s := range r.spans {
		if s.node.role == string(role) && s.Simulated > 0 && s.Began < until && s.Ended > from {
			// A job waits first, and then works.
			work := s.Steps[trace.Work]
			u.held[s.What] += float64(max(min(s.Ended, until)-max(s.Ended-work, from), 0)) / 1000
		}
	}
	return u
}

func (r *Run) writeMachines(out io.Writer, phases []phase) {
	heading(out, "The mean machine, from each phase's first job until 90% of the shards had finished. Percentages are of its processors.",
		"Phase", "Machines", "Computing", "Kernel and network", "Disk wait", "Stolen", "Idle", "The node's cores; collecting", "MB/s out; in; to disk", "Cores at work on")
	for _, p := range phases {
		for _, role := range roles {
			u := r.use(role, p.began, p.reached(90))
			if u.machines == 0 {
				continue
			}
			c := u.Counters
			pct := func(of trace.Counter) string {
				return fmt.Sprintf("%.0f%%", 100*c[of]/max(c[trace.User]+c[trace.Kernel]+c[trace.DiskWait]+c[trace.Stolen]+c[trace.Idle], 0.01))
			}
			rate := u.seconds * megabyte
			row(out, p.name, fmt.Sprintf("%.0f %ss", u.machines, role), pct(trace.User), pct(trace.Kernel), pct(trace.DiskWait), pct(trace.Stolen), pct(trace.Idle),
				fmt.Sprintf("%.1f; %.1f", c[trace.Process]/u.seconds, c[trace.Collector]/u.seconds),
				fmt.Sprintf("%.0f; %.0f; %.0f", c[trace.Sent]/rate, c[trace.Received]/rate, c[trace.Written]/rate), u.work())
		}
	}
}

func (u use) work() string {
	var parts []string
	for _, work := range slices.SortedFunc(maps.Keys(u.held), func(a, b string) int { return cmp.Compare(u.held[b], u.held[a]) }) {
		if cores := u.held[work] / u.seconds; cores >= leastNamed {
			parts = append(parts, fmt.Sprintf("%s %.1f", work, cores))
		}
	}
	return strings.Join(parts, ", ")
}

func (r *Run) writeSingles(out io.Writer) {
	heading(out, "Single requests and commits, as owners saw them, in milliseconds.", "What", "Count", "Typical", "Slowest 1%", "Slowest")
	took := map[string][]trace.Millis{}
	for _, s := range r.spans {
		if s.single() {
			took[s.What] = append(took[s.What], s.Ended-s.Began)
		}
	}
	for _, what := range slices.Sorted(maps.Keys(took)) {
		times := took[what]
		slices.Sort(times)
		row(out, what, len(times), percentile(times, 50), percentile(times, 99), percentile(times, 100))
	}
}

func (r *Run) writeMemory(out io.Writer) {
	heading(out, "The most memory, in GiB.", "Of any", "Live heap", "Resident", "Its whole machine")
	for _, role := range roles {
		var most trace.Sample
		for _, n := range r.nodes {
			for _, s := range n.samples {
				if n.role == string(role) {
					most.LiveHeap, most.Resident, most.Used = max(most.LiveHeap, s.LiveHeap), max(most.Resident, s.Resident), max(most.Used, s.Used)
				}
			}
		}
		if gib := func(bytes uint64) string { return fmt.Sprintf("%.1f", float64(bytes)/gibibyte) }; most.LiveHeap > 0 {
			row(out, role, gib(most.LiveHeap), gib(most.Resident), gib(most.Used))
		}
	}
}
