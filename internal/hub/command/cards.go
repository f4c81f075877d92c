package command

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
)

func newCards() *cobra.Command {
	return &cobra.Command{
		Use: "cards ID CARD,CARD", Short: "Say which cards may start a charge", Args: cobra.MinimumNArgs(2),
		Long: "Say which cards may start a charge, in place of any earlier ones. Status shows the last that was refused.\nWith 'any' for the cards, every card is accepted.",
		RunE: func(command *cobra.Command, args []string) error {
			dir := dirOf(command)
			config, done, err := dir.Edit()
			defer done()
			if err != nil {
				return err
			}
			p, err := pairedCharger(&config, args[0])
			if err != nil {
				return err
			}
			if err := setCards(&p.Access, strings.Join(args[1:], ",")); err != nil {
				return err
			}
			if err := dir.Save(&config); err != nil {
				return err
			}
			command.Println(describeCards(p))
			return nil
		},
	}
}

func pairedCharger(config *hub.Config, id string) (*hub.Pairing, error) {
	i := slices.IndexFunc(config.Devices, func(p hub.Pairing) bool { return p.ID == id && p.Kind == driver.Charger })
	if i < 0 {
		return nil, fmt.Errorf("no charger is paired as %q", id)
	}
	return &config.Devices[i], nil
}

// setCards takes a list with commas between, or "any".
func setCards(access *driver.Access, list string) error {
	const longest = 64 // OCPP allows 20 characters, and some chargers send more
	var cards []string
	for card := range strings.SplitSeq(list, ",") {
		if card = strings.TrimSpace(card); card != "" {
			cards = append(cards, card)
		}
	}
	unfit := func(card string) bool { return len(card) > longest || strings.EqualFold(card, "any") }
	switch {
	case len(cards) == 1 && strings.EqualFold(cards[0], "any"):
		access.Locked, access.Cards = false, ""
	case len(cards) == 0 || slices.ContainsFunc(cards, unfit):
		return fmt.Errorf("give cards of up to %d characters with commas between, or the one word any", longest)
	default:
		access.Locked, access.Cards = true, strings.Join(cards, ",")
	}
	return nil
}

func describeCards(p *hub.Pairing) string {
	switch {
	case !p.Locked:
		return fmt.Sprintf("Any card starts a charge at %s.", p.ID)
	case p.Cards == "":
		return fmt.Sprintf("The first card that is shown to %s will be the only one that starts a charge. Until then, any car that is plugged in charges. The command cards changes that.", p.ID)
	}
	return fmt.Sprintf("Only these cards start a charge at %s: %s.", p.ID, p.Cards)
}

// chargerAccess reads the flags of pair.
func chargerAccess(command *cobra.Command) (access driver.Access, err error) {
	flags := command.Flags()
	plain, _ := flags.GetBool("allow-ws")
	access = driver.Access{Locked: true, SecureOnly: !plain}
	if flags.Changed("cards") {
		if err = setCards(&access, command.Flag("cards").Value.String()); err != nil {
			err = fmt.Errorf("--cards: %w", err)
		}
	}
	return access, err
}
