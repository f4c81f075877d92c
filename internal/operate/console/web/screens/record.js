// The record, searched by event, home, day or person, and its exports.

import * as api from '../api.js';
import { h } from '../dom.js';
import { clock, kw, minuteMs, moment, number, words } from '../format.js';
import { session } from '../session.js';
import { explain, exportButtons, field, heading, homeLink, link, panel, search, select, table, transformerLink } from '../widgets.js';
import { dayFields, eventName, find, periodOf, spelt } from './shared.js';

/** @type {[string, string][]} */
const kinds = [
  ['all', 'Everything'], ['override', 'Overrides'], ['floor_run', 'Runs despite a plan'], ['fallback', 'Lost clocks'], ['power_cut', 'Outages'],
  ['action', 'Operators’ actions'], ['plan', 'Plans'], ['ack', 'Acknowledgements']];

/** Homes times events, in what can be read in about half a second. Overrides and releases are stored apart. */
const mostHomes = { whole: 5000, apart: 1_000_000 };

/** By the protocol's number. */
const notes = ['', 'Resident’s override', 'Ran at its floor or deadline', 'Lost its clock', 'Plan took effect', 'Recovery began', 'Outage'];

/** @param {URLSearchParams} query */
export async function record(query) {
  const [home, event] = ['home', 'event'].map(name => query.get(name) ?? '');
  // The whole record is costly to read, so it is shown only when it is chosen.
  const kind = query.get('kind') ?? (event ? 'all' : 'action');
  const events = await api.events();
  const about = events.filter(each => !event || String(each.id) === event);
  const found = await (home ? findHome(home, event) : quickEntries(query, about, kind)).catch(error => h('p.problem', {}, explain(error)));
  const choices = events.map(each => /** @type {[number, string]} */ ([each.id, `${eventName(each)}, ${moment(each.call.start)}`]));
  const chosen = events.find(each => String(each.id) === event);
  const form = /** @type {HTMLFormElement} */ (search('form.panel.row', '/record',
    field('Home or account', h('input', { name: 'home', placeholder: 'id', value: home })),
    field('Transformer', h('input', { name: 'transformer', placeholder: 'any', value: query.get('transformer') ?? '' })),
    field('Event', select('event', [['', 'Any'], ...choices], event)),
    field('Show', select('kind', kinds, kind)),
    dayFields(query),
    field('By operator', h('input', { name: 'operator', placeholder: 'anyone', value: query.get('operator') ?? '' })),
    h('button.primary', {}, 'Search'),
    h('span.grow'),
    chosen && settlement(chosen)));
  // A choice takes effect at once, so that no list or export is of another event than the form names.
  form.onchange = ({ target }) => target instanceof HTMLSelectElement && target.form?.requestSubmit();
  return [heading('Record', 'Who called what, what changed in each home, and every override.'), form, found];
}

/** A home's record is its story. An account leads to its homes'. @param {string} typed @param {string} event */
async function findHome(typed, event) {
  const [asked, story] = [location.hash, (/** @type {string} */ id) => api.path`/homes/${id}?event=${event}`];
  const { accounts, homes } = await api.search(typed);
  const account = !homes?.includes(typed) && accounts?.find(id => id.toLowerCase() === typed.toLowerCase());
  if (!account) return find('home', typed, story);
  const found = await api.account(account);
  const own = [...found.homes ?? [], ...found.former_homes ?? [], ...found.coming_homes ?? []];
  if (own.length === 1 && location.hash === asked) location.replace(`#${story(own[0])}`);
  return panel(`The homes of account ${account}`, '', h('div.actions.matches', {}, own.map(id => link(story(id), id))));
}

/** @param {API.Event} event */
function settlement({ id, phase, promises }) {
  if (phase === 'scheduled' || !promises?.length) return h('span.muted', {}, `Settlement of event ${id}: none, since ${promises?.length ? 'its cut has not begun' : 'it has no cut'}`);
  return h('div.actions', {}, h('span.muted', {}, `Settlement of event ${id}`), exportButtons(api.path`/events/${id}/settlement?`, `settlement-event-${id}`),
    h('span.muted', {}, 'Its evidence, for an evaluator'), exportButtons(api.path`/events/${id}/evidence?`, `evidence-event-${id}`));
}

/**
 * Each page reads all that it is a part of. Where that is too much, it lists the worst transformer's entries, and says so.
 * @param {URLSearchParams} query @param {API.Event[]} events those that it is about @param {string} kind
 */
async function quickEntries(query, events, kind) {
  const [event, typed] = ['event', 'transformer'].map(name => query.get(name) ?? '');
  const size = events.reduce((sum, each) => sum + each.homes, event ? 0 : session.status?.homes ?? 0);
  if (typed || (kind === 'action' && !event) || size <= (kind === 'action' || kind === 'override' ? mostHomes.apart : mostHomes.whole)) return entryPanel(query, event, (await spelt(typed ? [typed] : []))[0] ?? '', kind);
  const [worst] = await api.transformers({ event, limit: 1 });
  return [
    h('div.panel.heading.narrowed', {}, h('p', {}, 'Those are too many entries to search at once, so they are listed one transformer at a time. Name another above, or export them all.'),
      h('div.actions', {}, exportsOf(selectionOf(query, event, '', kind)))),
    worst && await entryPanel(query, event, worst.id, kind),
  ];
}

/** What the API is asked for. @param {URLSearchParams} query @param {string} event @param {string} transformer @param {string} kind */
const selectionOf = (query, event, transformer, kind) => new URLSearchParams([...Object.entries({ event, transformer, kind, operator: query.get('operator') ?? '' }), ...periodOf(query)]);

/** @param {URLSearchParams} selection */
function exportsOf(selection) {
  const [event, transformer, kind] = ['event', 'transformer', 'kind'].map(name => selection.get(name));
  return exportButtons(`/record?${selection}&`, ['record', event && `event-${event}`, transformer, kind !== 'all' && kind].filter(Boolean).join('-'));
}

/** @param {URLSearchParams} query its afters are those of every page up to this one @param {string} event @param {string} transformer @param {string} kind */
async function entryPanel(query, event, transformer, kind) {
  const trail = query.getAll('after');
  const selection = selectionOf(query, event, transformer, kind);
  const { entries, before, total, next } = await api.recordPage(selection, trail.at(-1) ?? '');
  const narrowing = [...query].filter(([name]) => ['from', 'until', 'operator'].includes(name));
  const page = (/** @type {string[]} */ afters, /** @type {string} */ text) =>
    link(`/record?${new URLSearchParams([['event', event], ['transformer', transformer], ['kind', kind], ...narrowing, ...afters.map(after => ['after', after])])}`, text);
  const shown = kinds.find(([value]) => value === kind)?.[1] ?? words(kind);
  return panel(`${event && `Event ${event}: `}${shown}${transformer && `, on transformer ${transformer}`}`,
    [total > 0 && h('span.rows', {}, `${number(before + 1)} to ${number(before + (entries?.length ?? 0))} of ${number(total)}`),
      trail.length > 0 && page(trail.slice(0, -1), 'Earlier'), next && page([...trail, next], 'Later'),
      ...exportsOf(selection)],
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
    return `${words(action.verb)}${action.detail ? `: ${action.detail}` : ''}`;
  }
  if (note) return echo ? 'Freed by the same override' : notes[note.kind];
  if (plan) return plan.caps?.length ? `Plan issued, with its restart slot at ${clock(plan.restart * minuteMs)}` : 'Plan issued, to run normally';
  if (kind === 'headroom') return `Headroom of up to ${kw(Math.max(0, ...(headroom ?? []).map(step => step.watts)) / 1000)} committed`;
  return kind === 'ack' ? 'Plan stored and acknowledged' : 'Plan came too late, and was declined';
}
