// The first screen: events, the worst transformers and alarms.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, fleetLoad, mw, number, percent, power } from '../format.js';
import { now, session } from '../session.js';
import { control, field, heading, link, panel, table, tile } from '../widgets.js';
import { admittedRange, askedFor, promises, unitOf } from './promises.js';
import { alarmPanel, cutTimes, eventBadges, eventName, outstanding, scopeName, transformerTable } from './shared.js';

/** More would push the transformers and alarms out of sight by mid-winter. */
const mostEnded = 5;
const fewReporting = 0.8;
const fewAwaited = 0.05;

/** @param {URLSearchParams} query */
export async function overview(query) {
  const [events, worst, alarms] = await Promise.all([api.events(), api.transformers({ limit: 10 }), api.alarmSummary()]);
  const status = session.status ?? await api.status();
  const promised = events.flatMap(promises).filter(step => step.from <= now() && now() < step.until);
  const { frozen } = status.freeze;
  const listed = byUrgency(events, query.has('all') ? Infinity : mostEnded);
  return [
    heading('Events', `${count(status.homes, 'home')} behind ${count(status.transformers, 'transformer')}`,
      control('button', frozen ? 'Unfreeze' : 'Freeze new plans', () => freeze(!frozen)),
      h('a.button.primary', { href: '#/plan' }, 'Plan an event')),
    h('div.tiles', {},
      tile('Fleet load', fleetLoad(status), status.unheard ? `nothing is heard from ${count(status.unheard, 'transformer')}` : 'at the transformers'),
      tile('Admitted now', mw(promised.reduce((sum, step) => sum + step.value, 0)), 'over all events'),
      surveyTiles(status)),
    outstanding(status.outstanding),
    panel('Latest events', listed.length < events.length && link('/events?all', `All ${number(events.length)}`), table(listed, {
      Event: event => link(`/events/${event.id}`, eventName(event)),
      State: event => h('span.wraps', {}, eventBadges(event)),
      Scope: event => h('span.prose', {}, event.shed ?? scopeName(event.call.scope)),
      Cut: cutTimes,
      '#Homes': event => number(event.homes),
      '#Asked': askedFor,
      '#Admitted': event => h('span.wraps', {}, admittedRange(event)),
      '#Expected now': event => (event.phase === 'scheduled' || event.phase === 'cutting' ? unitOf(event).write(event.expected_kw) : '–'),
      'Called by': event => h('span.wraps', {}, event.called_by),
    }, status.homes ? 'No event has been called.' : ['No homes are enrolled. Load them with ', h('code', {}, 'rebound fleet import'), '.'])),
    h('div.columns', {}, panel('Worst transformers', link('/transformers', 'More'), transformerTable(worst)), alarmPanel(alarms)),
  ];
}

/** What is under way, what is to come, and then the latest of the rest. @param {API.Event[]} events @param {number} most of the rest */
function byUrgency(events, most) {
  const rank = (/** @type {API.Event} */ { phase, unconfirmed }) => (unconfirmed ? 0 : ['cutting', 'recovering', 'scheduled'].indexOf(phase ?? ''));
  const live = events.filter(event => rank(event) >= 0).sort((a, b) => rank(a) - rank(b) || Date.parse(a.call.start) - Date.parse(b.call.start));
  return [...live, ...events.filter(event => rank(event) < 0).slice(0, most)];
}

/** A status with no time has none of the owners' figures, and its zeros mean nothing. @param {API.Status} status */
function surveyTiles({ as_of, reporting, awaited = 0, devices, at_risk_kw }) {
  const risk = 'granted above headroom that has fallen';
  if (!as_of) return [tile('Devices reporting', 'unknown', `of ${number(devices)}`), tile('At risk', 'unknown', risk)];
  return [
    awaited > fewAwaited * devices
      ? tile('Devices reporting', 'not yet known', `${number(reporting)} of ${number(devices)} so far`)
      : tile('Devices reporting', percent(reporting, devices), `${number(reporting)} of ${number(devices)}`, reporting < fewReporting * devices ? 'warning' : ''),
    tile('At risk', power(at_risk_kw), risk, at_risk_kw > 0 ? 'critical' : ''),
  ];
}

/** @param {boolean} frozen */
function freeze(frozen) {
  const reason = /** @type {HTMLInputElement} */ (h('input', { maxlength: 500 }));
  confirmAction({
    title: frozen ? 'Freeze new plans' : 'Issue plans again',
    fields: field('Reason, for the record', reason),
    grave: frozen,
    prepare: async (_, requestID) => {
      const present = (await api.status()).freeze;
      const effect = frozen
        ? 'No new plan is issued until you unfreeze. Every device goes on following the plan that it holds, so a running event is not stopped. You can still cancel, shorten, derate, exclude and release.'
        : `Events can be called, and homes are replanned again. ${present.reason ? `The reason for the freeze is: ${present.reason}` : ''}`;
      return {
        consequences: h('p', {}, present.frozen === frozen ? 'Someone has done that meanwhile.' : effect),
        verb: frozen ? 'Freeze' : 'Unfreeze',
        act: present.frozen !== frozen && (() => api.setFreeze({ frozen, reason: reason.value }, { requestID, version: present.version })),
      };
    },
  });
}
