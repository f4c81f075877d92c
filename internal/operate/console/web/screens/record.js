// The record, searched by event or home, and its exports.

import * as api from '../api.js';
import { h } from '../dom.js';
import { clock, kw, minuteMs, moment, number, words } from '../format.js';
import { session } from '../session.js';
import { empty, explain, exportButtons, field, heading, homeLink, link, panel, search, select, table, transformerLink } from '../widgets.js';
import { eventName, find } from './shared.js';

/** @type {[string, string][]} */
const kinds = [
  ['all', 'Everything'], ['override', 'Overrides'], ['floor_run', 'Runs despite a plan'], ['fallback', 'Lost clocks'],
  ['action', 'Operators’ actions'], ['plan', 'Plans'], ['ack', 'Acknowledgements']];

const mostHomesListed = 20_000;

/** By the protocol's number. */
const notes = ['', 'Resident’s override', 'Ran at its floor or deadline', 'Lost its clock', 'Plan took effect', 'Recovery began', 'Power cut'];

/** @param {URLSearchParams} query */
export async function record(query) {
  const [home, event] = ['home', 'event'].map(name => query.get(name) ?? '');
  // The whole record is costly to read, so it is shown only when it is chosen.
  const kind = query.get('kind') ?? (event ? 'all' : 'action');
  const [events, found] = await Promise.all([api.events(), (home ? find('home', home, id => api.path`/homes/${id}?event=${event}`) : entriesIfQuick(query, event, kind)).catch(error => h('p.problem', {}, explain(error)))]);
  const choices = events.map(each => /** @type {[number, string]} */ ([each.id, `${eventName(each)}, ${moment(each.call.start)}`]));
  const chosen = events.find(each => String(each.id) === event);
  const form = /** @type {HTMLFormElement} */ (search('form.panel.row', '/record',
    field('Home', h('input', { name: 'home', placeholder: 'id', value: home })),
    field('Event', select('event', [['', 'Any'], ...choices], event)),
    field('Show', select('kind', kinds, kind)),
    h('button.primary', {}, 'Search'),
    h('span.grow'),
    chosen && settlement(chosen)));
  // A choice takes effect at once, so that no list or export is of another event than the form names.
  form.onchange = ({ target }) => target instanceof HTMLSelectElement && target.form?.requestSubmit();
  return [heading('Record', 'Who called what, what changed in each home, and every override.'), form, found];
}

/** @param {API.Event} event */
function settlement({ id, phase, promises }) {
  if (phase === 'scheduled' || !promises?.length) return h('span.muted', {}, `Settlement of event ${id}: none, since ${promises?.length ? 'its cut has not begun' : 'it has no cut'}`);
  return h('div.actions', {}, h('span.muted', {}, `Settlement of event ${id}`), exportButtons(api.path`/events/${id}/settlement?`, `settlement-event-${id}`));
}

/** Each page reads all that it is a part of, so a large fleet's whole record is only for export. @param {URLSearchParams} query @param {string} event @param {string} kind */
async function entriesIfQuick(query, event, kind) {
  if (event || kind === 'action' || (session.status?.homes ?? 0) <= mostHomesListed) return entryPanel(query, event, kind);
  return panel('All events', exportButtons(api.path`/record?kind=${kind}&`, `record-${kind}`), empty('That is too much to list for a fleet of this size. Choose an event, or export it.'));
}

/** @param {URLSearchParams} query its afters are those of every page up to this one @param {string} event @param {string} kind */
async function entryPanel(query, event, kind) {
  const trail = query.getAll('after');
  const { entries, before, total, next } = await api.recordPage(event, kind, trail.at(-1) ?? '');
  const page = (/** @type {string[]} */ afters, /** @type {string} */ text) =>
    link(`/record?${new URLSearchParams([['event', event], ['kind', kind], ...afters.map(after => ['after', after])])}`, text);
  const shown = kinds.find(([value]) => value === kind)?.[1] ?? words(kind);
  return panel(event ? `Event ${event}: ${shown}` : shown,
    [total > 0 && h('span.rows', {}, `${number(before + 1)} to ${number(before + (entries?.length ?? 0))} of ${number(total)}`),
      trail.length > 0 && page(trail.slice(0, -1), 'Earlier'), next && page([...trail, next], 'Later'),
      ...exportButtons(api.path`/record?event=${event}&kind=${kind}&`, ['record', event && `event-${event}`, kind !== 'all' && kind].filter(Boolean).join('-'))],
    table(entries, {
      When: entry => moment(happenedAt(entry)),
      Event: entry => entry.events?.flatMap((id, i) => [i > 0 && ', ', link(`/events/${id}`, id)]) ?? '–',
      Home: entry => (entry.home ? homeLink(entry.home) : '–'),
      Transformer: entry => (entry.transformer ? transformerLink(entry.transformer) : '–'),
      Who: entry => entry.action?.operator ?? entry.device ?? '–',
      What: entry => h('span.prose', {}, summary(entry)),
    }, 'Nothing of this kind is recorded.'));
}

/** A note has its own time, unless its device had no clock. @param {API.Entry} entry */
function happenedAt({ at, note }) {
  const committed = Date.parse(at);
  return note?.at && note.at <= committed + 24 * 60 * minuteMs ? note.at : committed;
}

/** @param {API.Entry} entry */
function summary({ kind, action, plan, note, headroom, echo }) {
  if (action) {
    const detail = action.detail || action.changes?.map(change => `${change.field} ${change.old ? `from ${change.old} to` : 'is'} ${change.new || 'none'}`).join('; ');
    return `${words(action.verb)}${detail ? `: ${detail}` : ''}`;
  }
  if (note) return echo ? 'Freed by the same override' : notes[note.kind];
  if (plan) return plan.caps?.length ? `Plan issued, with its restart slot at ${clock(plan.restart * minuteMs)}` : 'Plan issued, to run normally';
  if (kind === 'headroom') return `Headroom of up to ${kw(Math.max(0, ...(headroom ?? []).map(step => step.watts)) / 1000)} committed`;
  return kind === 'ack' ? 'Plan stored and acknowledged' : 'Plan came too late, and was declined';
}
