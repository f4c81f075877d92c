package bridge

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"northmere.example/rebound/internal/base/durable"
)

// Folder is where a bridge keeps one account. Only its owner can read it.
//
//	account.json   its Settings, with the devices' passwords
//	secret         ecobee's tokens, or an OpenADR server's key
//	events.json    what an OpenADR client has been told
//	store/         the thermostats' plans and notes
type Folder string

const accountsDir = "accounts"

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// spreadsheetNumber matches a serial number that a spreadsheet has given a fraction or an exponent.
var spreadsheetNumber = regexp.MustCompile(`^(\d{6,}\.0+|\d[.,]\d+[Ee]\+\d+)$`)

// FolderOf returns the folder of a named account in a node's directory.
func FolderOf(dir, name string) (Folder, error) {
	if !validName.MatchString(name) {
		return "", fmt.Errorf("%q cannot name an account; use up to 64 letters, digits, dots, dashes and underscores", name)
	}
	return Folder(filepath.Join(dir, accountsDir, name)), nil
}

func (f Folder) path(file string) string { return filepath.Join(string(f), file) }
func (f Folder) secretPath() string      { return f.path("secret") }

// Settings describe an account.
type Settings struct {
	Driver string `json:"driver"`
	// URL is that of ecobee's API, and Set the management set that has the thermostats.
	URL string `json:"url,omitempty"`
	Set string `json:"set,omitempty"`
	// Listen is the address for an OpenADR client, and Fingerprint the SHA-256 digest of its certificate.
	Listen      string `json:"listen,omitempty"`
	Fingerprint string `json:"fingerprint,omitempty"`
	// RequestsPerMin is the allowance that the maker has agreed to, and AtOnce the most requests that may be open.
	RequestsPerMin float64 `json:"requests_per_min"`
	AtOnce         int     `json:"at_once,omitempty"`
	// StepF is the step of the thermostats' setpoints, if that is over a tenth of a degree Fahrenheit.
	StepF       float64      `json:"step_f,omitempty"`
	Thermostats []Thermostat `json:"thermostats"`
}

// Thermostat ties an enrolled device to the maker's name for it.
type Thermostat struct {
	Device   string `json:"device_id"`
	ID       string `json:"thermostat_id"`
	Varies   bool   `json:"variable_speed,omitempty"`
	Password string `json:"password"`
}

// Load returns zero settings if there is no such account.
func (f Folder) Load() (s Settings, err error) {
	path := f.path("account.json")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.DisallowUnknownFields(); decoder.Decode(&s) != nil {
		return s, fmt.Errorf("%s is damaged; delete it, and give all its settings again with 'rebound bridge account'", path)
	}
	return s, s.check()
}

// Save stores an account, with a new secret unless that is nil. It changes nothing unless all is in order.
func (f Folder) Save(s Settings, secret []byte) error {
	if err := s.check(); err != nil {
		return err
	}
	if secret == nil {
		secret, _ = os.ReadFile(f.secretPath())
		if err := makers[s.Driver].checkSecret(secret); err != nil {
			return fmt.Errorf("give the account a secret with --secret-file: %w", err)
		}
		return errors.Join(durable.WriteJSON(f.path("account.json"), s), f.giveToOwner()) // a running bridge may be replacing the secret
	}
	if err := makers[s.Driver].checkSecret(secret); err != nil {
		return err
	}
	if err := durable.MkdirAll(string(f)); err != nil {
		return err
	}
	err := durable.WriteFile(f.secretPath(), secret)
	if err == nil {
		err = durable.WriteJSON(f.path("account.json"), s)
	}
	return errors.Join(err, f.giveToOwner())
}

// giveToOwner hands what root has written to the user whose node's directory it is in, since only a file's owner can read it.
func (f Folder) giveToOwner() error {
	accounts := filepath.Dir(string(f))
	node, err := os.Stat(filepath.Dir(accounts))
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := node.Sys().(*syscall.Stat_t)
	for _, path := range []string{accounts, string(f), f.secretPath(), f.path("account.json")} {
		if owner.Uid != 0 {
			err = errors.Join(err, os.Lchown(path, int(owner.Uid), int(owner.Gid)))
		}
	}
	return err
}

func (s *Settings) check() error {
	maker, known := makers[s.Driver]
	if !known {
		return fmt.Errorf("--driver must be %s", DriverNames)
	}
	switch err := maker.check(s); {
	case err != nil:
		return err
	case !(s.RequestsPerMin >= 5 && s.RequestsPerMin <= 1e7):
		return errors.New("--requests-per-min must be the allowance that the maker has agreed to, and at least 5")
	case s.AtOnce < 0 || s.AtOnce > 256:
		return errors.New("--at-once must be from 1 to 256")
	case !(s.StepF == 0 || s.StepF >= 0.1 && s.StepF <= 1):
		return errors.New("--step-f must be from 0.1 to 1")
	case len(s.Thermostats) == 0:
		return errors.New("the account has no thermostats; list them with --thermostats")
	}
	devices, ids := map[string]bool{}, map[string]bool{}
	for _, t := range s.Thermostats {
		switch {
		case !validName.MatchString(t.ID) || t.Device == "":
			return fmt.Errorf("device %q needs a thermostat_id of letters, digits, dots, dashes and underscores, and has %q", t.Device, t.ID)
		case devices[t.Device] || ids[t.ID]:
			return fmt.Errorf("device %s or thermostat %s is listed twice", t.Device, t.ID)
		case t.Password == "":
			return fmt.Errorf("device %s has no password; give --passwords the output of 'rebound credential export'", t.Device)
		}
		devices[t.Device], ids[t.ID] = true, true
	}
	return nil
}

// ListThermostats replaces the thermostats with those of a CSV file. Each keeps any password that it had.
func (s *Settings) ListThermostats(file []byte) error {
	passwords := map[string]string{}
	for _, t := range s.Thermostats {
		passwords[t.Device] = t.Password
	}
	s.Thermostats = nil
	return readRows(file, []string{"device_id", "thermostat_id", "variable_speed"}, func(cells []string) error {
		varies := strings.ToLower(cells[2])
		if varies != "yes" && varies != "no" {
			return fmt.Errorf("variable_speed must be yes or no, and is %q", cells[2])
		}
		if spreadsheetNumber.MatchString(cells[1]) {
			return fmt.Errorf("thermostat_id %s has been saved as a number; format its column as text, and save the list again", cells[1])
		}
		s.Thermostats = append(s.Thermostats, Thermostat{cells[0], cells[1], varies == "yes", passwords[cells[0]]})
		return nil
	})
}

// TakePasswords keeps those of its own thermostats from a CSV file, and no others.
func (s *Settings) TakePasswords(file []byte) error {
	own := map[string]*Thermostat{}
	for i := range s.Thermostats {
		own[s.Thermostats[i].Device] = &s.Thermostats[i]
	}
	return readRows(file, []string{"device_id", "password"}, func(cells []string) error {
		if t := own[cells[0]]; t != nil {
			t.Password = cells[1]
		}
		return nil
	})
}

// readRows visits the cells of some columns in each row.
func readRows(file []byte, columns []string, visit func(cells []string) error) error {
	table := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(file, []byte("\ufeff"))))
	header, _, _ := bytes.Cut(file, []byte("\n"))
	if i := bytes.IndexAny(header, ",;\t"); i >= 0 { // spreadsheets save with any of these
		table.Comma = rune(header[i])
	}
	rows, err := table.ReadAll()
	if err != nil {
		return err
	}
	for i := 0; len(rows) > 0 && i < len(rows[0]); i++ {
		rows[0][i] = strings.ToLower(strings.TrimSpace(rows[0][i]))
	}
	at := make([]int, len(columns))
	for i, column := range columns {
		if len(rows) == 0 || !slices.Contains(rows[0], column) {
			return fmt.Errorf("its first line must name the columns %s", strings.Join(columns, ", "))
		}
		at[i] = slices.Index(rows[0], column)
	}
	cells := make([]string, len(columns))
	for line, row := range rows[1:] {
		for i := range cells {
			cells[i] = strings.TrimSpace(row[at[i]])
		}
		if err := visit(cells); err != nil {
			return fmt.Errorf("line %d: %w", line+2, err)
		}
	}
	return nil
}
