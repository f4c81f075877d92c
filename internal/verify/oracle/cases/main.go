// Cases keeps the stored cases of package oracle, and shows what they catch. From the repository's root:
//
//	go run ./internal/verify/oracle/cases [-all] [-v] plant
//	go run ./internal/verify/oracle/cases [-from COMMIT] gather FILE [PACKAGE...]
//	go run ./internal/verify/oracle/cases [-for 2m] grow [FILE]
//	go run ./internal/verify/oracle/cases [-for 2m] cover [PACKAGE...]
//
// Plant forces each condition that has changed since the release, each way in turn. It leaves
// out each changed statement, and raises and lowers each constant where a changed line uses it.
// Gather samples what a commit's tests and simulations apply. Grow tries those and random variations,
// and stores the ones that catch a planted change, with the release's verdict. Cover gathers from HEAD and then grows.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"northmere.example/rebound/internal/verify/oracle"
	"northmere.example/rebound/internal/verify/oracle/replay"
)

const home = "internal/verify/oracle"

var (
	everywhere = flag.Bool("all", false, "plant changes in unchanged lines too")
	verbose    = flag.Bool("v", false, "list every planted change")
	growFor    = flag.Duration("for", 2*time.Minute, "how long to try variations")
	from       = flag.String("from", oracle.Commit, "the commit to gather from")
	probed     = flag.Bool("probed", false, "this build has the probes; the program sets this itself")
)

func main() {
	flag.Parse()
	if err := carryOut(flag.Arg(0), flag.Arg(1)); err != nil {
		fmt.Fprintln(os.Stderr, "cases:", err)
		os.Exit(1)
	}
}

func carryOut(verb, file string) error {
	sites, sources, err := findSites()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "cases")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	switch {
	case verb == "gather" && file != "":
		return gather(scratch, file, *from, flag.Args()[2:])
	case verb == "cover":
		file = filepath.Join(scratch, "gathered")
		if err := gather(scratch, file, "HEAD", flag.Args()[1:]); err != nil {
			return err
		}
		return runProbed(scratch, sources, "-for", growFor.String(), "grow", file)
	case verb != "plant" && verb != "grow":
		return errors.New("say plant, cover, gather FILE, or grow")
	case !*probed:
		return runProbed(scratch, sources, os.Args[1:]...)
	}
	if err := markChanged(sites); err != nil {
		return err
	}
	stored, err := oracle.Load(filepath.Join(home, oracle.StoredCases))
	switch {
	case verb == "grow" && (err == nil || errors.Is(err, fs.ErrNotExist)):
		return grow(sites, stored, file)
	case err != nil:
		return err
	}
	return plant(sites, stored, *everywhere, *verbose)
}

// runProbed runs this program again, in a build that has the probes.
func runProbed(scratch string, sources []*source, arguments ...string) error {
	overlay, err := writeOverlay(scratch, sources)
	if err != nil {
		return err
	}
	return run("go", append([]string{"run", "-overlay", overlay, "./" + home + "/cases", "-probed"}, arguments...)...)
}

func grow(sites []site, stored []*replay.Case, file string) (err error) {
	var gathered []*replay.Case
	if file != "" {
		if gathered, err = oracle.Load(file); err != nil {
			return err
		}
	}
	release, err := oracle.StartRelease()
	if err != nil {
		return err
	}
	defer release.Close()
	cases, err := newSearch(sites).grow(release, stored, gathered, *growFor)
	if err != nil {
		return err
	}
	fmt.Println("Storing", len(cases), "of them.")
	return oracle.Save(filepath.Join(home, oracle.StoredCases), cases)
}

func run(program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
