package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// practicePast is how much of living-fleet.yaml is over when the servers start.
	practicePast = (76*60 + 40) * protocol.OneMinute
	// closingPatience bounds the wait for the servers to close the past's events.
	closingPatience = time.Minute
)

// practice is the fleet of 'demo --stay'.
type practice struct {
	world *world.World
	dir   string
	// receiver stands for the utility's messaging system.
	receiver net.Listener
}

func runLivingFleet(ctx context.Context, stdout io.Writer, out string, speed float64) error {
	w, err := builtInWorld("living-fleet.yaml")
	if err != nil {
		return err
	}
	w.Run.Speedup = speed
	p := &practice{world: w, dir: filepath.Join(out, "cluster")}
	if p.receiver, err = new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	messaging := &http.Server{Handler: http.HandlerFunc(p.keepNotice), ReadHeaderTimeout: time.Minute}
	defer messaging.Close()
	go func() { _ = messaging.Serve(p.receiver) }() // a failure shows as the alarm notices_failing

	fmt.Fprintf(stdout, "First, %d homes live through three cold days in virtual time, with four events and an outage.\n", w.Homes)
	_, _, err = live.RunLocal(ctx, w, live.Local{Out: out, Progress: stdout, From: w.Start.Add(practicePast), Started: func(cluster *local.Cluster) {
		fmt.Fprintf(stdout, "\nThe clock runs %g times as fast as life. Press Ctrl-C to stop.\n", speed)
		if link, err := p.furnish(ctx, cluster); err != nil {
			fmt.Fprintln(stdout, "It could not be given its programme:", err)
		} else {
			fmt.Fprintf(stdout, "Console: %s (its certificate is the cluster's own)\n", link)
		}
		fmt.Fprintf(stdout, "A link works once, within five minutes. For another: %s console --profile %s\n", os.Args[0], cluster.ProfilePath())
		fmt.Fprintf(stdout, "CLI:     %s status --profile %s\n", os.Args[0], cluster.ProfilePath())
		fmt.Fprint(stdout, "Beside that profile are call-centre.json and billing.json, backup.key, and notices.jsonl, which has what residents would be told.\n\n")
	}})
	if ctx.Err() != nil || errors.Is(err, live.ErrNotJudged) {
		return nil
	}
	return err
}

func (p *practice) keepNotice(w http.ResponseWriter, r *http.Request) {
	body, unread := io.ReadAll(http.MaxBytesReader(w, r.Body, 1<<20))
	file, err := os.OpenFile(filepath.Join(p.dir, "notices.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err = errors.Join(unread, err); err == nil {
		_, err = file.Write(append(body, '\n'))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// furnish does what a programme's manager and an administrator would have done by now, and returns a link to the console.
func (p *practice) furnish(ctx context.Context, cluster *local.Cluster) (string, error) {
	admin, err := cluster.Client(cluster.Servers()...)
	if err != nil {
		return "", err
	}
	defer admin.Close()
	for _, step := range []func(context.Context, *client.Client) error{p.openAccounts, p.payFirstDay, p.tellResidents, p.scheduleBackups} {
		if err := step(ctx, admin); err != nil {
			return "", err
		}
	}
	for _, person := range []schema.Operator{{Name: "call-centre", Role: schema.RoleAgent}, {Name: "billing", Role: schema.RoleBilling}} {
		granted, err := admin.PutOperator(ctx, person)
		if profile := cluster.Profile; err == nil {
			profile.Token = granted.Token
			err = profile.Save(filepath.Join(p.dir, person.Name+".json"))
		}
		if err != nil {
			return "", err
		}
	}
	return admin.ConsoleLink(ctx)
}

func (p *practice) openAccounts(ctx context.Context, admin *client.Client) error {
	accounts, number := []byte("home_id,account_number\n"), 100_000
	err := admin.Homes(ctx, func(home schema.HomeRow) error {
		accounts, number = fmt.Appendf(accounts, "%s,%d\n", home.ID, number), number+1
		return nil
	})
	if err == nil {
		_, err = admin.ImportFleet(ctx, map[string][]byte{schema.TableHomes: accounts}, schema.ImportOptions{Confirm: true})
	}
	return err
}

// payFirstDay leaves the later days for the user to issue.
func (p *practice) payFirstDay(ctx context.Context, admin *client.Client) error {
	year, month, day := p.world.Start.Time().In(p.world.Location).Date()
	first := time.Date(year, month, 1, 0, 0, 0, 0, p.world.Location)
	winter := schema.Programme{
		Name: "winter", From: first, Until: first.AddDate(0, 3, 0), Currency: "USD", RatePerKWh: "0.55",
		MaxEvents: 40, MaxHours: 120, MaxEventsPerDay: 4, MaxHoursPerDay: 12,
	}
	if err := admin.SetProgramme(ctx, winter); err != nil {
		return err
	}
	for giveUp := time.Now().Add(closingPatience); ; {
		_, err := admin.IssueStatement(ctx, schema.Issue{Programme: winter.Name, Until: first.AddDate(0, 0, day)}, false)
		if err == nil || time.Now().After(giveUp) || !clock.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func (p *practice) tellResidents(ctx context.Context, admin *client.Client) error {
	secret, err := webhookSecret(filepath.Join(p.dir, "notices.secret"))
	if err != nil {
		return err
	}
	return admin.SetNoticeWebhook(ctx, schema.NoticeWebhook{URL: "http://" + p.receiver.Addr().String(), Secret: secret})
}

func (p *practice) scheduleBackups(ctx context.Context, admin *client.Client) error {
	recipient, err := makeBackupKey(filepath.Join(p.dir, "backup.key"))
	if err != nil {
		return err
	}
	return admin.SetBackupPolicy(ctx, schema.BackupPolicy{Recipients: []string{recipient}, EveryHours: 6, Keep: 2})
}
