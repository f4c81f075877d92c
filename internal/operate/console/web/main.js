// The frame around every screen: signing in, routes, and refreshing.

import * as api from './api.js';
import { closeDialogs, reviewDialogs } from './dialog.js';
import { byID, h, update } from './dom.js';
import { banners, header, lostContact } from './header.js';
import { alarms } from './screens/alarms.js';
import { cluster } from './screens/cluster.js';
import { event } from './screens/event.js';
import { home } from './screens/home.js';
import { ledger } from './screens/ledger.js';
import { overview } from './screens/overview.js';
import { plan } from './screens/plan.js';
import { pickup } from './screens/pickup.js';
import { protection, wear } from './screens/protection.js';
import { protectionResult } from './screens/protectionresult.js';
import { ratings } from './screens/ratings.js';
import { quality } from './screens/quality.js';
import { record } from './screens/record.js';
import { account, residents } from './screens/residents.js';
import { season } from './screens/season.js';
import { settings } from './screens/settings.js';
import { transformers } from './screens/transformers.js';
import { capacity, week } from './screens/week.js';
import { hasRole, session } from './session.js';
import { beginSignOn, finishSignOn } from './signon.js';
import { empty, explain, field, keepCurrent, reportPartialEdit } from './widgets.js';

/** @typedef {(query: URLSearchParams, id: string) => Promise<import('./dom.js').Content>} Screen */

const refreshMs = 2000;
const serversMs = 60_000;

/** A live screen is redrawn all the time; the others ask costly questions, once. @type {[RegExp, Screen, 'live'?][]} */
const routes = [
  [/^\/plan$/, plan],
  [/^\/protection$/, protection],
  [/^\/protection\/pickup$/, pickup],
  [/^\/protection\/wear$/, wear],
  [/^\/protection\/ratings$/, ratings],
  [/^\/protection\/orders\/(.+)$/, protectionResult],
  [/^\/record$/, record],
  [/^\/week$/, week, 'live'],
  [/^\/capacity$/, capacity, 'live'],
  [/^\/season$/, season],
  [/^\/settings$/, settings, 'live'],
  [/^\/residents$/, residents],
  [/^\/accounts\/(.+)$/, account],
  [/^\/events\/(.+)$/, event, 'live'],
  [/^\/homes\/(.+)$/, home, 'live'],
  [/^\/transformers\/(.+)$/, ledger, 'live'],
  [/^\/transformers$/, transformers, 'live'],
  [/^\/quality$/, quality, 'live'],
  [/^\/alarms$/, alarms, 'live'],
  [/^\/cluster$/, cluster, 'live'],
];

/** What last went wrong with the status and with the screen. What is shown is old while there is one. */
const failures = { status: '', screen: '' };
/** Counts drawings, so that a slow one cannot overwrite a later one. */
let drawing = 0;
let serversAt = -Infinity;

function drawFrame() {
  update(byID('header'), header());
  update(byID('banners'), banners(failures.status || failures.screen));
  byID('screen').classList.toggle('old', lostContact() || failures.screen !== '');
  keepCurrent();
}

async function readStatus() {
  try {
    session.operator ??= await api.me();
    const status = await api.status();
    new Intl.DateTimeFormat('en-US', { timeZone: status.time_zone || 'UTC' }); // it throws here, not in every screen
    if (status.health.servers_up !== session.status?.health.servers_up) serversAt = -Infinity;
    const former = session.status?.time_zone;
    const mended = session.statusFailed || (session.status?.freeze.frozen && !status.freeze.frozen) || (session.status?.health.state === 'down' && status.health.state !== 'down');
    Object.assign(session, { status, statusAt: performance.now(), statusFailed: false });
    failures.status = '';
    if (former && status.time_zone && status.time_zone !== former) {
      session.notice = `The cluster’s time zone has changed from ${former} to ${status.time_zone}. Any time that you have typed is now read in the new one.`;
      drawScreen();
    }
    if (mended) dispatchEvent(new Event('mended'));
    reviewDialogs();
    noteServers();
  } catch (error) {
    failures.status = explain(error);
    session.statusFailed = true;
    if (error instanceof api.Refusal && error.code === 'unauthenticated') signIn(failures.status);
    else noteServers(refreshMs);
  }
  drawFrame();
}

/** The other servers' addresses must be at hand before this one is lost, and which of them are up. */
function noteServers(keepMs = serversMs) {
  if (performance.now() - serversAt < keepMs || hasRole('agent')) return;
  serversAt = performance.now();
  api.cluster().then(({ health, members }) => {
    // A server with no majority may be the one that is cut off, so it takes no other off the list.
    const wasDown = (/** @type {string} */ name) => session.servers.some(known => known.name === name && !known.up);
    session.servers = (members ?? []).map(member => (health.state === 'down' && !wasDown(member.name) ? { ...member, up: true } : member));
  }, () => { serversAt = -Infinity; });
}

async function watchStatus() {
  if (api.token.get()) await readStatus();
  setTimeout(watchStatus, refreshMs);
}

async function drawScreen() {
  if (!api.token.get()) return;
  const mine = ++drawing;
  const [route, query] = location.hash.slice(1).split('?');
  const [pattern, screen, live] = routes.find(([pattern]) => pattern.test(route)) ?? (hasRole('agent') ? [/^/, residents] : [/^/, overview, 'live']);
  let again = Boolean(live) && !new URLSearchParams(query).has('id'); // a search is costly too
  try {
    const content = await screen(new URLSearchParams(query), decodeURIComponent(pattern.exec(route)?.[1] ?? ''));
    if (mine !== drawing) return;
    update(byID('screen'), content);
    dispatchEvent(new Event('drawn'));
    failures.screen = '';
  } catch (error) {
    if (mine !== drawing) return;
    again = api.unanswered(error);
    failures.screen = again ? explain(error) : '';
    if (!again) update(byID('screen'), h('p.problem', {}, explain(error)));
  }
  drawFrame();
  if (again) setTimeout(() => mine === drawing && drawScreen(), refreshMs);
}

async function navigate() {
  closeDialogs();
  let problem = await finishSignOn().then(() => '', explain);
  if (location.hash.startsWith('#ticket=')) {
    const ticket = location.hash.slice('#ticket='.length);
    history.replaceState(null, '', '#/');
    await api.redeem(ticket).catch(error => { problem = explain(error); });
    Object.assign(session, { operator: undefined, notice: '' });
  }
  if (!api.token.get()) return signIn(problem);
  drawing++;
  const choosing = document.querySelector('main select:focus')?.getAttribute('name');
  byID('screen').replaceChildren(empty('Loading…'));
  if (!session.operator) await readStatus();
  if (problem && api.token.get()) session.notice = `That link did not sign you in. ${problem} This tab is still signed in as ${session.operator?.name ?? 'it was'}.`;
  drawFrame();
  drawScreen().then(() => choosing && document.activeElement === document.body && document.getElementsByName(choosing)[0]?.focus());
}

/** @param {string} problem */
function signIn(problem) {
  closeDialogs();
  drawing++;
  api.token.forget();
  session.operator = session.status = undefined;
  failures.status = failures.screen = session.notice = '';
  const input = /** @type {HTMLInputElement} */ (h('input', { type: 'password', name: 'token', required: true, autocomplete: 'one-time-code' }));
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    if (!input.value.trim()) return update(trouble, 'That is only spaces. Paste the token from your profile.');
    api.token.set(input.value.trim());
    navigate();
  };
  const [signOn, trouble] = [h('div.stack', { hidden: true }), h('p.problem', {}, problem)];
  const complain = (/** @type {unknown} */ error) => update(trouble, problem || explain(error));
  api.signOnOffer().then(offer => {
    signOn.hidden = !offer.client_id;
    update(signOn, offer.client_id && h('button.primary.large', { type: 'button', onclick: () => beginSignOn(offer).catch(complain) }, 'Use your organisation’s account'));
  }, complain);
  byID('screen').replaceChildren(h('form.panel.sign-in', { onsubmit },
    h('h1', {}, 'Sign in'), signOn, field('Your token', input), trouble, h('button.primary', {}, 'Sign in'),
    h('p.muted', {}, 'It is in your profile. ', h('code', {}, 'rebound console'), ' prints a link that signs you in.')));
  input.focus();
  drawFrame();
}

/** The second click of a double click would land on whatever the first has put under the pointer. @param {MouseEvent} click */
function ignoreRepeat(click) {
  if (click.detail < 2 || !(click.target instanceof Element && click.target.closest('button'))) return;
  click.preventDefault();
  click.stopPropagation();
}

addEventListener('click', ignoreRepeat, { capture: true });
for (const type of ['input', 'keyup', 'focusout']) addEventListener(type, reportPartialEdit, { capture: true });
addEventListener('hashchange', navigate);
// A freeze or an outage has ended, so what it refused is asked again.
addEventListener('mended', () => document.querySelector('main .failed') && drawScreen());
addEventListener('refresh', () => readStatus().then(drawScreen));
setInterval(drawFrame, 1000);
navigate().then(() => setTimeout(watchStatus, refreshMs));
