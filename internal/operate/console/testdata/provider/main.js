// An OpenID Connect provider for tests, on loopback. It takes its key and certificate, and the redirect URIs, as arguments, and prints its issuer.
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer } from 'node:https';
import Provider from 'oidc-provider';

const [pair, ...redirects] = process.argv.slice(2);
const groups = { pia: ['staff', 'dr-control'], bea: ['staff', 'dr-billing'], cal: ['dr-calls'], eve: ['staff'], una: ['dr-control'] };

const server = createServer({ key: readFileSync(pair), cert: readFileSync(pair) }).listen(0, '127.0.0.1');
await once(server, 'listening');
const issuer = `https://127.0.0.1:${server.address().port}`;
const provider = new Provider(issuer, {
  clients: [{ client_id: 'rebound', client_secret: 'the secret', redirect_uris: redirects }],
  claims: { email: ['email', 'email_verified'], profile: ['groups'] },
  findAccount: (_, id) => ({ accountId: id, claims: () => ({ sub: id, email: `${id}@utility.example`, email_verified: id !== 'una', groups: groups[id] }) }),
  // Its own pages load fonts from outside.
  features: { devInteractions: { enabled: false } },
  renderError: (context, out) => { context.body = out; },
  ttl: { Session: 1 }, // so that the next person is asked who they are
  expiresWithSession: () => false,
});

const callback = provider.callback();
server.on('request', async (request, response) => {
  const { pathname, searchParams } = new URL(request.url, issuer);
  if (!pathname.startsWith('/interaction/')) return callback(request, response);
  const accountId = searchParams.get('login');
  if (!accountId) return response.setHeader('Content-Type', 'text/html').end('<h1>Who are you?</h1><form><input name="login"><button>Continue</button></form>');
  const grant = new provider.Grant({ accountId, clientId: 'rebound' });
  grant.addOIDCScope('openid email profile');
  await provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
});
console.log(issuer);
