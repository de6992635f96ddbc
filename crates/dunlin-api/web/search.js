// Turns the page's state into search requests.

import { fetchJson } from "./api.js";
import { showBanner } from "./dom.js";

/** @import { State } from "./state.js" */

/** @type {Record<string, number>} */
const UNIT_MS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000, w: 604_800_000 };
const INTERVALS = "1ms 10ms 50ms 200ms 1s 2s 5s 10s 30s 1m 2m 5m 10m 30m 1h 3h 6h 12h 1d 7d 30d 365d 3650d";
const MAX_BUCKET_COUNT = 130;
export const LEVEL_FIELDS = ["level", "log.level", "severity_text", "severity"];

/** @param {string} text Such as `15m`. */
function parseDuration(text) {
  return Number.parseInt(text, 10) * UNIT_MS[text.replace(/^\d+/, "")];
}

/**
 * @param {string} text `now`, `now-15m`, or an ISO 8601 time that is in UTC unless it has an offset.
 * @returns {number} Milliseconds since the epoch.
 */
export function parseTime(text) {
  const relative = /^now(?:-(\d+[smhdw]))?$/.exec(text);
  const absolute = /^(\d{4}-\d\d-\d\d)(?:[T ]([\d:.]+)(Z|[+-]\d\d:\d\d)?)?$/.exec(text);
  let time = Number.NaN;
  if (relative) time = Date.now() - parseDuration(relative[1] ?? "0s");
  // `Date.parse` would turn February 31 into a day of March.
  if (absolute && new Date(absolute[1]).toJSON()?.startsWith(absolute[1])) {
    time = Date.parse(`${absolute[1]}T${absolute[2] ?? "00:00"}${absolute[3] ?? "Z"}`);
  }
  if (Number.isNaN(time)) {
    throw new Error(`The time "${text}" is invalid. Expected now, now-15m or 2026-01-02 03:04:05 (UTC).`);
  }
  return time;
}

/**
 * The server resolves a relative time, since the browser's clock may be wrong.
 * @param {string} text
 * @param {number} offsetMs Added to an absolute time.
 */
function createBound(text, offsetMs = 0) {
  return text.startsWith("now") ? text : new Date(parseTime(text) + offsetMs).toISOString();
}

/**
 * Counts each line under the first of `fields` that it has.
 * @param {string[]} fields
 * @returns {object | undefined}
 */
function createLevelAggregations([field, ...otherFields]) {
  if (!field) return undefined;
  const aggs = createLevelAggregations(otherFields);
  return { levels: { terms: { field, size: 20 } }, others: aggs && { missing: { field }, aggs } };
}

/**
 * A total order, so that `search_after` can page. The time is in milliseconds whatever its mapping.
 * @param {"asc" | "desc"} order
 */
export function createSort(order) {
  return [{ "@timestamp": { order, numeric_type: "date" } }, { _doc: order }];
}

/**
 * @param {State} state
 * @param {string[]} levelFields Split each bucket.
 */
export function createHistogramRequest(state, levelFields) {
  const spanMs = parseTime(state.to) - parseTime(state.from);
  if (spanMs <= 0) throw new Error(`The start "${state.from}" is not before the end "${state.to}".`);
  const interval =
    INTERVALS.split(" ").find((text) => spanMs / parseDuration(text) <= MAX_BUCKET_COUNT) ?? "3650d";
  const aggregation = {
    date_histogram: {
      field: "@timestamp",
      fixed_interval: interval,
      min_doc_count: 0,
      extended_bounds: { min: createBound(state.from), max: createBound(state.to, -1) },
    },
    aggs: createLevelAggregations(levelFields),
  };
  return { interval, intervalMs: parseDuration(interval), aggregation };
}

/** @param {State} state */
export function createQuery(state) {
  /** @param {boolean} isExcluded */
  const listClauses = (isExcluded) =>
    state.filters
      .filter((filter) => filter.isExcluded === isExcluded)
      .map(({ field, value }) => ({ match_phrase: { [field]: value } }));
  const range = { range: { "@timestamp": { gte: createBound(state.from), lt: createBound(state.to) } } };
  const options = { query: state.query, default_operator: "AND", match_fragments: true };
  const text = state.query.trim() ? [{ query_string: options }] : [];
  return { bool: { filter: [range, ...text, ...listClauses(false)], must_not: listClauses(true) } };
}

/**
 * Shows the banner if the result is partial.
 * @param {State} state
 * @param {object} options The members of the request other than `query`.
 * @param {AbortSignal} signal
 */
export async function runSearch(state, options, signal) {
  const path = `/${encodeURIComponent(state.index)}/_search?allow_partial_search_results=true`;
  const response = await fetchJson(path, signal, { query: createQuery(state), ...options });
  /** @type {{total: number, failed: number, failures?: {reason: {reason: string}}[]}} */
  const { total, failed, failures = [] } = response._shards;
  const isPartial = failed > 0 || response.timed_out;
  if (isPartial) {
    const cause = response.timed_out ? "The search timed out" : `${failed} of ${total} shards failed`;
    const reasons = [...new Set(failures.map((failure) => failure.reason.reason))].slice(0, 3).join("; ");
    showBanner(
      "warning",
      "Partial result.",
      `${cause}, so lines may be missing and counts too low. ${reasons}`,
    );
  }
  return { ...response, isPartial };
}

/**
 * @param {string} index
 * @param {AbortSignal} signal
 * @returns {Promise<Map<string, string>>} For each field, the name to aggregate on, or "" if it has none.
 */
export async function fetchFields(index, signal) {
  /** @type {{fields: Record<string, Record<string, {aggregatable: boolean}>>}} */
  const { fields } = await fetchJson(`/${encodeURIComponent(index)}/_field_caps?fields=*`, signal);
  /** @param {string} name */
  const isAggregatable = (name) =>
    name !== "@timestamp" && Object.values(fields[name]).every((type) => type.aggregatable);
  // `name.keyword` sorts after `name`, so it replaces that entry.
  const names = Object.keys(fields).sort();
  return new Map(names.map((name) => [name.replace(/\.keyword$/, ""), isAggregatable(name) ? name : ""]));
}
