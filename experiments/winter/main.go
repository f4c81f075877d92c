// Command winter founds a cluster of one server on a past that really ran, so that its screens can be timed.
//
//	go run -C experiments ./winter -scale 0.2 winter/wide.yaml DIR
//	rebound server --dir DIR/server1
//
// The past runs in virtual time to the scenario's end, where the server's clock then stands. No device connects.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

func main() {
	scale := flag.Float64("scale", 1, "as for 'rebound sim run'")
	address := flag.String("address", "127.0.0.1:7400", "the server's")
	if flag.Parse(); flag.NArg() != 2 {
		log.Fatal("name a scenario and a new directory")
	}
	if err := found(flag.Arg(0), *scale, flag.Arg(1), *address); err != nil {
		log.Fatal(err)
	}
}

func found(path string, scale float64, dir, address string) error {
	s, err := scenario.Load(path, scenario.Options{Scale: scale})
	if err != nil {
		return err
	}
	addresses, err := setup.AddressesFrom(address)
	if err != nil {
		return err
	}
	w, server := world.New(s), setup.Founder{Name: "server1", Addresses: addresses}
	profile, err := setup.Found(dir, setup.Cluster{Shards: setup.DefaultShards, TimeZone: w.Run.TimeZone, Clock: clock.Clock{Start: w.End, Speed: 1}}, []setup.Founder{server})
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, "groups"))
	if err != nil {
		return err
	}
	hash, groups, said := identity.HashToken(profile.Token), bufio.NewWriter(file), w.Start
	_, err = virtual.Past{Until: w.End, AdminHash: hash[:], Progress: func(now protocol.Instant) {
		if now.Sub(said) >= w.End.Sub(w.Start)/20 {
			said = now
			log.Print(now.Time().In(w.Location))
		}
	}}.Run(context.Background(), w, groups)
	return errors.Join(err, groups.Flush(), file.Close(), setup.Preload(filepath.Join(dir, server.Name), file.Name()), os.Remove(file.Name()))
}
