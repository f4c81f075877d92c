package nights

import "testing"

// This says in a moment what CI's comparison would say only after playing every night.
func TestTheRecordOfCIIsOfTheNightsThatAreDrawnNow(t *testing.T) {
	record, err := ReadRecord("../../../../scenarios/nights.json")
	if err != nil {
		t.Fatal(err)
	}
	now := Record{Set: record.Set}
	for _, night := range record.Nights {
		night.Digest = digest(record.Set.Draw(night.Seed).Scenario)
		now.Nights = append(now.Nights, night)
	}
	if err := Compare(record, &now).Err(); err != nil || len(record.Nights) != record.Set.Count {
		t.Errorf("it has %d nights of %d: %v", len(record.Nights), record.Set.Count, err)
	}
}
