package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

const loginPatience = 5 * time.Minute

func newLoginCommand() *cobra.Command {
	var config client.Config
	var caFile, out string
	var port int
	command := &cobra.Command{
		Use: "login", Short: "Sign in with your organisation's account, in a browser, and write a profile", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.CAPEM, err = readText(caFile, ""); err != nil {
				return err
			}
			cluster, err := client.New(config)
			if err != nil {
				return err
			}
			defer cluster.Close()
			signedIn, err := logIn(command, cluster, port)
			if config.Token = signedIn.Token; err == nil {
				err = config.Save(out)
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s has the role %s. Use the profile %s.\n", signedIn.Name, signedIn.Role, out)
			}
			return err
		},
	}
	command.Flags().StringSliceVar(&config.Servers, "server", nil, "the servers' `URL`s")
	command.Flags().StringVar(&caFile, "ca-file", "", "the cluster's ca.pem, unless this system trusts the servers' certificates")
	command.Flags().StringVarP(&out, "out", "o", "", "write the profile to this `file`")
	command.Flags().IntVar(&port, "port", 7499, "the provider sends the browser back to http://127.0.0.1:`PORT`/")
	return required(command, "server", "out")
}

func logIn(command *cobra.Command, cluster *client.Client, port int) (none schema.OperatorToken, _ error) {
	ctx, cancel := context.WithTimeout(command.Context(), loginPatience)
	defer cancel()
	offer, err := cluster.SignOnOffer(ctx)
	if err != nil || offer.ClientID == "" {
		return none, cmp.Or(err, errors.New("this cluster has no single sign-on; ask an admin for a profile"))
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return none, err
	}
	state, answers := rand.Text(), make(chan url.Values, 1)
	web := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("state") != state {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "Go back to the terminal. You can close this tab.")
		select {
		case answers <- r.Form:
		default:
		}
	})}
	go web.Serve(listener)  //nolint:errcheck // it ends only when it is shut down
	defer web.Shutdown(ctx) //nolint:errcheck // the outcome is known by then

	code := schema.SignOnCode{Verifier: oauth2.GenerateVerifier(), RedirectURI: fmt.Sprintf("http://%s/", listener.Addr())}
	request := oauth2.Config{ClientID: offer.ClientID, Endpoint: oauth2.Endpoint{AuthURL: offer.AuthorizationEndpoint}, RedirectURL: code.RedirectURI, Scopes: strings.Fields(offer.Scope)}
	fmt.Fprintf(command.ErrOrStderr(), "Open this in a browser on this machine:\n%s\n",
		request.AuthCodeURL(state, oauth2.S256ChallengeOption(code.Verifier), oauth2.SetAuthURLParam("nonce", oauth2.S256ChallengeFromVerifier(code.Verifier))))
	select {
	case answer := <-answers:
		if code.Code = answer.Get("code"); code.Code == "" {
			return none, fmt.Errorf("the provider refused: %s", cmp.Or(answer.Get("error_description"), answer.Get("error")))
		}
		return cluster.SignIn(ctx, code)
	case <-ctx.Done():
		return none, errors.New("nobody signed in")
	}
}
