// Loads the explorer's results. One search returns the lines, the histogram and the breakdowns, so they agree.
// Further pages, breakdowns and exports use the time range that this search covered, however long ago it ran.

import { pollUntilAborted, showError } from "./api.js";
import { createElement, getElement, getInput, hideBanner } from "./dom.js";
import { exportLines } from "./export.js";
import { openFields, renderFields } from "./fields.js";
import { formatCount, formatTime } from "./format.js";
import { createTimeRangeHint, listHints } from "./hints.js";
import { renderHistogram } from "./histogram.js";
import { getLineKey, renderLines } from "./lines.js";
import { createHistogramRequest, createSort, fetchFields, LEVEL_FIELDS, runSearch } from "./search.js";

/** @import { Line } from "./lines.js" */
/** @import { State } from "./state.js" */

const FIRST_PAGE_SIZE = 100;
const PAGE_SIZE = 500;
const MAX_TAIL_LINE_COUNT = 1000;
const LIVE_INTERVAL_MS = 1000;
const FIELDS_LIFETIME_MS = 30_000;

/** @type {{index: string, fetchTime: number, fields: Map<string, string>} | undefined} */
let cachedFields;

/**
 * @param {string} index
 * @param {AbortSignal} signal
 * @returns {Promise<Map<string, string>>}
 */
async function loadFields(index, signal) {
  if (cachedFields?.index === index && Date.now() - cachedFields.fetchTime < FIELDS_LIFETIME_MS) {
    return cachedFields.fields;
  }
  try {
    const fields = await fetchFields(index, signal);
    cachedFields = fields.size > 0 ? { index, fetchTime: Date.now(), fields } : undefined;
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

class Results {
  /** @type {Line[]} */
  lines = [];
  /** @type {Map<string, string>} */
  fields = new Map();
  isPaused = false;

  /**
   * @param {State} state
   * @param {AbortSignal} signal
   */
  constructor(state, signal) {
    this.state = state;
    this.pinnedState = state;
    this.signal = signal;
  }

  /**
   * Runs a search with a breakdown of each open field, and renders those.
   * @param {State} state
   * @param {object} options
   * @param {object} otherAggregations
   */
  async searchWithBreakdowns(state, options, otherAggregations = {}) {
    const names = [...openFields].filter((name) => this.fields.get(name));
    const terms = names.map((name, index) => [
      `field_${index}`,
      { terms: { field: this.fields.get(name), size: 5 } },
    ]);
    const aggs = { ...otherAggregations, ...Object.fromEntries(terms) };
    const response = await runSearch(state, { ...options, track_total_hits: true, aggs }, this.signal);
    const breakdowns = new Map(names.map((name, index) => [name, response.aggregations?.[`field_${index}`]]));
    const reloadBreakdowns = () =>
      this.searchWithBreakdowns(this.pinnedState, { size: 0 }).catch((error) => this.reportError(error));
    renderFields(this.fields, breakdowns, response.hits.total.value, reloadBreakdowns);
    return response;
  }

  /** @param {unknown} error */
  reportError(error) {
    if (!this.signal.aborted) showError("The search failed.", error);
  }

  async loadFirstPage() {
    const { state } = this;
    this.fields = await loadFields(state.index, this.signal);
    const histogram = createHistogramRequest(
      state,
      LEVEL_FIELDS.flatMap((name) => this.fields.get(name) || []),
    );
    const time = { field: "@timestamp" };
    const { hits, aggregations, took, isPartial, _shards } = await this.searchWithBreakdowns(
      state,
      { size: FIRST_PAGE_SIZE, sort: createSort(state.order), version: true },
      { volume: histogram.aggregation, oldest: { min: time }, newest: { max: time } },
    );
    if (!isPartial) hideBanner();
    const total = hits.total.value;
    this.pinnedState =
      total > 0 && !isPartial
        ? {
            ...state,
            from: formatTime(aggregations.oldest.value),
            to: formatTime(aggregations.newest.value + 1),
          }
        : state;
    const title = `${isPartial ? "At least " : ""}${formatCount(total)} ${total === 1 ? "line" : "lines"}`;
    const detail = ` in ${took} ms · ${histogram.interval} per bar · UTC`;
    getElement("summary").replaceChildren(
      createElement("strong", "", title),
      createElement("span", "muted", detail),
    );
    getElement("hints").textContent = listHints(state, this.fields, _shards.total, total).join(" ");
    renderHistogram(aggregations?.volume.buckets ?? [], histogram.intervalMs);
    this.lines = mergeTail(hits.hits, this.lines);
    renderLines(this.lines, this.fields);
    getElement("more").hidden = this.lines.length >= total;
    if (total === 0 && !isPartial && !state.isLive) {
      // The result is complete without the hint.
      const showHint = (/** @type {string | Element} */ hint) =>
        hint && getElement("hints").append(" ", hint);
      createTimeRangeHint(state, this.signal).then(showHint, () => {});
    }
  }

  async refreshResults() {
    try {
      await this.loadFirstPage();
    } catch (error) {
      if (this.signal.aborted) return;
      this.reportError(error);
      // The results of an earlier search must not pass for this one's.
      for (const id of ["summary", "hints", "histogram", "lines"]) getElement(id).replaceChildren();
      renderFields(this.fields, new Map(), 0, () => this.refreshResults());
      getElement("more").hidden = true;
    }
    getElement("results").ariaBusy = "false";
  }

  async loadNextPage() {
    const [lines, sort] = [this.lines, createSort(this.state.order)];
    const options = {
      size: PAGE_SIZE,
      sort,
      search_after: lines.at(-1)?.sort,
      version: true,
      track_total_hits: false,
    };
    const { hits } = await runSearch(this.pinnedState, options, this.signal);
    this.lines = [...lines, ...hits.hits];
    renderLines(this.lines, this.fields);
    getElement("more").hidden = hits.hits.length < PAGE_SIZE;
  }

  /** @param {boolean} isPaused */
  setPaused(isPaused) {
    this.isPaused = isPaused;
    getElement("pause").textContent = isPaused ? "Resume" : "Pause";
  }

  /**
   * The button is disabled while `action` runs.
   * @param {string} id
   * @param {(button: HTMLElement) => Promise<void>} action
   */
  bindButton(id, action) {
    const button = getInput(id);
    button.onclick = async () => {
      const text = button.textContent;
      button.disabled = true;
      await action(button).catch((error) => this.reportError(error));
      Object.assign(button, { disabled: false, textContent: text });
    };
  }
}

/**
 * @param {State} state
 * @param {AbortSignal} signal Aborts when the state changes.
 */
export function showResults(state, signal) {
  const results = new Results(state, signal);
  results.setPaused(false);
  results.bindButton("more", () => {
    results.setPaused(true);
    return results.loadNextPage();
  });
  for (const format of ["ndjson", "csv"]) {
    results.bindButton(`export-${format}`, (button) =>
      exportLines(results.pinnedState, format, (count) => button.replaceChildren(formatCount(count)), signal),
    );
  }
  getElement("pause").hidden = !state.isLive;
  getElement("pause").onclick = () => results.setPaused(!results.isPaused);
  // Expanding a line pauses the tail, so that the line stays in view.
  const pauseIfOpened = (/** @type {Event} */ event) =>
    /** @type {HTMLDetailsElement} */ (event.target).open && results.setPaused(true);
  getElement("lines").addEventListener("toggle", pauseIfOpened, { capture: true, signal });
  getElement("results").ariaBusy = "true";
  const refreshTail = async () => (results.isPaused ? undefined : results.refreshResults());
  if (state.isLive) pollUntilAborted(refreshTail, LIVE_INTERVAL_MS, signal);
  else results.refreshResults();
}
