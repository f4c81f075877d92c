// What every screen shows: load, local time, the data's age and the cluster's health.

import { signOut as endSession, token } from './api.js';
import { h } from './dom.js';
import { age, clockToSecond, day, fleetLoad } from './format.js';
import { hasRole, now, session } from './session.js';

const tabs = /** @type {const} */ ([
  ['/', 'Events', /^(#\/?)?$|^#\/(events|alarms)/],
  ['/week', 'Week ahead', /^#\/(week|capacity)/],
  ['/plan', 'Plan and call', /^#\/plan/],
  ['/transformers', 'Transformers', /^#\/transformers/],
  ['/protection', 'Protection', /^#\/protection/],
  ['/quality', 'Data', /^#\/quality/],
  ['/residents', 'Residents', /^#\/(residents|homes|accounts)/],
  ['/season', 'Season', /^#\/season/],
  ['/record', 'Record', /^#\/record/],
  ['/cluster', 'Cluster', /^#\/cluster/],
  ['/settings', 'Settings', /^#\/settings/],
]);

/** @param {string} route */
const offered = route => (hasRole('agent') ? route === '/residents' : route !== '/settings' || hasRole('admin'));

const healthTones = { healthy: 'good', degraded: 'warning', down: 'critical' };
const staleDataMs = 5 * 60_000;
/** A status is asked for every two seconds, so this allows for one slow answer. */
const lostContactMs = 5000;

export const lostContact = () => session.status !== undefined && (session.statusFailed || performance.now() - session.statusAt > lostContactMs);

/** @param {string} label @param {string} value */
const readout = (label, value, tone = '') => h(`div.readout.${tone}`, {}, h('div.label', {}, label), h('div', {}, value));

async function signOut() {
  await endSession().catch(() => {}); // the tab forgets the token all the same
  token.forget();
  location.reload();
}

function dismiss() {
  session.notice = '';
  document.querySelector('.notice')?.remove();
}

export function header() {
  const brand = h('a.brand', { href: '#/' }, h('img', { src: 'icon.svg', alt: '' }), 'rebound');
  const { status, operator } = session;
  if (!status || !operator) return [brand, token.get() && h('button.readout', { onclick: signOut }, 'Sign out')];
  const { health } = status;
  return [
    brand,
    readout('Fleet load', lostContact() ? 'unknown' : fleetLoad(status)),
    readout(`${day(now())}${status.speed ? ` · simulated ×${status.speed}` : ''}`, clockToSecond(now())),
    readout('Data from', status.as_of ? age(status.as_of) : 'none',
      status.as_of && now() - Date.parse(status.as_of) > staleDataMs ? 'warning' : ''),
    lostContact()
      ? readout('Cluster', 'no contact', 'critical')
      : readout('Cluster', `${health.state} · ${health.servers_up} of ${health.servers}`, healthTones[health.state]),
    h('button.readout.operator', { onclick: signOut, title: `Sign out ${operator.name}` }, h('div.label', {}, `${operator.role} · sign out`), operator.name),
    h('nav', {}, tabs.filter(([route]) => offered(route)).map(([route, text, pattern]) => h('a', { href: `#${route}`, 'aria-current': pattern.test(location.hash) && 'page' }, text))),
  ];
}

/** Links to this screen on each other server. A token stays with the server that it was given to, so each asks for it again. */
function otherServers() {
  const others = session.servers.filter(({ name, url, up }) => up && url?.startsWith('https://') && name !== session.status?.health.server);
  if (others.length === 0) return 'Every server has this console.';
  return [session.status?.health.state === 'down' ? 'This server cannot tell whether the others are up. Try ' : 'Sign in at ', ...others.flatMap(({ name, url }, i) => [i > 0 && ' or ', h('a', { href: `${url}/${location.hash}` }, name)]), '.'];
}

/** @param {string} failure why the screen could not be refreshed, if it could not */
export function banners(failure) {
  const { status } = session;
  return [
    (failure || lostContact()) && h('div.banner.critical', {}, h('b', {}, 'What you see is not current. '), failure,
      ' Devices go on following their plans. ', otherServers()),
    session.notice !== '' && h('div.banner.warning.notice', {}, session.notice, ' ', h('button.small', { onclick: dismiss }, 'Dismiss')),
    status?.freeze.unknown && h('div.banner.warning', {}, h('b', {}, 'It is not known whether new plans are frozen.')),
    status?.freeze.frozen && h('div.banner.warning', {}, h('b', {}, 'New plans are frozen. '), status.freeze.reason),
    status?.health.problems?.length ? h('div.banner.warning', {}, status.health.problems.join(' · ')) : null,
  ];
}
