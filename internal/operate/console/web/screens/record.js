// The record, searched by event or home, and its exports.

import * as api from '../api.js';
import { h } from '../dom.js';
import { clock, kw, minuteMs, moment, words } from '../format.js';
import { exportButtons, field, heading, homeLink, panel, search, select, table, transformerLink } from '../widgets.js';
import { eventName } from './shared.js';

const most = 200;

/** @type {[string, string][]} */
const kinds = [
  ['', 'Everything'], ['override', 'Overrides'], ['floor_run', 'Comfort-floor runs'], ['fallback', 'Lost clocks'],
  ['action', 'Operators’ actions'], ['plan', 'Plans'], ['ack', 'Acknowledgements']];

/** By the protocol's number. */
const notes = ['', 'Resident’s override', 'Ran at the comfort floor', 'Lost its clock', 'Plan took effect', 'Recovery began', 'Power cut'];

/** @param {URLSearchParams} query */
export async function record(query) {
  const [home, event, kind] = ['home', 'event', 'kind'].map(name => query.get(name) ?? '');
  if (home) {
    location.replace(api.path`#/homes/${home}?event=${event}`);
    return [];
  }
  const [events, entries] = await Promise.all([api.events(), api.firstEntries(event, kind, most)]);
  const choices = events.map(each => /** @type {[number, string]} */ ([each.id, `${eventName(each)}, ${moment(each.call.start)}`]));
  return [
    heading('Record', 'Who called what, what changed in each home, and every override.'),
    search('form.panel.row', '/record',
      field('Home', h('input', { name: 'home', placeholder: 'id' })),
      field('Event', select('event', [['', 'Any'], ...choices], event)),
      field('Show', select('kind', kinds, kind)),
      h('button.primary', {}, 'Search'),
      h('span.grow'),
      event !== '' && h('div.actions', {}, h('span.muted', {}, 'Settlement'), exportButtons(api.path`/events/${event}/settlement?`, `settlement-${event}`))),
    panel(event ? `Event ${event}` : 'Operators’ actions',
      [entries.length === most && `Only ${most} are shown. Export all as`, ...exportButtons(api.path`/record?event=${event}&kind=${kind}&`, `record${event && `-${event}`}`)],
      table(entries.toSorted((a, b) => happenedAt(a) - happenedAt(b)), {
        When: entry => moment(happenedAt(entry)),
        Home: entry => (entry.home ? homeLink(entry.home) : '–'),
        Transformer: entry => (entry.transformer ? transformerLink(entry.transformer) : '–'),
        Who: entry => entry.action?.operator ?? entry.device ?? '–',
        What: entry => h('span.prose', {}, summary(entry)),
      }, 'Nothing of this kind is recorded.')),
  ];
}

/** @param {API.Entry} entry */
const happenedAt = entry => entry.note?.at || Date.parse(entry.at);

/** @param {API.Entry} entry */
function summary({ kind, action, plan, note, headroom }) {
  if (action) return `${words(action.verb)}${action.detail ? `: ${action.detail}` : ''}`;
  if (note) return notes[note.kind];
  if (plan) return plan.caps?.length ? `Plan issued, with its restart slot at ${clock(plan.restart * minuteMs)}` : 'Plan issued, to run normally';
  if (kind === 'headroom') return `Headroom of up to ${kw(Math.max(0, ...(headroom ?? []).map(step => step.watts)) / 1000)} committed`;
  return kind === 'ack' ? 'Plan stored and acknowledged' : 'Plan came too late, and was declined';
}
