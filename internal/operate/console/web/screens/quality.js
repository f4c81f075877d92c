// Data quality: every source that is doubted, why, since when, and what that costs.

import * as api from '../api.js';
import { h } from '../dom.js';
import { moment, number, power, words } from '../format.js';
import { badge, field, heading, homeLink, panel, search, select, table, tile, transformerLink } from '../widgets.js';
import { pastOverridesPanel } from './pastoverrides.js';
import { incomplete } from './shared.js';

const most = 100;
const kinds = { meter: 'Meters', history: 'Meter histories', house_meters: 'House meters', weather: 'Weather zones', device: 'Devices' };

/** @param {API.KindQuality} k */
function kindTile(k) {
  const doubted = k.suspect + k.set_aside;
  const note = doubted ? `${number(k.suspect)} suspect, ${number(k.set_aside)} set aside, costing ${power(k.cost_kw)}` : 'All are trusted';
  return tile(`${kinds[k.kind]} doubted`, `${number(doubted)} of ${number(doubted + k.trusted)}`, note, doubted ? 'warning' : 'good');
}

/** @param {API.Source} s */
const sourceLink = s => (s.home ? [s.id, ' in ', homeLink(s.home)] : s.transformer ? transformerLink(s.transformer) : s.id);

/** @param {URLSearchParams} query */
export async function quality(query) {
  const [kind, scope] = ['kind', 'scope'].map(name => query.get(name) ?? '');
  const [fleet, view, past] = await Promise.all([api.fleet(), api.quality({ kind, scope, limit: most }), api.pastOverrides()]);
  const feeders = (fleet.feeders ?? []).map(({ name }) => /** @type {[string, string]} */ ([name, name]));
  return [
    heading('Data quality', 'A suspect source is used only where that errs the safe way. One set aside teaches nothing.'),
    incomplete(view.shards_missing),
    h('div.tiles', {}, (view.kinds ?? []).map(kindTile)),
    search('form.panel.row', '/quality',
      field('Kind', select('kind', [['', 'All'], ...Object.entries(kinds)], kind)),
      field('Feeder', select('scope', [['', 'All'], ...feeders], scope)),
      h('button', {}, 'Show')),
    panel((view.sources ?? []).length < most ? 'Doubted sources' : `The costliest ${most}`, '', table(view.sources, {
      Kind: s => words(s.kind),
      Source: sourceLink,
      Feeder: s => s.feeder ?? '–',
      State: s => badge(words(s.state), s.state === 'set_aside' ? 'critical' : 'warning'),
      Since: s => moment(s.since),
      '#Cost': s => power(s.cost_kw),
      Why: s => h('span.prose', {}, `${s.message} ${s.next_step ?? ''}`),
    }, 'No source is doubted.')),
    pastOverridesPanel(past),
  ];
}
