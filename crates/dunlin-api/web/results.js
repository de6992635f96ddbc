// Loads the explorer's results. One search returns the lines, the histogram and the breakdowns, so they agree.
// Further pages, breakdowns and exports use the time range that this search covered, however long ago it ran.

import { pollUntilAborted, showError } from "./api.js";
import { hideErrorMessage, hideMessage, setResultLabel, showBanner } from "./banner.js";
import { bindButton, createElement, getElement, isPointerDown } from "./dom.js";
import { openFields, renderFields } from "./fields.js";
import { formatCount } from "./format.js";
import { createTimeRangeHint, listHints, listUnknownFields } from "./hints.js";
import { renderHistogram } from "./histogram.js";
import { LEVEL_FIELDS } from "./levels.js";
import { getLineKey, renderLines } from "./lines.js";
import { showProgress } from "./progress.js";
import {
  createBoundsAggregation,
  createHistogramRequest,
  createResultLabel,
  createSort,
  fetchFields,
  LineReader,
  offerStaleResults,
  parseTime,
  pinTimeRange,
  runSearch,
  runSearchWithFutureLines,
} from "./search.js";
import { createFragment } from "./state.js";

/** @import { Terms } from "./fields.js" */
/** @import { FutureLines, Line } from "./lines.js" */
/** @import { State } from "./state.js" */

const FIRST_PAGE_SIZE = 100;
const PAGE_SIZE = 500;
const MAX_TAIL_LINE_COUNT = 1000;
const LIVE_INTERVAL_MS = 1000;
const STALE_TAIL_MS = 5000;
const FIELDS_LIFETIME_MS = 30_000;

/** @type {{index: string, fetchTime: number, fields: Map<string, string>, nonStringFields: Set<string>} | undefined} */
let cachedFields;

/**
 * @param {string} index
 * @param {AbortSignal} signal
 * @param {number} maxAgeMs
 * @returns {Promise<Map<string, string>>}
 */
async function loadFields(index, signal, maxAgeMs = FIELDS_LIFETIME_MS) {
  if (cachedFields?.index === index && Date.now() - cachedFields.fetchTime < maxAgeMs) {
    return cachedFields.fields;
  }
  try {
    const { fields, nonStringFields } = await fetchFields(index, signal);
    cachedFields = fields.size > 0 ? { index, fetchTime: Date.now(), fields, nonStringFields } : undefined;
    return fields;
  } catch {
    // During an outage the search may still have a partial result. It reports the cause either way.
    return cachedFields?.index === index ? cachedFields.fields : new Map();
  }
}

/**
 * @param {Line[]} newestLines The first page of the latest search.
 * @param {Line[]} shownLines
 */
function mergeTail(newestLines, shownLines) {
  if (newestLines.length < FIRST_PAGE_SIZE) return newestLines;
  const [newestKeys, lastLine] = [new Set(newestLines.map(getLineKey)), newestLines[FIRST_PAGE_SIZE - 1]];
  const olderLines = shownLines.filter(
    (line) => !newestKeys.has(getLineKey(line)) && line.sort[0] <= lastLine.sort[0],
  );
  const lineAboveOlder = shownLines[shownLines.indexOf(olderLines[0]) - 1];
  lastLine.precedesGap = olderLines.length > 0 && (!lineAboveOlder || lineAboveOlder.precedesGap);
  return [...newestLines, ...olderLines].slice(0, MAX_TAIL_LINE_COUNT);
}

/**
 * @param {Line} left
 * @param {Line} right
 */
function compareNewestFirst(left, right) {
  // The `_doc` value follows the nanoseconds within the millisecond and a colon, if there are any.
  const parseTiebreaker = (/** @type {Line} */ line) => `0:${line.sort[1]}`.split(":").slice(-2).map(BigInt);
  const [[leftNanoseconds, leftDoc], [rightNanoseconds, rightDoc]] = [left, right].map(parseTiebreaker);
  return right.sort[0] - left.sort[0] || Number(rightNanoseconds - leftNanoseconds || rightDoc - leftDoc);
}

/**
 * A partial result does not show that a listed line is gone, so it only adds lines.
 * @param {Line[]} newLines
 * @param {Line[]} shownLines Newest first.
 */
function mergePartialTail(newLines, shownLines) {
  if (shownLines.length === 0) return newLines;
  const linesByKey = new Map([...newLines, ...shownLines].map((line) => [getLineKey(line), line]));
  return [...linesByKey.values()].sort(compareNewestFirst).slice(0, MAX_TAIL_LINE_COUNT);
}

/**
 * Returns the ranges between the gaps of a live tail, in which it must list every match.
 * @param {Line[]} lines Newest first.
 * @param {boolean} isComplete Whether no older line may exist. The last range then has no `oldest`.
 * @returns {{newest: Line, oldest?: Line}[]}
 */
function listTailRanges(lines, isComplete) {
  const ranges = [];
  let firstIndex = 0;
  for (const [index, line] of lines.entries()) {
    if (!line.precedesGap && index < lines.length - 1) continue;
    ranges.push({ newest: lines[firstIndex], oldest: isComplete && !line.precedesGap ? undefined : line });
    firstIndex = index + 1;
  }
  return ranges;
}

function clearResults() {
  for (const id of ["summary", "hints", "histogram", "legend", "lines", "fields"])
    getElement(id).replaceChildren();
  getElement("more").hidden = true;
  setResultLabel("lines", undefined);
  setResultLabel("fields", undefined);
}

/** Shows that a cancelled live tail is off, without starting a search. */
function showStoppedTail() {
  history.replaceState(null, "", createFragment({ isLive: false }));
  getElement("live").ariaPressed = "false";
  getElement("pause").hidden = true;
}

class Results {
  /** @type {Line[]} */
  lines = [];
  /** @type {FutureLines | undefined} */
  futureLines;
  /** @type {Map<string, string>} */
  fields = new Map();
  /** @type {Set<string>} The fields whose aggregation the mapping of some index refuses. */
  refusedFields = new Set();
  isPaused = false;
  /** Whether no match is older than `lines`. */
  hasOldestMatch = false;
  /** @type {number | undefined} The count that the summary shows. */
  matchCount;
  /** @type {LineReader | undefined} Supplies `lines` after "Show more lines". */
  reader;

  /**
   * @param {State} state
   * @param {AbortSignal} viewSignal
   */
  constructor(state, viewSignal) {
    const { signal, endProgress } = showProgress(viewSignal, state.isLive ? showStoppedTail : undefined);
    this.endProgress = endProgress;
    this.state = state;
    this.pinnedState = state;
    this.signal = signal;
    signal.addEventListener("abort", () => this.closeReader());
  }

  /**
   * The fields that can have the values of `name`, the preferred one first. A filter on the label of a number or a date can
   * match other buckets too, whereas `.keyword` has each value's text. A multi-field has no `.keyword`.
   * @param {string} name
   */
  listValueFields(name) {
    const field = this.fields.get(name);
    if (!field) return [];
    const isNonString = cachedFields?.index === this.state.index && cachedFields.nonStringFields.has(field);
    return isNonString ? [`${field}.keyword`, field] : [field];
  }

  /**
   * Runs a search with a breakdown of each open field, and returns the response with a function that renders those.
   * @param {State} state
   * @param {object} options
   * @param {object} otherAggregations
   * @returns {Promise<any>}
   */
  async searchWithBreakdowns(state, options, otherAggregations = {}) {
    const names = [...openFields].filter((name) => this.fields.get(name));
    const valueFields = names.flatMap((name) => this.listValueFields(name).map((field) => ({ name, field })));
    const terms = valueFields.flatMap(({ field }, index) => [
      [`field_${index}`, { terms: { field, size: 5 } }],
      [`missing_${index}`, { missing: { field } }],
    ]);
    const aggs = { ...otherAggregations, ...Object.fromEntries(terms) };
    const search = state.isLive && state.to === "now" ? runSearchWithFutureLines : runSearch;
    const response = await search(state, { ...options, track_total_hits: true, aggs }, this.signal);
    const { aggregations } = response;
    /** @type {Map<string, Terms>} */
    const breakdowns = new Map();
    for (const [index, { name, field }] of aggregations ? valueFields.entries() : []) {
      const missingCount = aggregations[`missing_${index}`].doc_count;
      if (missingCount < (breakdowns.get(name)?.missingCount ?? Number.POSITIVE_INFINITY)) {
        breakdowns.set(name, { ...aggregations[`field_${index}`], field, missingCount });
      }
    }
    const reloadBreakdowns = () =>
      this.searchWithBreakdowns(this.pinnedState, { size: 0 }).then(
        (result) => {
          hideErrorMessage();
          const label = createResultLabel(this.state, result);
          label?.prepend("Fields: ");
          setResultLabel("fields", label);
          result.renderBreakdowns();
        },
        (error) => this.reportError(error),
      );
    /** @type {() => void} */
    const renderBreakdowns = () =>
      renderFields(this.fields, breakdowns, response.hits.total.value, reloadBreakdowns);
    return { ...response, renderBreakdowns };
  }

  /** @param {unknown} error */
  reportError(error) {
    if (this.signal.aborted) return;
    const notice = showError("The search failed.", error);
    if (error instanceof Error && error.cause === 503) offerStaleResults(this.state, notice);
  }

  /**
   * Whether those of `lines` below the first page are still exactly the matches of their ranges.
   * @param {Line[]} lines
   */
  async checkOlderLines(lines) {
    const isComplete = this.hasOldestMatch && lines.length < MAX_TAIL_LINE_COUNT;
    const ranges = listTailRanges(lines, isComplete);
    const should = ranges.map(({ newest, oldest }) => ({
      range: { "@timestamp": { gte: oldest?.sort[0], lt: newest.sort[0] + 1, format: "epoch_millis" } },
    }));
    const options = {
      size: MAX_TAIL_LINE_COUNT,
      sort: createSort(this.state.order),
      search_after: lines[FIRST_PAGE_SIZE - 1].sort,
      post_filter: { bool: { should } },
      version: true,
      _source: false,
      track_total_hits: false,
    };
    /** @type {{hits: {hits: Line[]}, isPartial: boolean}} */
    const { hits, isPartial } = await runSearch(this.state, options, this.signal);
    const matches = hits.hits.filter((hit) =>
      ranges.some(
        ({ newest, oldest = hit }) =>
          compareNewestFirst(newest, hit) <= 0 && compareNewestFirst(hit, oldest) <= 0,
      ),
    );
    return (
      isPartial || matches.map(getLineKey).join() === lines.slice(FIRST_PAGE_SIZE).map(getLineKey).join()
    );
  }

  /**
   * Returns the search's response, and the lines to list. If an older line of a live tail was late, changed or
   * deleted, it fetches the whole list.
   * @param {object} histogram Its aggregations.
   * @returns {Promise<{response: any, lines: Line[]}>}
   */
  async searchNewestLines(histogram) {
    const { state, lines: shownLines } = this;
    const aggregations = { ...histogram, ...createBoundsAggregation(state) };
    /** @param {number} size */
    const searchLines = (size) =>
      this.searchWithBreakdowns(state, { size, sort: createSort(state.order), version: true }, aggregations);
    let response = await searchLines(FIRST_PAGE_SIZE);
    if (!response.isPartial) {
      const lines = mergeTail(response.hits.hits, shownLines);
      const hasOlderLines = (shownLines.length > 0 || this.hasOldestMatch) && lines.length >= FIRST_PAGE_SIZE;
      if (!hasOlderLines || (await this.checkOlderLines(lines))) return { response, lines };
      response = await searchLines(MAX_TAIL_LINE_COUNT);
    }
    const { hits } = response.hits;
    return { response, lines: response.isPartial ? mergePartialTail(hits, shownLines) : hits };
  }

  /** Whether a poll that was in flight at "Pause", or ends during a click, must leave the view unchanged. */
  isViewFrozen() {
    return this.state.isLive && (this.isPaused || isPointerDown()) && this.matchCount !== undefined;
  }

  /** Tries the aggregation of each level field and open field alone. Returns whether one was refused. */
  async findRefusedFields() {
    /** @param {object} aggs */
    const isRefused = (aggs) =>
      runSearch(this.state, { size: 0, aggs }, this.signal).then(
        () => false,
        (error) => error.cause === 400,
      );
    if (await isRefused({})) return false;
    const previousCount = this.refusedFields.size;
    for (const name of new Set([...LEVEL_FIELDS, ...openFields, this.state.split])) {
      for (const field of this.listValueFields(name)) {
        if (await isRefused({ values: { terms: { field, size: 1 } } })) this.refusedFields.add(name);
      }
    }
    return this.refusedFields.size > previousCount;
  }

  /** @returns {Promise<void>} */
  async loadFirstPage() {
    const { state } = this;
    this.fields = await loadFields(state.index, this.signal);
    // The cached list can be older than a field.
    if (listUnknownFields(state.query, this.fields).length > 0) {
      this.fields = await loadFields(state.index, this.signal, 0);
    }
    for (const name of this.refusedFields) this.fields = new Map(this.fields).set(name, "");
    const levelFields = LEVEL_FIELDS.map((name) => this.listValueFields(name)).filter(
      ({ length }) => length > 0,
    );
    const [splitField] = this.listValueFields(state.split);
    const histogram = createHistogramRequest(state, levelFields, splitField);
    const result = await this.searchNewestLines(histogram.aggregations).catch(async (error) => {
      if (error.cause !== 400 || !(await this.findRefusedFields())) throw error;
    });
    if (!result) return this.loadFirstPage();
    const { response, lines } = result;
    const { hits, aggregations, took, isPartial, futureLines, _shards } = response;
    const pinnedState = aggregations?.bounds ? pinTimeRange(state, aggregations) : state;
    hideMessage();
    this.endProgress();
    if (this.isViewFrozen()) return;
    setResultLabel("lines", createResultLabel(state, response));
    setResultLabel("fields", undefined);
    this.closeReader();
    response.renderBreakdowns();
    const total = hits.total.value;
    this.matchCount = total;
    this.pinnedState = pinnedState;
    const title = `${isPartial ? "At least " : ""}${formatCount(total)} ${total === 1 ? "line" : "lines"}`;
    const detail = ` in ${took} ms · ${histogram.interval} per bar · UTC`;
    getElement("summary").replaceChildren(
      createElement("strong", "", title),
      createElement("span", "muted", detail),
    );
    getElement("hints").textContent = listHints(state, this.fields, _shards.total, total).join(" ");
    const [from, to] = [this.pinnedState.from, this.pinnedState.to].map(parseTime);
    const hasErrorCounts =
      !splitField && levelFields.length > 0 && LEVEL_FIELDS.every((name) => this.fields.get(name) !== "");
    renderHistogram(
      aggregations?.volume.buckets ?? [],
      histogram.intervalMs,
      { from, to, nowMs: pinnedState.nowMs },
      hasErrorCounts,
      aggregations?.split?.buckets,
    );
    const keepsOldestMatch = this.hasOldestMatch && lines.length < MAX_TAIL_LINE_COUNT;
    this.hasOldestMatch = keepsOldestMatch || (!isPartial && lines.length >= total);
    this.lines = lines;
    this.futureLines = futureLines;
    renderLines(
      lines,
      this.fields,
      state.isLive && !this.hasOldestMatch ? total - lines.length : 0,
      futureLines,
    );
    getElement("more").hidden = this.lines.length >= total;
    if (total === 0 && !isPartial && !state.isLive) {
      // The result is complete without the hint.
      const showHint = (/** @type {string | Element} */ hint) =>
        hint && getElement("hints").append(" ", hint);
      createTimeRangeHint(state, this.signal).then(showHint, () => {});
    }
  }

  async refreshResults() {
    const reportStaleTail = () => {
      if (this.signal.aborted || !this.state.isLive) return;
      showBanner("warning", "The live tail is waiting for a response.", "Newer lines may be missing.");
    };
    const timer = setTimeout(reportStaleTail, STALE_TAIL_MS);
    try {
      await this.loadFirstPage();
    } catch (error) {
      if (this.signal.aborted) return;
      this.endProgress();
      this.reportError(error);
      if (this.isViewFrozen()) return;
      // The results of an earlier poll must not pass for this one's.
      clearResults();
      renderFields(this.fields, new Map(), 0, () => this.refreshResults());
    } finally {
      clearTimeout(timer);
    }
  }

  closeReader() {
    this.reader?.closePointInTime();
    this.reader = undefined;
  }

  /**
   * A new point in time also supplies the lines that are already listed, since writes may have changed them.
   * @returns {Promise<void>}
   */
  async loadNextPage() {
    const isNewReader = !this.reader;
    this.reader ??= new LineReader(this.pinnedState);
    const { reader } = this;
    try {
      await reader.readLines(this.lines.length + PAGE_SIZE, this.signal);
    } catch (error) {
      reader.closePointInTime();
      this.closeReader();
      // An earlier point in time may have expired.
      return isNewReader || this.signal.aborted ? this.reportError(error) : this.loadNextPage();
    }
    // The live tail has resumed and replaced the list.
    if (reader !== this.reader) return reader.closePointInTime();
    hideErrorMessage();
    this.lines = [...reader.hits];
    renderLines(this.lines, this.fields, 0, this.futureLines);
    getElement("more").hidden = reader.isComplete;
    if (reader.isComplete && this.lines.length < (this.matchCount ?? 0)) {
      showBanner(
        "warning",
        "Fewer lines are listed than were counted.",
        "The others were deleted or changed after the search.",
      );
    }
  }

  /** @param {boolean} isPaused */
  setPaused(isPaused) {
    this.isPaused = isPaused;
    getElement("pause").textContent = isPaused ? "Resume" : "Pause";
  }
}

/**
 * @param {State} state
 * @param {AbortSignal} signal Aborts when the state changes.
 */
export function showResults(state, signal) {
  clearResults();
  const results = new Results(state, signal);
  results.setPaused(false);
  bindButton("more", () => {
    results.setPaused(true);
    return results.loadNextPage();
  });
  getElement("pause").hidden = !state.isLive;
  getElement("pause").onclick = () => results.setPaused(!results.isPaused);
  // Expanding a line pauses the tail, so that the line stays in view.
  const pauseIfOpened = (/** @type {Event} */ event) =>
    /** @type {HTMLDetailsElement} */ (event.target).open && results.setPaused(true);
  getElement("lines").addEventListener("toggle", pauseIfOpened, { capture: true, signal });
  const refreshTail = async () => (results.isPaused ? undefined : results.refreshResults());
  if (state.isLive) pollUntilAborted(refreshTail, LIVE_INTERVAL_MS, results.signal);
  else results.refreshResults();
  return results;
}
