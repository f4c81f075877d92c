package fleetcsv

import (
	"encoding/binary"

	"northmere.example/rebound/protocol"
)

// packed holds samples as the differences between them, in about a third of the memory. An import may have tens of millions.
type packed struct {
	bytes []byte
	// valued counts those that are not blank.
	count, valued int
	last          sample
}

func pack(samples []sample) *packed {
	p := new(packed)
	for _, s := range samples {
		p.add(s)
	}
	return p
}

func (p *packed) add(s sample) {
	for _, step := range [...]int32{int32(s.at - p.last.at), s.power - p.last.power, s.temperature - p.last.temperature, s.line - p.last.line} {
		p.bytes = binary.AppendVarint(p.bytes, int64(step))
	}
	p.last, p.count = s, p.count+1
	if !s.blank() {
		p.valued++
	}
}

// unpack returns a copy of the samples. A nil packed has none.
func (p *packed) unpack() []sample {
	if p == nil {
		return nil
	}
	rest := p.bytes
	next := func() int32 {
		step, size := binary.Varint(rest)
		rest = rest[size:]
		return int32(step)
	}
	samples, s := make([]sample, p.count), sample{}
	for i := range samples {
		s = sample{s.at + protocol.Minute(next()), s.power + next(), s.temperature + next(), s.line + next()}
		samples[i] = s
	}
	return samples
}
