package virtual

import (
	"os"
	"slices"
	"strings"
	"testing"
)

const kindsTest = "TestGuardsHoldInEveryKindOfScenario/"

// A record excuses a failed guard, so recording a new failure must not go unseen.
func TestRecordedFailuresAreTheDocumentedOnes(t *testing.T) {
	_, table, _ := strings.Cut(string(must[[]byte](t)(os.ReadFile(scenarioFolder+"../docs/performance.md"))), "| Guard | Known to fail in | Why |\n|---|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	documented := map[string][]string{}
	for row := range strings.Lines(strings.NewReplacer("`", "", ",", "").Replace(table)) {
		cells := strings.Split(row, "|")
		guard := strings.TrimSpace(cells[1])
		documented[guard] = append(documented[guard], strings.Fields(cells[2])...)
	}
	book := readRecord(t)
	for _, name := range everyKind(t) {
		for guard, luck := range guardLuck {
			switch used, listed := book[kindsTest+name][guard], slices.Contains(documented[guard], name); {
			case used > 1 && !listed:
				t.Errorf("%s is recorded as failing %s, at %g of its allowance: mend it, or list it in docs/performance.md", name, guard, used)
			case used <= max(0, 1-luckAllowed*luck) && listed:
				t.Errorf("%s now passes %s, beyond luck: take it out of docs/performance.md", name, guard)
			}
		}
	}
}
