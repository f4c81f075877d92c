package estimate

// Prices turn an estimate into a year's money. One that is zero is left out.
type Prices struct {
	Currency string
	// Events is how many cuts a year has.
	Events int
	// Capacity is a year's worth of a firm kW that lowers the peak, which a kW of new peak costs too, and Energy that of a kWh moved out of a cut.
	Capacity, Energy float64
	// PerHome is an enrolled home's cost for a year, and PerKWh what residents are paid for their cuts.
	PerHome, PerKWh float64
	// Transformer is the cost for a year of a larger unit, where a programme overloads one.
	Transformer float64
}

// Money is a year's gains and costs with each programme. Costs are negative.
type Money struct {
	Lines []Line
	Net   Line
	// Low and High are rebound's net at each end of its range of firm kW.
	Low, High float64
}

// Line is one gain or cost.
type Line struct {
	Name, Basis string
	Plain, Ours float64
}

func (p Prices) value(e *Estimate) *Money {
	m := &Money{Net: Line{Name: "Net"}}
	add := func(name string, price, sign float64, basis string, amount func(Figures) float64) {
		if price > 0 {
			line := Line{name, english.Sprintf("%v %s %s", price, p.Currency, basis), sign * price * amount(e.Fleet.Plain), sign * price * amount(e.Fleet.Ours)}
			m.Lines, m.Net.Plain, m.Net.Ours = append(m.Lines, line), m.Net.Plain+line.Plain, m.Net.Ours+line.Ours
		}
	}
	kWh := func(f Figures) float64 { return max(f.Mean, 0) * e.Length.Hours() * float64(p.Events) }
	perKWh := english.Sprintf("a kWh, in %d events", p.Events)
	add("Capacity", p.Capacity, 1, "a firm kW", func(f Figures) float64 { return f.Firm })
	lowering := func(f Figures, firm float64) float64 { return min(firm, max(e.Fleet.peakFall(f), 0)) }
	add("Capacity that leaves the peak as high", p.Capacity, -1, "a firm kW by which the peak does not fall", func(f Figures) float64 { return f.Firm - lowering(f, f.Firm) })
	add("A new peak after the cut", p.Capacity, -1, "a kW above the peak with no event", func(f Figures) float64 { return max(-e.Fleet.peakFall(f), 0) })
	add("Energy moved out of peaks", p.Energy, 1, perKWh, kWh)
	add("Residents' pay", p.PerKWh, -1, perKWh, kWh)
	add("Enrolment", p.PerHome, -1, "an enrolled home", func(Figures) float64 { return float64(e.Fleet.Enrolled) })
	add("Larger transformers", p.Transformer, -1, "for each that the programme overloads", func(f Figures) float64 { return f.Added })
	if len(m.Lines) == 0 {
		return nil
	}
	ours := e.Fleet.Ours
	netAt := func(firm float64) float64 {
		return m.Net.Ours + p.Capacity*(lowering(ours, firm)-lowering(ours, ours.Firm))
	}
	m.Low, m.High = netAt(e.Fleet.Low), netAt(e.Fleet.High)
	return m
}
