package allocate

// A home with a thermostat in each room is several units, but it is cold or warm as one, and the guards count homes.

// weighHomes works out the mass of each unit's home, and the site's mean. It also counts the site's units by kind.
func (x *Section) weighHomes(s *Site) {
	homes := x.homes[:s.Homes]
	clear(homes)
	s.felt, s.cars, s.supplying = 0, 0, 0
	for u := range s.units {
		switch {
		case u.Felt:
			homes[u.Home].mass += u.Mass
			s.felt++
		case u.Floors != nil:
			s.cars++
		case u.Supply != nil:
			s.supplying++
		}
	}
	for u := range s.units {
		if u.Felt {
			u.otherRooms = homes[u.Home].mass - u.Mass
		}
	}
	var heated float32
	s.meanMass = 0
	for _, h := range homes {
		if h.mass > 0 {
			heated++
			s.meanMass += (h.mass - s.meanMass) / heated
		}
	}
}

// homeMass returns the mass of a felt unit's whole home.
func (u *Unit) homeMass() float32 { return u.Mass + u.otherRooms }

// partOfHome returns how much of a home a felt unit counts for.
func (u *Unit) partOfHome() float32 {
	if u.otherRooms == 0 {
		return 1
	}
	return u.Mass / u.homeMass()
}
