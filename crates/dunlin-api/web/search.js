// Turns the page's state into search requests.

import { createIndexPath, fetchJson, getServerTime } from "./api.js";
import { createNotice } from "./banner.js";
import { SERIES_COUNT } from "./chart.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";
import { createLevelAggregation } from "./levels.js";
import { updateState } from "./state.js";

/** @import { Hit } from "./lines.js" */
/** @import { State } from "./state.js" */

/** @type {Record<string, number>} */
const UNIT_MS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000, w: 604_800_000 };
const INTERVALS = "1ms 10ms 50ms 200ms 1s 2s 5s 10s 30s 1m 2m 5m 10m 30m 1h 3h 6h 12h 1d 7d 30d 365d 3650d";
const MAX_BUCKET_COUNT = 130;
const MAX_PAGE_SIZE = 2000;
/** Few, so that a writer whose clock is ahead does not displace the lines of the others. */
const MAX_FUTURE_LINE_COUNT = 20;
const KEEP_ALIVE = "10m";
const STRING_TYPES = ["keyword", "constant_keyword", "wildcard"];
/** The mapping types that ES|QL reads. An object, `binary` or `geo_point` is no column. */
const COLUMN_TYPE = /text|keyword|wildcard|version|long|integer|short|byte|double|float|date|^ip$|boolean/;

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
  if (relative) time = getServerTime() - parseDuration(relative[1] ?? "0s");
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
 * Throws unless the time range is valid.
 * @param {State} state
 */
function computeSpanMs(state) {
  const spanMs = parseTime(state.to) - parseTime(state.from);
  if (spanMs <= 0) throw new Error(`The start "${state.from}" is not before the end "${state.to}".`);
  return spanMs;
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
 * A total order, so that `search_after` can page. The time is in milliseconds whatever its mapping.
 * @param {"asc" | "desc"} order
 */
export function createSort(order) {
  // A line that lacks the target of a `@timestamp` alias sorts as the oldest.
  const missing = order === "asc" ? "_first" : "_last";
  return [{ "@timestamp": { order, missing, numeric_type: "date" } }, { _doc: order }];
}

/**
 * @param {State} state
 * @param {string[][]} levelFields Split each bucket, unless there is a `splitField`.
 * @param {string} [splitField]
 */
export function createHistogramRequest(state, levelFields, splitField) {
  const spanMs = computeSpanMs(state);
  const interval =
    INTERVALS.split(" ").find((text) => spanMs / parseDuration(text) <= MAX_BUCKET_COUNT) ?? "3650d";
  const aggregation = {
    date_histogram: {
      field: "@timestamp",
      fixed_interval: interval,
      min_doc_count: 0,
      extended_bounds: { min: createBound(state.from), max: createBound(state.to, -1) },
    },
    aggs: levelFields.length > 0 && !splitField ? { levels: createLevelAggregation(levelFields) } : undefined,
  };
  const split = splitField && {
    terms: { field: splitField, size: SERIES_COUNT },
    aggs: { volume: { date_histogram: { field: "@timestamp", fixed_interval: interval, min_doc_count: 1 } } },
  };
  return { interval, intervalMs: parseDuration(interval), aggregations: { volume: aggregation, split } };
}

/**
 * @param {string} from
 * @param {string} to If it is empty, the range has no end.
 */
function createRangeQuery(from, to) {
  return { range: { "@timestamp": { gte: createBound(from), lt: to ? createBound(to) : undefined } } };
}

/** @param {State} state If `to` is empty, the time range has no end. */
export function createQuery(state) {
  /** @param {boolean} isExcluded */
  const listClauses = (isExcluded) =>
    state.filters
      .filter((filter) => Boolean(filter.isExcluded) === isExcluded)
      .map(({ field, value, isPattern }) =>
        isPattern ? { category: { fields: field.split(","), value } } : { match_phrase: { [field]: value } },
      );
  const range = createRangeQuery(state.from, state.to);
  const options = { query: state.query, default_operator: "AND", match_fragments: true, now: state.nowMs };
  const text = state.query.trim() ? [{ query_string: options }] : [];
  return { bool: { filter: [range, ...text, ...listClauses(false)], must_not: listClauses(true) } };
}

/**
 * Adds a button to the notice of a search that could not reach all of its data.
 * @param {State} state
 * @param {HTMLElement} notice
 */
export function offerStaleResults(state, notice) {
  if (state.allowsStale) return;
  const button = createElement("button", "", "Show stale results");
  button.onclick = () => updateState({ allowsStale: true });
  notice.append(" ", button);
}

/**
 * A number of seconds that advances for as long as it is on the page.
 * @param {number} time By the browser's clock.
 */
function createAgeElement(time) {
  const element = Object.assign(createElement("span", ""), { ariaLive: "off" });
  const renderAge = () => element.replaceChildren(String(Math.ceil((Date.now() - time) / 1000)));
  const timer = setInterval(() => (element.isConnected ? renderAge() : clearInterval(timer)), 1000);
  renderAge();
  return element;
}

/**
 * The label of a stale or partial result, or undefined for a complete one.
 * @param {State} state
 * @param {any} response From `runSearch`.
 */
export function createResultLabel(state, response) {
  if (!response.isPartial) return;
  /** @type {{total: number, failed: number, failures?: {reason: {reason: string, age_ms?: number}}[]}} */
  const { total, failed, failures = [] } = response._shards;
  const agesMs = failures.flatMap((failure) => failure.reason.age_ms ?? []);
  if (agesMs.length > 0) {
    const omission =
      agesMs.length < failures.length || response.timed_out ? " Some data could not be read at all." : "";
    const age = createAgeElement(Date.now() - Math.max(...agesMs));
    return createNotice("warning", "Stale result.", "It shows the data of up to ", age, ` s ago.${omission}`);
  }
  const cause = response.timed_out ? "The search timed out" : `${failed} of ${total} shards failed`;
  const reasons = [...new Set(failures.map((failure) => failure.reason.reason))].slice(0, 3).join("; ");
  const detail = `${cause}, so lines may be missing and counts too low. ${reasons}`;
  const label = createNotice("warning", "Partial result.", detail);
  if (failed > 0) offerStaleResults(state, label);
  return label;
}

/**
 * The caller must label the result that it shows, with `createResultLabel`.
 * @param {State} state
 * @param {object} options The members of the request. They can replace the `query` of `state`.
 * @param {AbortSignal} signal
 */
export async function runSearch(state, options, signal) {
  const path = createIndexPath(
    state.index,
    `_search?allow_partial_search_results=true${state.allowsStale ? "&allow_stale_results=true" : ""}`,
  );
  const response = await fetchJson(path, signal, { query: createQuery(state), ...options });
  return { ...response, isPartial: response._shards.failed > 0 || response.timed_out };
}

/**
 * `runSearch`, whose response also has the `futureLines` after `state.to`, since a writer's clock can be ahead.
 * One request has one `now` and one set of failed shards, and counts once towards a key's `searches_per_second`.
 * @param {State} state
 * @param {Record<string, unknown>} options
 * @param {AbortSignal} signal
 */
export async function runSearchWithFutureLines(state, options, signal) {
  const range = createRangeQuery(state.from, state.to);
  const aggs = {
    current: { filter: range, aggs: options.aggs },
    future: {
      filter: { bool: { filter: createRangeQuery(state.to, ""), must_not: range } },
      aggs: {
        newest: { top_hits: { size: MAX_FUTURE_LINE_COUNT, sort: createSort("desc"), version: true } },
      },
    },
  };
  const response = await runSearch({ ...state, to: "" }, { ...options, post_filter: range, aggs }, signal);
  const { current, future } = response.aggregations ?? {};
  const futureLines = future && { lines: future.newest.hits.hits, count: future.doc_count };
  return { ...response, aggregations: current, futureLines };
}

/**
 * Aggregations whose buckets have the bounds and `now` as the server resolved them.
 * @param {State} state
 */
export function createBoundsAggregation(state) {
  const ranges = [{ from: createBound(state.from), to: createBound(state.to) }];
  return {
    bounds: { date_range: { field: "@timestamp", ranges } },
    now: { date_range: { field: "@timestamp", ranges: [{ from: "now", to: "now" }] } },
  };
}

/**
 * Replaces `now` with the time of a search. A narrower range could change which fields are mixed.
 * @param {State} state
 * @param {Record<"bounds" | "now", {buckets: {from: number, to: number}[]}>} aggregations Include `createBoundsAggregation`.
 */
export function pinTimeRange(state, aggregations) {
  const [{ from, to }] = aggregations.bounds.buckets;
  const nowMs = state.nowMs ?? aggregations.now.buckets[0].from;
  return { ...state, from: formatTime(from), to: formatTime(to), nowMs };
}

/**
 * `pinTimeRange` for a request that cannot return its bounds. The browser's clock may be wrong.
 * @param {State} state
 * @param {AbortSignal} signal
 */
export async function fetchPinnedState(state, signal) {
  // `-*` selects no index, so the search reads no data.
  const { aggregations } = await fetchJson("/-*/_search", signal, {
    size: 0,
    aggs: createBoundsAggregation(state),
  });
  computeSpanMs(state);
  return pinTimeRange(state, aggregations);
}

/** Reads the matches of a search from one point in time, so that no write omits or repeats a line. */
export class LineReader {
  /** @type {Hit[]} */
  hits = [];
  isComplete = false;
  /** @type {string | undefined} */
  pointInTimeId;

  /** @param {State} state */
  constructor(state) {
    this.state = state;
  }

  /**
   * Reads until `hits` has `lineCount` lines or every match. A partial result is an error.
   * @param {number} lineCount
   * @param {AbortSignal} signal
   * @param {(lineCount: number) => void} [reportProgress]
   */
  async readLines(lineCount, signal, reportProgress) {
    const openPath = createIndexPath(this.state.index, `_pit?keep_alive=${KEEP_ALIVE}`);
    while (!this.isComplete && this.hits.length < lineCount) {
      this.pointInTimeId ??= (await fetchJson(openPath, signal, undefined, "POST")).id;
      const size = Math.min(lineCount - this.hits.length, MAX_PAGE_SIZE);
      // The API key may allow stale results, and the cursor would skip what a partial page lacks.
      const page = await fetchJson("/_search?allow_stale_results=false", signal, {
        pit: { id: this.pointInTimeId, keep_alive: KEEP_ALIVE },
        query: createQuery(this.state),
        size,
        sort: createSort(this.state.order),
        search_after: this.hits.at(-1)?.sort,
        version: true,
        track_total_hits: false,
        aggs: this.hits.length === 0 ? createBoundsAggregation(this.state) : undefined,
      });
      this.pointInTimeId = page.pit_id ?? this.pointInTimeId;
      this.hits.push(...page.hits.hits);
      reportProgress?.(this.hits.length);
      this.isComplete = page.hits.hits.length < size;
      if (this.isComplete) this.closePointInTime();
      else if (page.aggregations) this.state = pinTimeRange(this.state, page.aggregations);
    }
  }

  closePointInTime() {
    const id = this.pointInTimeId;
    this.pointInTimeId = undefined;
    // After a failure, the point in time expires.
    if (id) fetchJson("/_pit", new AbortController().signal, { id }, "DELETE").catch(() => {});
  }
}

/**
 * @param {string} index
 * @param {AbortSignal} signal
 * @returns {Promise<{fields: Map<string, string>, nonStringFields: Set<string>, columnFields: Set<string>}>} For each
 *   field, the name to aggregate on, or "" if it has none; the fields that have none of `STRING_TYPES` in some index; and
 *   those that are columns in ES|QL.
 */
export async function fetchFields(index, signal) {
  /** @type {{fields: Record<string, Record<string, {aggregatable: boolean}>>}} */
  const { fields } = await fetchJson(createIndexPath(index, "_field_caps?fields=*"), signal);
  /** @param {string} name */
  const isAggregatable = (name) =>
    name !== "@timestamp" && Object.values(fields[name]).every((type) => type.aggregatable);
  // `name.keyword` sorts after `name`, so it replaces that entry.
  const names = Object.keys(fields).sort();
  return {
    fields: new Map(names.map((name) => [name.replace(/\.keyword$/, ""), isAggregatable(name) ? name : ""])),
    nonStringFields: new Set(
      names.filter((name) => Object.keys(fields[name]).some((type) => !STRING_TYPES.includes(type))),
    ),
    columnFields: new Set(
      names.filter((name) => Object.keys(fields[name]).some((type) => COLUMN_TYPE.test(type))),
    ),
  };
}
