package cli

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/schema"
)

func showKeys(s *session, _ []string) error {
	keys, err := s.Keys(s.ctx)
	if err == nil {
		err = s.saveTrust(keys)
	}
	return s.show(keys, err, func(p page) {
		p.row("Authority", map[schema.KeyStage]string{
			schema.KeySteady:   "steady",
			schema.KeyTrusting: "trusting both, and the old one signs. Give both to every device, profile, browser and scraper, and then switch",
			schema.KeySwitched: "switched: the new one signs. If devices have fallen silent, go back; if not, finish",
		}[keys.Authority])
		if len(keys.NodesBehind) > 0 {
			p.row("Yet to follow", strings.Join(keys.NodesBehind, ", "))
		}
		if keys.Devices == schema.KeySteady {
			p.row("Devices' secret", "steady")
			return
		}
		p.row("Devices' secret", grouped.Sprintf("both are accepted. %d have logged in with new passwords from 'rebound credential export', and %d have not", keys.DevicesMoved, keys.DevicesBehind))
		if len(keys.SomeBehind) > 0 {
			p.row("Yet to move", schema.Some(keys.SomeBehind))
		}
	})
}

// saveTrust writes the authorities to --out, and to the profile if that trusts the cluster's own and nothing else.
func (s *session) saveTrust(keys schema.Keys) error {
	if out, _ := s.command.Flags().GetString("out"); out != "" {
		if err := durable.WriteFile(out, []byte(keys.CAPEM)); err != nil {
			return err
		}
	}
	profile, err := client.LoadConfig(profilePath(s.command))
	trusted, _ := identity.ParseCertificates([]byte(profile.CAPEM)) // none is trusted by a profile that goes by the system's
	given, _ := identity.ParseCertificates([]byte(keys.CAPEM))
	foreign := func(c *x509.Certificate) bool {
		return !strings.HasPrefix(c.Subject.CommonName, identity.AuthorityPrefix)
	}
	if err != nil || len(trusted) == 0 || slices.ContainsFunc(trusted, foreign) || keys.Authority == schema.KeySteady && len(trusted) == len(given) || profile.CAPEM == keys.CAPEM {
		return err
	}
	profile.CAPEM = keys.CAPEM
	fmt.Fprintf(s.command.ErrOrStderr(), "Your profile now trusts %s.\n", map[int]string{1: "just the present authority", 2: "both authorities"}[len(given)])
	return profile.Save(profilePath(s.command))
}

func newKeysCommand() *cobra.Command {
	command := remote(&cobra.Command{Use: "keys", Short: "Show how far the rotation of keys has come, and bring your profile's trust up to date"}, showKeys)
	command.Flags().StringP("out", "o", "", "write the authorities to trust to this `file`")
	return command
}

func newRotateCommand() *cobra.Command {
	var force bool
	command := confirming(changing(&cobra.Command{
		Use: "rotate KEY STEP", Short: "Replace the authority (begin, switch, finish) or the secret of the devices (begin, finish); back undoes a step",
		Example: "  rebound cluster rotate authority begin\n  rebound cluster rotate devices finish",
	}, func(s *session, args []string) error {
		step := schema.KeyStep{Key: args[0], Step: args[1], Force: force}
		warning := map[string]string{
			schema.StepSwitch: "Any device, profile or browser that trusts only the old authority will be unable to connect. The step back undoes this.",
			schema.StepFinish: "The old key will be refused for good.",
		}[step.Step]
		keys, err := s.Keys(s.ctx)
		if err == nil {
			err = s.saveTrust(keys) // a profile must trust the new authority before it signs
		}
		if err == nil && warning != "" {
			err = s.confirmThat("%s", warning)
		}
		if err == nil {
			err = s.change().RotateKey(s.ctx, step)
		}
		if err != nil {
			return err
		}
		return showKeys(s, nil)
	}))
	command.Flags().BoolVar(&force, "force", false, "go ahead though some devices' passwords would then be refused")
	return command
}
