// The parts that screens are made of.

import * as api from './api.js';
import { byID, h, svg, update } from './dom.js';
import { age } from './format.js';
import { hasRole, mayOperate, now, refresh, zone } from './session.js';

/** @typedef {import('./dom.js').Content} Content */
/** @typedef {'' | 'good' | 'warning' | 'critical' | 'active'} Tone */

/** @param {Content} title @param {Content} subtitle @param {Content[]} actions */
export function heading(title, subtitle, ...actions) {
  return h('div.heading', {}, h('div', {}, h('h1', {}, title), h('p.muted', {}, subtitle)), h('div.actions', {}, ...actions));
}

/** @param {string} title @param {Content} aside @param {Content[]} content */
export function panel(title, aside, ...content) {
  return h('section.panel', {}, h('div.panel-title', {}, h('h2', {}, title), h('div.muted.actions', {}, aside)), ...content);
}

/** @param {string} label @param {string} value @param {Content} note @param {Tone} tone */
export function tile(label, value, note = '', tone = '') {
  return h(`div.tile.${tone}`, {}, h('div.label', {}, label), h('div.value', {}, value), h('div.muted', {}, note));
}

/** @param {string} text @param {Tone} tone */
export const badge = (text, tone = '') => h(`span.badge.${tone}`, {}, text);
/** @param {Content[]} content */
export const empty = (...content) => h('p.empty', {}, ...content);
/** @param {string} route @param {Content} text */
export const link = (route, text) => h('a', { href: `#${route}` }, text);
/** @param {string} id */
export const transformerLink = id => (hasRole('agent') ? h('span', {}, id) : link(api.path`/transformers/${id}`, id));
/** @param {string} id */
export const homeLink = id => link(api.path`/homes/${id}`, id);
/** @param {Content} label @param {Content} control */
export const field = (label, control) => h('label', {}, h('span.label', {}, label), control);

/** How old something is. It goes on ageing when its screen is not drawn again. @param {string | undefined} at */
export const ago = at => h('span', { 'data-since': at }, age(at));
/** The label of a time to be typed, which names the zone that it will be read in. @param {string} label */
export const inZone = label => [`${label}, in `, h('span.zone', {}, zone())];

/** Brings every age and zone on the page up to date. */
export function keepCurrent() {
  document.querySelectorAll('[data-since]').forEach(span => update(span, age(span.getAttribute('data-since') ?? '')));
  document.querySelectorAll('.zone').forEach(span => update(span, zone()));
}

/** @param {string} name @param {[string | number, string][]} choices @param {string | number} chosen */
export function select(name, choices, chosen) {
  return h('select', { name }, choices.map(([value, text]) => h('option', { value, selected: String(value) === String(chosen) }, text)));
}

/** @type {Record<string, string>} */
const wholeValues = { 'datetime-local': 'a whole date and time, with AM or PM if it asks', date: 'a whole date', time: 'a whole time, with AM or PM if it asks', number: 'a number' };

/** Says which field is only partly typed, if one is. A browser gives such a field's value as blank. @param {HTMLFormElement} form */
export function unfinished(form) {
  const input = [...form.querySelectorAll('input')].find(each => each.validity.badInput);
  return input ? `“${input.labels?.[0].firstChild?.textContent}” is only partly filled in. Give ${wholeValues[input.type]}, or empty it.` : '';
}

/** Says by its label which field holds what it may not, if one does. @param {HTMLFormElement} form */
export function outOfRange(form) {
  const input = form.querySelector('input:invalid');
  return input instanceof HTMLInputElement ? `${input.labels?.[0].firstChild?.textContent}: ${(input.validity.patternMismatch && input.title) || input.validationMessage}` : '';
}

/** The one way to read a form, so that a partly typed field is never taken for a blank one. @param {HTMLFormElement} form */
export function fieldsOf(form) {
  if (unfinished(form)) throw new Error(unfinished(form));
  return [...new FormData(form)].map(([name, value]) => [name, String(value)]);
}

/** The fields of a form that are filled in. @param {HTMLFormElement} form */
export const queryOf = form => new URLSearchParams(fieldsOf(form).map(([name, value]) => [name, value.trim()]).filter(([, value]) => value));

/** Whether each field was partly typed when it was last looked at. @type {WeakMap<EventTarget, boolean>} */
const wasPartial = new WeakMap();

/** A browser tells of no edit while a date goes from blank to partly typed, or back. This does. @param {Event} event */
export function reportPartialEdit({ target, type }) {
  if (!(target instanceof HTMLInputElement) || target.validity.badInput === (wasPartial.get(target) ?? false)) return;
  wasPartial.set(target, target.validity.badInput);
  if (type !== 'input') target.dispatchEvent(new Event('input', { bubbles: true }));
}

/** A form that leads to a route with its fields as the query. @param {string} name @param {string} route @param {Content[]} content */
export function search(name, route, ...content) {
  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  const onsubmit = event => {
    event.preventDefault();
    const target = `#${route}?${queryOf(event.target)}`;
    if (location.hash === target) refresh();
    else location.hash = target;
  };
  return h(name, { onsubmit }, ...content);
}

/** A choice that shows its screen at once, since the buttons around it act on what is shown. @type {typeof select} */
export const subject = (...choice) => Object.assign(select(...choice), { onchange: (/** @type {any} */ event) => event.target.form.requestSubmit() });

/** What a screen makes of its form. A mistake is told in its place, and the form stays to be put right. @param {() => Promise<Content>} draw */
export const answerTo = async draw => h('div.stack', {}, await draw().catch(error => {
  if (api.unanswered(error)) throw error;
  return h('p.problem', {}, explain(error));
}));

/**
 * A button that changes something, and so is not for every role.
 * @param {string} name @param {string} text @param {() => unknown} onclick @param {string} lacking the role that it needs, unless that is had
 */
export function control(name, text, onclick, lacking = mayOperate() ? '' : 'operator') {
  return h(name, { type: 'button', onclick, disabled: lacking !== '', title: lacking ? `Needs the role ${lacking}` : undefined }, text);
}

/** A control that the call centre has too. @param {string} name @param {string} text @param {() => unknown} onclick */
export const agentsControl = (name, text, onclick) => control(name, text, onclick, hasRole('agent', 'operator', 'admin') ? '' : 'agent or operator');

/** On a phone, a table with more columns than this gives each row a card. */
const narrowColumns = 4;

/**
 * A table. A title that starts with # marks a column of numbers.
 * @template Row
 * @param {Row[] | null | undefined} rows @param {Record<string, (row: Row) => Content>} columns @param {Content} ifNone
 * @param {boolean} wide whether it does not fit a phone
 */
export function table(rows, columns, ifNone = 'None.', wide = Object.keys(columns).length > narrowColumns) {
  if (!rows?.length) return empty(ifNone);
  const titles = Object.keys(columns);
  const style = (/** @type {string} */ title) => (title.startsWith('#') ? 'number' : '');
  return h('div.scroll', {}, h(wide ? 'table.cards' : 'table', {},
    h('thead', {}, h('tr', {}, titles.map(title => h(`th.${style(title)}`, {}, title.replace('#', ''))))),
    h('tbody', {}, rows.map(row => h('tr', {}, titles.map(title => h(`td.${style(title)}`, { 'data-title': title.replace('#', '').trim() }, columns[title](row))))))));
}

/** How long a screen waits for its slow part, before it is drawn without. */
const patienceMs = 400;
let slowParts = 0;

/**
 * Acts on a part once it is on the page, since the rest of its screen may be slower.
 * If the screen has been left or drawn afresh, nothing has the part's id, and nothing is done.
 * @param {string} id @param {() => void} act
 */
function onceShown(id, act) {
  if (byID(id)) act();
  else addEventListener('drawn', () => byID(id) && act(), { once: true });
}

/**
 * The part of a screen that can take seconds with a large fleet. The rest neither waits for it nor fails with it.
 * @param {string} meanwhile @param {Promise<Content>} content
 */
export async function later(meanwhile, content) {
  const id = `slow-${++slowParts}`;
  const settled = content.catch(error => h('p.problem.failed', {}, explain(error), ' ', h('button.small', { type: 'button', onclick: refresh }, 'Try again')));
  const soon = await Promise.race([settled, new Promise(resolve => setTimeout(resolve, patienceMs))]);
  // The timeout lets a dialog be drawn first.
  if (!soon) settled.then(ready => setTimeout(() => onceShown(id, () => update(byID(id), ready))));
  return h('div.stack', { id }, soon || h('div.panel', {}, empty(meanwhile)));
}

const glanceMs = 500;

/**
 * A part that keeps itself current, on a screen that is too costly to be drawn all the time.
 * @param {() => Promise<Content>} draw @param {() => number} lifeMs for how long a drawing stands, on the cluster's clock
 */
export async function following(draw, lifeMs) {
  const [id, first] = [`slow-${++slowParts}`, await draw()];
  let [drawnAt, triedAt] = [now(), now()];
  const glance = async () => {
    // If the screen has been left or drawn afresh, nothing has this id.
    if (!byID(id)) return;
    if (!(Math.abs(now() - triedAt) < lifeMs())) {
      try {
        const content = await draw();
        if (byID(id)) update(byID(id), h('p.problem'), content);
        drawnAt = now();
      } catch (error) {
        byID(id)?.firstElementChild?.replaceChildren('This is from ', ago(new Date(drawnAt).toISOString()), `. ${explain(error)}`);
      }
      triedAt = now();
    }
    setTimeout(glance, glanceMs);
  };
  setTimeout(() => onceShown(id, glance), glanceMs);
  return h('div.stack', { id }, h('p.problem'), first);
}

/** @param {Record<string, Content>} pairs */
export function facts(pairs) {
  return h('dl', {}, Object.entries(pairs).map(([name, value]) => value !== false && [h('dt', {}, name), h('dd', {}, value)]));
}

/** A small bar, with a mark at 1. @param {number} share @param {Tone} tone */
export function gauge(share, tone) {
  const full = 56;
  return svg('svg.gauge', { viewBox: '0 0 80 10', preserveAspectRatio: 'none', 'aria-hidden': 'true' },
    svg('rect.track', { width: 80, height: 6, y: 2, rx: 3 }),
    svg(`rect.level.${tone}`, { width: Math.max(0, Math.min(80, share * full)), height: 6, y: 2, rx: 3 }),
    svg('rect.mark', { x: full, width: 1, height: 10 }));
}

/** @param {unknown} error */
export function explain(error) {
  const message = error instanceof Error ? error.message : String(error);
  // A field's name keeps its spelling.
  return `${/^\S*_/.test(message) ? message[0] : message[0].toUpperCase()}${message.slice(1).replace(/\.$/, '')}.`;
}

/** Buttons that save an export in each format. @param {string} target ends in ? or & @param {string} name */
export function exportButtons(target, name) {
  return Object.entries({ csv: 'CSV', jsonl: 'JSON Lines' }).map(([format, text]) => {
    const save = () => api.download(`${target}format=${format}`, `${name}.${format}`);
    return h('button.small', { type: 'button', onclick: busyWith(save) }, text);
  });
}

/** Wraps a click handler, so that the button waits for it and a failure is shown. @param {() => Promise<unknown>} work */
export function busyWith(work) {
  return async (/** @type {{currentTarget: HTMLButtonElement} | void} */ event) => {
    const button = event?.currentTarget;
    button?.toggleAttribute('disabled', true);
    await work().catch(error => alert(explain(error)));
    button?.toggleAttribute('disabled', false);
  };
}
