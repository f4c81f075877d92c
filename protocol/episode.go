package protocol

import "errors"

// Episodes says that a device keeps the episodes of a plan apart.
const Episodes Abilities = 4

// MaxEarlier bounds a plan's earlier episodes.
const MaxEarlier = MaxEvents - 1

// Episode is one cut of a plan, with the time before and after it that belongs to it.
// It has its own restart slot and its own notes, and an override ends with it.
type Episode struct {
	CutEnd  Minute `json:"cut_end"`
	Restart Minute `json:"restart"`
	// End is when the next episode begins. The caps say whether the home is free by then.
	End Minute `json:"end"`
}

// EpisodeAt returns the episode that a minute is in, and when that began. The first began at zero, and the last goes on past the plan's end.
func (p *Plan) EpisodeAt(m Minute) (e Episode, began Minute) {
	for _, earlier := range p.Earlier {
		if m < earlier.End {
			earlier.End = min(earlier.End, p.End())
			return earlier, began
		}
		began = earlier.End
	}
	return Episode{CutEnd: p.CutEnd, Restart: p.Restart, End: p.End()}, began
}

// LeastOverride is the shortest time that an episode's end may leave to an override. One made later belongs to the next episode.
const LeastOverride Minute = 15

// OverrideEnd returns when an override ends that is made in a minute.
func (p *Plan) OverrideEnd(m Minute) Minute {
	e, _ := p.EpisodeAt(m + LeastOverride)
	return e.End
}

func validateEpisodes(earlier []Episode) error {
	if len(earlier) > MaxEarlier {
		return errors.New("plan has more than 8 episodes")
	}
	var began Minute
	for _, e := range earlier {
		if e.CutEnd <= began || e.End < e.CutEnd || e.Restart <= 0 || e.Restart > e.End {
			return errors.New("plan has an episode that is out of order, or that ends before its cut or its restart slot")
		}
		began = e.End
	}
	return nil
}

func appendEpisodes(b []byte, earlier []Episode) []byte {
	for _, e := range earlier {
		var room [32]byte
		b = appendBytes(b, 16, appendUint(appendUint(appendUint(room[:0], 1, e.CutEnd), 2, e.Restart), 3, e.End))
	}
	return b
}

func decodeEpisode(b []byte) (e Episode, _ error) {
	f := fieldsOf(b)
	for f.next() {
		switch f.number {
		case 1:
			e.CutEnd = Minute(f.value)
		case 2:
			e.Restart = Minute(f.value)
		case 3:
			e.End = Minute(f.value)
		}
	}
	return e, f.err
}
