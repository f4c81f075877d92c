package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

// fineScopeFlag is scopeFlag for a scope that can name transformers.
func fineScopeFlag(command *cobra.Command, scope *schema.Scope) {
	scopeFlag(command, scope)
	command.Flags().Lookup("scope").Usage = "region, substation, feeder and transformer `names` (default the whole fleet)"
}

// protectFlags is an order as typed.
type protectFlags struct {
	schema.OverloadRequest
	length string
}

func (f *protectFlags) addTo(command *cobra.Command) {
	fineScopeFlag(command, &f.Scope)
	command.Flags().String("start", "", "`time`: "+timeForms+" (default now)")
	command.Flags().StringVar(&f.length, "for", "", "`length`, such as 6h (default until it is ended)")
	command.Flags().Float64Var(&f.LimitKW, "limit-kw", 0, "also hold the whole load of the feeders in scope under this")
}

func (f *protectFlags) resolve(s *session) (err error) {
	if s.command.Flags().Changed("limit-kw") && !(f.LimitKW > 0 && f.LimitKW <= schema.MaxFeederKW) {
		return fmt.Errorf("--limit-kw must be above 0, and at most %d", schema.MaxFeederKW)
	}
	if f.Start, err = s.moment("start"); err != nil || f.length == "" {
		return err
	}
	f.DurationMin, err = parseMinutes(f.length)
	return err
}

func newProtectCommand() *cobra.Command {
	var typed protectFlags
	var name string
	command := changing(&cobra.Command{
		Use: "protect", Short: "Keep transformers under their limits, with no event",
		Long:    "Keep transformers under their limits, with no event. Homes take turns only where and when a limit is at risk.",
		Example: "  rebound protect\n  rebound protect --scope valley,T-1041 --start 16:00 --for 6h\n  rebound protect --scope elm --limit-kw 9500",
	}, withClock(func(s *session, _ []string) error {
		if err := typed.resolve(s); err != nil {
			return err
		}
		if err := s.confirm(func(w io.Writer) error { return s.writeProtectConsequences(w, typed.OverloadRequest) }); err != nil {
			return err
		}
		order, err := s.change().Protect(s.ctx, schema.Protect{Name: name, Scope: typed.Scope, Start: typed.Start, DurationMin: typed.DurationMin, LimitKW: typed.LimitKW})
		return s.show(order, err, func(p page) {
			s.writeProtections(p, order)
			p.line("To end it, run 'rebound protect end %d'.", order.ID)
		})
	}))
	typed.addTo(command)
	command.Flags().StringVar(&name, "name", "", "a name to know it by")
	command.AddCommand(
		newPickupCommand(), newProtectionResultCommand(), newChangeLimitCommand(),
		newOverloadsCommand("preview", "Show what an order would do in the next 24 hours"),
		timed(&cobra.Command{Use: "list", Short: "List orders, newest first"}, func(s *session, _ []string) error {
			orders, err := s.Protections(s.ctx)
			return s.show(orders, err, func(p page) { s.writeProtections(p, orders...) })
		}),
		confirming(changing(&cobra.Command{Use: "end ORDER", Short: "End an order, and let its homes go one at a time"}, withClock(endProtection))),
	)
	return confirming(command)
}

func (s *session) writeProtectConsequences(w io.Writer, request schema.OverloadRequest) error {
	request.Limit = 1
	overloads, err := s.Overloads(s.ctx, request)
	if err != nil {
		return err
	}
	lasts := "It stands until it is ended."
	if request.DurationMin > 0 {
		lasts = fmt.Sprintf("It lasts %s.", schema.Count(request.DurationMin, "minute"))
	}
	return saying(nil, "%s\n%s", strings.Join(s.describeOverloads(overloads), "\n"), lasts)(w)
}

func orderNumber(text string) (int, error) {
	id, err := strconv.Atoi(text)
	if err != nil || id < 1 {
		return 0, fmt.Errorf("%q is not the number of an order; 'rebound protect list' lists them", text)
	}
	return id, nil
}

func newChangeLimitCommand() *cobra.Command {
	var limitKW float64
	command := changing(&cobra.Command{Use: "change ORDER", Short: "Give an order another limit. A new order takes its place, with no gap"}, withClock(func(s *session, args []string) error {
		id, err := orderNumber(args[0])
		if err != nil {
			return err
		}
		if !(limitKW >= 0 && limitKW <= schema.MaxFeederKW) {
			return fmt.Errorf("--limit-kw must be from 0 to %d", schema.MaxFeederKW)
		}
		return s.changeLimit(id, limitKW)
	}))
	command.Flags().Float64Var(&limitKW, "limit-kw", 0, "the limit on its feeders' whole load for the rest of its time, or 0 for none")
	_ = command.MarkFlagRequired("limit-kw") // it was just declared
	return confirming(command)
}

func (s *session) changeLimit(id int, limitKW float64) error {
	old, err := s.Protection(s.ctx, id)
	if err != nil {
		return err
	}
	order := schema.Protect{Name: old.Name, Scope: old.Scope, LimitKW: limitKW, Replaces: id}
	// A start that has passed means now. The order's own is kept where it can be, so that a repeat of this request is the same request.
	order.Start = old.Start
	if s.now.Sub(old.Start) > 23*time.Hour {
		order.Start = s.now.Truncate(12 * time.Hour)
	}
	if !old.End.IsZero() {
		order.DurationMin = max(int(old.End.Sub(order.Start).Minutes()), 1)
	}
	if err := s.confirm(func(w io.Writer) error {
		fmt.Fprintf(w, "Order %d holds %s%s. A new order will take its place.\n", id, scopeInWords(old.Scope), s.limitOf(old))
		return s.writeProtectConsequences(w, schema.OverloadRequest{Scope: order.Scope, Start: order.Start, DurationMin: order.DurationMin, LimitKW: limitKW, Replaces: id})
	}); err != nil {
		return err
	}
	given, err := s.change().Protect(s.ctx, order)
	return s.show(given, err, func(p page) { s.writeProtections(p, given) })
}

func endProtection(s *session, args []string) error {
	id, err := orderNumber(args[0])
	if err != nil {
		return err
	}
	err = s.confirm(func(w io.Writer) error {
		order, err := s.Protection(s.ctx, id)
		if err != nil {
			return err
		}
		if order.State == schema.ProtectionScheduled {
			return saying(nil, "Order %d would protect %s from %s. It will never begin.", id, scopeInWords(order.Scope), s.local(order.Start))(w)
		}
		return saying(nil, "Order %d protects %s. Its homes will be let go one at a time, over two hours, unless another order covers them.", id, scopeInWords(order.Scope))(w)
	})
	if err != nil {
		return err
	}
	order, err := s.change().EndProtection(s.ctx, id)
	return s.show(order, err, func(p page) { s.writeProtections(p, order) })
}

func scopeInWords(scope schema.Scope) string {
	const shown = 4
	if len(scope) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(scope[:shown], ", "), len(scope)-shown)
	}
	return cmp.Or(strings.Join(scope, ", "), "the whole fleet")
}

func (s *session) writeProtections(p page, orders ...schema.Protection) {
	if len(orders) == 0 {
		p.line("There is no protection order. 'rebound protect preview' shows what one would do.")
		return
	}
	p.heading("ORDER", "NAME", "STATE", "SCOPE", "FROM", "UNTIL", "GIVEN BY", "ENDED BY")
	for _, o := range orders {
		state, until := strings.ReplaceAll(string(o.State), "_", " "), "no end"
		switch {
		case o.NeverBegan:
			state, until = "never began", "-"
		case !o.End.IsZero():
			until = s.local(o.End)
		}
		p.row(o.ID, cmp.Or(o.Name, "-"), state, scopeInWords(o.Scope)+s.limitOf(o), s.local(o.Start), until, o.Operator, cmp.Or(o.EndedBy, "-"))
	}
}

// limitOf gives an order's limit as it stands, and its next step.
func (s *session) limitOf(o schema.Protection) string {
	under := func(kW float64) string {
		if kW == 0 {
			return "with no limit"
		}
		return fmt.Sprintf("under %g kW", kW)
	}
	switch {
	case o.LimitKW == 0:
		return ""
	case o.NextStep != nil:
		return fmt.Sprintf(", %s, then %s from %s", under(o.PresentLimitKW), under(o.NextStep.LimitKW), s.local(o.NextStep.From))
	case len(o.Steps) > 0:
		return fmt.Sprintf(", %s since %s", under(o.PresentLimitKW), s.local(o.Steps[len(o.Steps)-1].From))
	}
	return ", " + under(o.PresentLimitKW)
}

func newOverloadsCommand(use, short string) *cobra.Command {
	var typed protectFlags
	command := timed(&cobra.Command{Use: use, Short: short}, func(s *session, _ []string) error {
		if err := typed.resolve(s); err != nil {
			return err
		}
		overloads, err := s.Overloads(s.ctx, typed.OverloadRequest)
		return s.show(overloads, err, func(p page) {
			most := cmp.Or(typed.Limit, usuallyListed)
			s.writeOverloads(p, overloads)
			p.stopsAt(len(overloads.List), most)
			s.writeLimits(p, overloads.Limits, most)
		})
	})
	typed.addTo(command)
	command.Flags().IntVar(&typed.Limit, "limit", 20, "how many transformers to list")
	return command
}

func (s *session) describeOverloads(o schema.Overloads) []string {
	lines := describeTransformerOverloads(o)
	if o.MissingShards > 0 {
		lines = append(lines, incomplete(o.MissingShards))
	}
	for _, other := range o.Stricter {
		lines = append(lines, fmt.Sprintf("Order %d already holds this load under %g kW, and the lowest limit applies. To raise it, run 'rebound protect change %[1]d'.", other.ID, other.PresentLimitKW))
	}
	lines = append(lines, s.describeAtStake(o.AtStake, "this limit")...)
	describe := func(what string, p schema.LoadProspect) {
		lines = append(lines, fmt.Sprintf("%s would reach %.0f kW, and pass its %.0f kW for %s. With the order it would reach %.0f kW, and pass it for %s.",
			what, p.PeakKW, p.LimitKW, schema.Count(p.OverMin, "minute"), p.ProtectedPeakKW, schema.Count(p.ProtectedOverMin, "minute")))
	}
	for _, l := range o.Limits {
		if l.Kind == schema.LimitProposed && len(o.Feeders) > 1 {
			describe("The whole scope", l.LoadProspect)
		}
	}
	const fewFeeders = 8
	if len(o.Feeders) > fewFeeders {
		return append(lines, fmt.Sprintf("'rebound protect preview --json' has the figures of each of its %d feeders.", len(o.Feeders)))
	}
	for _, f := range o.Feeders {
		describe("Feeder "+f.Feeder, f.LoadProspect)
	}
	return lines
}

func describeTransformerOverloads(o schema.Overloads) []string {
	if o.Likely+o.TakingTurns == 0 {
		return []string{fmt.Sprintf("Of %s, none is likely to pass its limit in the next 24 hours, and no home would be held.", schema.Count(o.Transformers, "transformer"))}
	}
	return []string{
		fmt.Sprintf("Of %s, %d would likely pass a limit in the next 24 hours. Protection would save %d of them.", schema.Count(o.Transformers, "transformer"), o.Likely, o.Saved),
		fmt.Sprintf("It would cut the time over the limit from %.0f minutes in all to %.0f, with %d of %s taking turns.", o.OverMin, o.ProtectedOverMin, o.HeldHomes, schema.Count(o.Homes, "home")),
	}
}

var remedies = map[schema.Remedy]string{
	schema.RemedySaved: "saves it", schema.RemedyEased: "eases it", schema.RemedyBeyond: "needs a larger unit", schema.RemedyUnknown: "not known: its devices are silent",
	schema.RemedyOutside: "over outside the order's time",
}

func (s *session) writeOverloads(p page, o schema.Overloads) {
	for _, line := range s.describeOverloads(o) {
		p.line("%s", line)
	}
	if len(o.List) > 0 {
		p.gap()
		p.heading("TRANSFORMER", "FEEDER", "LIMIT KW", "PEAK KW", "CHANCE", "MOST AT RISK", "MIN OVER", "IF PROTECTED", "PROTECTION")
	}
	for _, t := range o.List {
		when, remedy := "-", remedies[t.Remedy]
		if !t.From.IsZero() {
			when = s.format(t.From, "Mon 15:04") + " to " + s.format(t.Until, "Mon 15:04")
		}
		if t.Protected {
			remedy += ", and is on"
		}
		p.row(t.Transformer, t.Feeder, t.LimitKW, t.PeakKW, fmt.Sprintf("%.0f%%", 100*t.Chance), when, int(t.OverMin+0.5), int(t.ProtectedOverMin+0.5), remedy)
	}
}
