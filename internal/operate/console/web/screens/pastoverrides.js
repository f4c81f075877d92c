// How often residents overrode in earlier events, which promises start from.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, number } from '../format.js';
import { control, facts, field, panel } from '../widgets.js';

/** @param {API.PastOverrides} past */
const inWords = ({ overrides, home_hours }) => (home_hours > 0
  ? `${count(overrides, 'override')} in ${number(home_hours)} home-hours of cut: ${(100 * overrides / home_hours).toFixed(1)}% of homes each hour`
  : 'No count is known, so promises start from a guess, with a wide margin');

/** @param {API.PastOverrides} past */
export const pastOverridesPanel = past => panel('Past overrides', control('button.small', 'Enter a count…', () => enter(past)), h('p', { id: 'past-overrides' }, `${inWords(past)}.`));

/** @param {API.PastOverrides} shown */
function enter(shown) {
  /** @param {'overrides' | 'home_hours'} name */
  const input = name => h('input', { name, type: 'number', min: 0, step: 1, value: shown[name], required: true });
  confirmAction({
    title: 'Past overrides',
    fields: [field('Overrides', input('overrides')), field('Homes that took part, times the hours of cut', input('home_hours'))],
    prepare: async (values, requestID) => {
      const [fresh, typed] = [await api.pastOverrides(), { overrides: Number(values.overrides), home_hours: Number(values.home_hours) }];
      return {
        consequences: [facts({ Now: inWords(fresh), 'To be': inWords(typed) }), h('p.muted', {}, 'Later calls start from this rate. No promise that has been made changes.')],
        verb: 'Save the count',
        act: () => api.setPastOverrides(typed, { requestID, version: fresh.version }),
      };
    },
  });
}
