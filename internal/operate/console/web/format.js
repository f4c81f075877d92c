// Numbers and times for people. Times are always in the cluster's zone.

import { now, serversOffset, zone } from './session.js';

export const minuteMs = 60_000;
const dayMs = 24 * 60 * minuteMs;

/** @param {number} value */
export function number(value, digits = 0) {
  // An exact half goes to the even digit, as it does in the server's messages and on the command line.
  const half = Math.abs(value * 2 ** (digits + 1)) % 2 === 1;
  const rounded = (half ? (2 * Math.round((value * 10 ** digits) / 2)) / 10 ** digits : Number(value.toFixed(digits))) + 0; // adding zero turns -0 into 0
  return rounded.toLocaleString('en', { minimumFractionDigits: digits, maximumFractionDigits: digits });
}

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;

/** Writes kW as MW, to about three figures, unless that would leave only one. @param {number} kw */
export const mw = kw => (kw !== 0 && Math.abs(kw) < 10 ? `${number(kw, 1)} kW` : alwaysMW(kw));

/** @param {number} kw */
export function alwaysMW(kw) {
  const size = Math.abs(kw);
  return `${number(kw / 1000, size >= 10_000 ? 1 : size >= 1000 ? 2 : size === 0 ? 0 : 3)} MW`;
}

/** Rounds kW down to what mw writes, so that all of a figure that is read off the screen can be had. @param {number} kw */
export function asWritten(kw) {
  const watts = kw >= 10_000 ? 100_000 : kw >= 1000 ? 10_000 : kw >= 10 ? 1000 : 100;
  return (Math.floor(Math.round(1000 * kw) / watts) * watts) / 1000;
}

/** @param {API.Status} status */
export const fleetLoad = ({ as_of, load_kw, unheard, transformers }) => (!as_of || (unheard && unheard >= transformers) ? 'unknown' : mw(load_kw));

/** @param {number} value */
export const kw = value => `${number(value, 1)} kW`;
/** @param {number} value */
export const perHome = value => `${number(value, 2)} kW a home`;
/** For what is usually small, even over a whole fleet. @param {number} value kW */
export const power = value => (value < 1000 ? kw(value) : mw(value));
/** Returns what writes any of some kW figures, all in one unit. @param {number[]} values */
export const inOneUnit = values => (values.every(value => Math.abs(value) >= 10) ? mw : kw);
/** Rounds down, so that 100% means all. @param {number} part @param {number} whole */
export const percent = (part, whole) => (whole > 0 ? `${number(Math.floor((100 * part) / whole))}%` : '–');
/** @param {string} code */
export const words = code => code.replaceAll('_', ' ');

/** @param {number} minutes */
export function length(minutes) {
  const [hours, rest] = [Math.floor(minutes / 60), Math.round(minutes % 60)];
  return [hours && `${hours} h`, (rest || !hours) && `${rest} min`].filter(Boolean).join(' ');
}

/** @param {Intl.DateTimeFormatOptions} options */
function timeFormat(options) {
  /** @type {Map<string, Intl.DateTimeFormat>} */
  const byZone = new Map();
  const inUTC = new Intl.DateTimeFormat('en-US', { timeZone: 'UTC', hourCycle: 'h23', ...options, timeZoneName: undefined });
  return (/** @type {string | number | undefined} */ at) => {
    if (!at) return '–';
    const given = serversOffset(new Date(at).getTime());
    if (given) return [inUTC.format(new Date(at).getTime() + given.offset_s * 1000), options.timeZoneName && given.name].filter(Boolean).join(' ');
    const format = byZone.get(zone()) ?? new Intl.DateTimeFormat('en-US', { timeZone: zone(), hourCycle: 'h23', ...options });
    byZone.set(zone(), format);
    return format.format(new Date(at));
  };
}

export const clock = timeFormat({ hour: '2-digit', minute: '2-digit' });
export const clockToSecond = timeFormat({ hour: '2-digit', minute: '2-digit', second: '2-digit', timeZoneName: 'short' });
export const day = timeFormat({ weekday: 'short', day: 'numeric', month: 'short' });
const momentThisYear = timeFormat({ day: 'numeric', month: 'short', hour: '2-digit', minute: '2-digit', timeZoneName: 'short' });
const momentWithYear = timeFormat({ year: 'numeric', day: 'numeric', month: 'short', hour: '2-digit', minute: '2-digit', timeZoneName: 'short' });
const year = timeFormat({ year: 'numeric' });
/** Names the year unless it is this one. @param {string | number | undefined} at */
export const moment = at => (year(at) === year(now()) ? momentThisYear : momentWithYear)(at);
/** Names the end's day too, if that is another. @param {string | number} from @param {string | number} until */
export const between = (from, until) => `${moment(from)} to ${(day(from) === day(until) ? clock : moment)(until)}`;
export const wholeDate = timeFormat({ year: 'numeric', day: 'numeric', month: 'short' });
/** A moment's local day, as a date field has it. @param {number} at */
export const dateOf = at => new Date(at + offsetAt(at)).toISOString().slice(0, 10);
const offsetName = timeFormat({ timeZoneName: 'longOffset' });

/** @param {string | undefined} at */
export function age(at) {
  if (!at) return 'never';
  const seconds = Math.max(0, (now() - Date.parse(at)) / 1000);
  if (seconds >= 3 * 86_400) return `${Math.floor(seconds / 86_400)} days ago`;
  return `${seconds < 100 ? `${number(seconds)} s` : length(Math.floor(seconds / 60))} ago`;
}

/** The zone's offset from UTC at a moment, in milliseconds. @param {number} at */
export function offsetAt(at) {
  const given = serversOffset(at);
  if (given) return given.offset_s * 1000;
  const [, sign = '+', hours = 0, minutes = 0] = /GMT([-+])(\d\d):(\d\d)/.exec(offsetName(at)) ?? [];
  return (sign === '-' ? -1 : 1) * (Number(hours) * 60 + Number(minutes)) * minuteMs;
}

/** The offsets that a wall-clock time may have. @param {number} wall */
function offsetsAround(wall) {
  if (Number.isNaN(wall)) throw new Error('that is not a date; a year has four digits');
  return [...new Set([offsetAt(wall - dayMs), offsetAt(wall + dayMs)])];
}

/** When a day begins, which is not at midnight where a change of clocks skips that. @param {string} date */
export function startOfDay(date, daysLater = 0) {
  const wall = Date.parse(`${date}T00:00Z`) + daysLater * dayMs;
  return Math.min(...offsetsAround(wall).map(offset => wall - offset).filter(at => at + offsetAt(at) >= wall));
}

/** Reads a wall-clock time, and refuses one that a change of clocks skips or repeats. @param {string} typed */
export function parseLocal(typed) {
  const wall = Date.parse(`${typed}Z`);
  const found = offsetsAround(wall).filter(offset => offsetAt(wall - offset) === offset);
  if (found.length !== 1) throw new Error(`the clocks in ${zone()} change then; choose another time, or give its offset on the command line`);
  return wall - found[0];
}
