package server_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// messaging is a utility's messaging system. It checks signatures by the specification, and keeps the last word on each home.
type messaging struct {
	sync.Mutex
	key  string
	down bool
	last map[string]string
}

func (m *messaging) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.Lock()
	defer m.Unlock()
	body, _ := io.ReadAll(r.Body) // a short one fails its signature
	mac := hmac.New(sha256.New, []byte(m.key))
	fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("webhook-id"), r.Header.Get("webhook-timestamp"), body)
	var notice schema.Notice
	if m.down || !slices.Contains(strings.Fields(r.Header.Get("webhook-signature")), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))) || json.Unmarshal(body, &notice) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, home := range notice.Data.Homes {
		m.last[home.Home] = fmt.Sprint(notice.Type, " ", notice.Data.End.Sub(notice.Data.Start))
	}
}

func (m *messaging) knows(want map[string]int) func() bool {
	return func() bool {
		m.Lock()
		defer m.Unlock()
		counts := map[string]int{}
		for _, word := range m.last {
			counts[word]++
		}
		return maps.Equal(counts, want)
	}
}

func secretOf(key string) string { return "whsec_" + base64.StdEncoding.EncodeToString([]byte(key)) }

func TestResidentsAreToldThroughAnOutageAndAFailover(t *testing.T) {
	short.Skip(t)
	u, m := simulated(t, 3), &messaging{key: strings.Repeat("a", 32), last: map[string]string{}}
	receiver := httptest.NewServer(m)
	defer receiver.Close()
	u.load()
	u.connect(u.Servers()...)
	u.expect(schema.Invalid, u.admin.SetNoticeWebhook(u.ctx, schema.NoticeWebhook{URL: receiver.URL, Secret: "whsec_c2hvcnQ="}))
	u.check(u.admin.SetNoticeWebhook(u.ctx, schema.NoticeWebhook{URL: receiver.URL, Secret: secretOf(m.key)}))
	u.check(u.admin.SetMedical(u.ctx, "f0-t0-h0", true))
	call := smallCall("first", "f0", "f1")
	call.Start = call.Start.Add(20 * time.Hour)
	event := u.call(u.admin, call)
	u.eventually("the homes in scope are told", m.knows(map[string]int{"event.booked 1h0m0s": 39}))

	m.Lock()
	m.down = true
	m.Unlock()
	u.check(u.admin.SetNoticeWebhook(u.ctx, schema.NoticeWebhook{URL: receiver.URL, Secret: secretOf(strings.Repeat("b", 32))})) // the old one still signs
	must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{ByMin: -10}))(t)
	u.eventually("the failure is an alarm", func() bool { return u.hasAlarm("notices_failing") })
	u.check(u.admin.SetMedical(u.ctx, "f0-t0-h0", false))
	must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{ByMin: -10}))(t)
	u.member(func(m schema.Member) bool { return m.Control }).Kill()
	m.Lock()
	m.down = false
	m.Unlock()
	u.eventually("they hear how things stand now", m.knows(map[string]int{"event.changed 40m0s": 39, "event.booked 40m0s": 1}))
	u.eventually("the alarm ends", func() bool { return !u.hasAlarm("notices_failing") })
}

func TestAScheduledBackupIsEncryptedAndBringsBackAStatement(t *testing.T) {
	short.Skip(t)
	u, key, stranger := simulated(t, 1), must(age.GenerateX25519Identity())(t), must(age.GenerateX25519Identity())(t)
	u.load()
	u.check(u.admin.SetProgramme(u.ctx, schema.Programme{Name: "autumn", From: evening.AddDate(0, -3, 0), Until: evening.AddDate(0, -2, 0), Currency: "JPY", RatePerKWh: "80"}))
	issue := schema.Issue{Programme: "autumn", Until: evening.AddDate(0, -2, 0)}
	issued := must(u.admin.IssueStatement(u.ctx, issue, false))(t)
	exported := func(u *utility) string {
		var text strings.Builder
		u.check(u.admin.ExportStatement(u.ctx, issued.ID, "csv", &text))
		return text.String()
	}
	lines, fetcher := exported(u), u.once(u.Servers()[0], must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "vault", Role: schema.RoleBackup}))(t).Token)
	u.expect(schema.Forbidden, fetcher.Backup(u.ctx, io.Discard))
	u.expect(schema.Invalid, u.admin.SetBackupPolicy(u.ctx, schema.BackupPolicy{EveryHours: 1}))
	if err := u.admin.SetBackupPolicy(u.ctx, schema.BackupPolicy{Recipients: []string{key.String()}}); err == nil || strings.Contains(err.Error(), key.String()) {
		t.Errorf("a secret key as a recipient: %v", err)
	}

	dir, policy := setup.BackupsDir(u.Servers()[0].Dir), schema.BackupPolicy{Recipients: []string{key.Recipient().String()}, EveryHours: 24, Keep: 2}
	u.check(os.WriteFile(dir, nil, 0o600))
	u.check(u.admin.SetBackupPolicy(u.ctx, policy))
	u.eventually("a directory that cannot be written is an alarm", func() bool { return u.hasAlarm("backup_failing") })
	u.check(os.Remove(dir))
	u.check(os.Mkdir(dir, 0o700))
	for _, name := range []string{"notes.txt", "rebound-20200101T000000Z.backup.age", "rebound-20200102T000000Z.backup.age", "rebound-20200103T000000Z.backup.age.unverified"} {
		u.check(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	u.check(u.admin.SetBackupPolicy(u.ctx, policy))
	u.eventually("one is taken", func() bool { policy = must(u.admin.BackupPolicy(u.ctx))(t); return policy.Last != nil })
	path := policy.Last.Path
	if kept := must(filepath.Glob(dir + "/*"))(t); !slices.Equal(kept, []string{dir + "/notes.txt", dir + "/rebound-20200102T000000Z.backup.age", path}) || u.hasAlarm("backup_failing") {
		t.Errorf("the directory has %q, and the policy is %+v", kept, policy)
	}

	var fetched bytes.Buffer
	u.check(fetcher.Backup(u.ctx, &fetched))
	short := filepath.Join(t.TempDir(), "short")
	u.check(os.WriteFile(short, fetched.Bytes()[:fetched.Len()-1], 0o600))
	for what, verify := range map[string]func() (backup.Contents, error){
		"with no key":      func() (backup.Contents, error) { return backup.Verify(path) },
		"with another key": func() (backup.Contents, error) { return backup.Verify(path, stranger) },
		"cut short":        func() (backup.Contents, error) { return backup.Verify(short, key) },
	} {
		if _, err := verify(); err == nil || bytes.Contains(fetched.Bytes(), []byte("secrets")) {
			t.Errorf("a backup was read %s", what)
		}
	}
	addresses, restored := u.Servers()[0].Addresses, filepath.Join(t.TempDir(), "restored")
	u.Close()
	contents := must(backup.Verify(path, key))(t)
	u.check(contents.Restore(restored, path, []setup.Founder{{Name: "spare", Addresses: addresses}}, key))
	u = start(t, local.Options{Dir: restored})
	if again := exported(u); again != lines || strings.Count(lines, ",0,JPY,0,0.000\n") != 60 {
		t.Errorf("the statement was\n%s\nand is now\n%s", lines, again)
	}
	_, err := u.admin.IssueStatement(u.ctx, issue, false)
	u.expect(schema.Conflict, err)
}

func TestABackupCountsThoughAnOldOneCannotBeRemoved(t *testing.T) {
	u, key := simulated(t, 1), must(age.GenerateX25519Identity())(t)
	u.check(os.MkdirAll(filepath.Join(setup.BackupsDir(u.Servers()[0].Dir), "rebound-20200101T000000Z.backup.age", "stuck"), 0o700))
	u.check(u.admin.SetBackupPolicy(u.ctx, schema.BackupPolicy{Recipients: []string{key.Recipient().String()}, EveryHours: 24, Keep: 1}))
	u.eventually("the old one is an alarm", func() bool { return u.hasAlarm("backup_failing") })
	if policy := must(u.admin.BackupPolicy(u.ctx))(t); policy.Last == nil {
		t.Errorf("the backup is due again: %+v", policy)
	}
}

func TestTheUtilitysCertificateServesItsOwnNames(t *testing.T) {
	short.Skip(t)
	u, authority := simulated(t, 1), must(identity.NewAuthority("utility"))(t)
	server := u.Servers()[0]
	offered := func() (serial string) {
		conn, err := (&tls.Dialer{Config: must(identity.TrustTLS(authority.CertificatePEM(), "dr.utility.example"))(t)}).DialContext(u.ctx, "tcp", server.API)
		if err != nil {
			return ""
		}
		defer conn.Close()
		return conn.(*tls.Conn).ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	for former, renewals := "", 0; renewals < 2; renewals++ {
		pair := must(authority.Issue(identity.Node{Name: "api", Role: identity.Gateway, Hosts: []string{"dr.utility.example", "127.0.0.1"}}))(t).Node
		u.check(os.WriteFile(filepath.Join(server.Dir, "api.crt"), pair, 0o600))
		if time.Sleep(1100 * time.Millisecond); offered() != former {
			t.Error("a certificate without its key was not passed over")
		}
		u.check(os.WriteFile(filepath.Join(server.Dir, "api.key"), pair, 0o600))
		u.eventually("the new certificate is offered", func() bool { return !slices.Contains([]string{"", former}, offered()) })
		former = offered()
	}
	must(u.via(server).Status(u.ctx))(t) // a profile that trusts only the cluster's authority
}

func TestTheDashboardAndTheAlertsUseOnlyMetricsThatAreGiven(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	u.call(u.admin, smallCall("first"))
	_, scraped := u.raw(u.Profile.Token, "GET /metrics", "", nil)
	for _, line := range []string{`rebound_events{phase="scheduled"} 1`, `rebound_calls{decision="refused"} 0`, `rebound_alarms{code="overload"} 0`, `rebound_outstanding_homes{state="silent"} 0`} {
		if !strings.Contains(scraped, line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
	optional := []string{"rebound_gateway_up", "rebound_gateway_links_down", "rebound_worker_up", "rebound_dropped_total", "rebound_bridge_account_sound", "rebound_api_certificate_expiry_timestamp_seconds"}
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		for _, name := range regexp.MustCompile(`rebound_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/"+file))(t)), -1) {
			if !strings.Contains(scraped, "# TYPE "+name+" ") && !slices.Contains(optional, name) {
				t.Errorf("%s uses %s, which is not given", file, name)
			}
		}
	}
}
