#!/usr/bin/env python3
"""Protocol Buffers lets a sender write a repeated number packed, unpacked or in several packed runs, and a reader must take all three. A device sends its plan
back after a restore with `caps` unpacked. It should be read as that plan, or be refused. It is read as a valid plan with no caps. Control: packed."""

from _go import *

run("""package main

import (
	"encoding/binary"
	"reflect"

	p "northmere.example/rebound/protocol"
)

func main() {
	held := plan(17, 200)
	bare := *held
	bare.Caps = nil
	coded, before := p.AppendPlan(nil, &bare), p.Minute(0)
	for _, step := range held.Caps {
		coded = binary.AppendUvarint(append(coded, 6<<3), uint64(step.From-before))
		coded = binary.AppendUvarint(append(coded, 6<<3), uint64(step.Watts+1))
		before = step.From
	}
	if control {
		coded = p.AppendPlan(nil, held)
	}
	message := binary.AppendUvarint(binary.AppendUvarint(p.AppendReport(nil, &p.Report{Sequence: 1, Held: 17}), 16<<3|2), uint64(len(coded)))
	var r p.Report
	if err := p.DecodeReport(append(message, coded...), &r); err != nil || r.Plan == nil {
		verdict(false, "the plan was refused")
	}
	verdict(!reflect.DeepEqual(r.Plan.Caps, held.Caps), "a plan of %d steps was read as one of %d", len(held.Caps), len(r.Plan.Caps))
}
""")
