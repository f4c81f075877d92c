package live

import (
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
)

// circle is as little of a street as can be judged alone. With a device, it has the transformer that truly serves it,
// and each one whose record names it. Most have one transformer.
type circle struct {
	records []*transformerRecord
	ports   []world.Port
	logged  []int // places in the street's log
}

// circles divides a street, its log and its records. Each list keeps its order.
func (s *street) circles(records []*transformerRecord) (circles []*circle) {
	joinedTo := map[string]string{} // from transformer to transformer
	rootOf := func(transformer string) string {
		for joinedTo[transformer] != "" {
			transformer = joinedTo[transformer]
		}
		return transformer
	}
	firstAt := make(map[string]string, len(s.lines)) // from device to transformer
	for port := range s.lines {
		d := s.homes.Device(world.Port(port))
		firstAt[d.ID()] = world.TransformerID(s.part.world.TransformerOf(d.Home()))
	}
	for _, r := range records {
		for device := range r.devices {
			if first, known := firstAt[device]; !known {
				firstAt[device] = r.transformer
			} else if a, b := rootOf(first), rootOf(r.transformer); a != b {
				joinedTo[max(a, b)] = min(a, b)
			}
		}
	}
	byRoot := map[string]*circle{}
	circleOf := func(transformer string) *circle {
		root := rootOf(transformer)
		if byRoot[root] == nil {
			byRoot[root] = new(circle)
			circles = append(circles, byRoot[root])
		}
		return byRoot[root]
	}
	for _, r := range records {
		c := circleOf(r.transformer)
		c.records = append(c.records, r)
	}
	for port := range world.Port(len(s.lines)) {
		c := circleOf(firstAt[s.homes.Device(port).ID()])
		c.ports = append(c.ports, port)
	}
	for i := range s.log {
		transformer := firstAt[s.log[i].Device]
		if s.log[i].Kind == judge.Load {
			transformer = s.log[i].Truth.Transformer
		}
		c := circleOf(transformer)
		c.logged = append(c.logged, i)
	}
	return circles
}
