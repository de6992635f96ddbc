// The log explorer's search form.

import { fetchJson, getServerTime, showError } from "./api.js";
import { bindButton, copyText, createElement, createSmallButton, getElement, getInput } from "./dom.js";
import { showEsql } from "./esql.js";
import { exportLines } from "./export.js";
import { formatCount, formatPattern, formatTime } from "./format.js";
import { showPatterns } from "./patterns.js";
import { showResults } from "./results.js";
import { parseTime } from "./search.js";
import { createFragment, readState, readTypedQueries, updateState } from "./state.js";

/** @import { State } from "./state.js" */

/** @type {{pinnedState: State, matchCount?: number} | undefined} */
let results;

/** @param {AbortSignal} signal */
async function loadIndexNames(signal) {
  /** @type {Record<string, {name: string}[]>} */
  const groups = await fetchJson("/_resolve/index/*", signal);
  const names = Object.values(groups).flatMap((group) => group.map(({ name }) => name));
  const patterns = names.filter((name) => name.includes("-")).map((name) => name.replace(/-.*/, "-*"));
  const options = [...new Set(["*", ...patterns, ...names])].slice(0, 5000).map((name) => new Option(name));
  getElement("index-names").replaceChildren(...options);
}

function readForm() {
  const [index, from, to] = ["index", "from", "to"].map((id) => getInput(id).value.trim());
  return { index: index || readState().index, from, to, ...readTypedQueries() };
}

/** Replaces the URL with one that has the queries and the times of the shown result, and copies it. */
async function copyLink() {
  const { query, esql, from, to, nowMs = getServerTime() } = results?.pinnedState ?? readState();
  const typedTexts = ["query", "esql"].map((id) => [id, getInput(id).value]);
  const range = { from: formatTime(parseTime(from)), to: formatTime(parseTime(to)) };
  updateState({ query, esql, ...range, nowMs, isLive: false });
  for (const [id, text] of typedTexts) getInput(id).value = text;
  await copyText(location.origin + location.pathname + location.hash);
}

export function initializeExplorer() {
  getElement("search-form").onsubmit = (event) => {
    event.preventDefault();
    updateState(readForm());
  };
  getElement("esql").onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) updateState(readForm());
  };
  getElement("copy-link").onclick = () =>
    copyLink().catch((error) => showError("Cannot copy the link. It is in the address bar.", error));
  getElement("preset").onchange = () =>
    updateState({ ...readForm(), from: getInput("preset").value, to: "now" });
  getElement("live").onclick = () => {
    const [form, isLive] = [readForm(), !readState().isLive];
    updateState({ ...form, isLive, to: isLive ? "now" : form.to });
  };
  getElement("order").onchange = () =>
    updateState({ ...readForm(), order: getInput("order").value === "asc" ? "asc" : "desc", isLive: false });
  getElement("zoom-out").onclick = () => {
    const state = readState();
    const [from, to] = [parseTime(state.from), parseTime(state.to)];
    const end = to + (to - from) / 2;
    const start = formatTime(Math.max(Math.min(end, getServerTime()) - 2 * (to - from), 0));
    updateState({ from: start, to: end < getServerTime() ? formatTime(end) : "now" });
  };
  for (const format of ["ndjson", "csv"]) {
    bindButton(`export-${format}`, (button) => {
      const form = readForm();
      if (createFragment(form) !== createFragment({})) updateState(form);
      const showProgress = (/** @type {number} */ count) => button.replaceChildren(formatCount(count));
      return exportLines(results?.pinnedState ?? readState(), results?.matchCount ?? 0, format, showProgress);
    });
  }
  // A browser lists only the suggestions that match the input's text, so the text becomes the placeholder.
  const indexInput = getInput("index");
  indexInput.onfocus = () => {
    indexInput.placeholder = indexInput.value;
    indexInput.value = "";
    // The search's banner reports any failure that this request shares.
    loadIndexNames(new AbortController().signal).catch(() => {});
  };
  indexInput.onblur = () => {
    indexInput.value ||= indexInput.placeholder;
  };
  indexInput.onchange = () => updateState(readForm());
}

/** @param {State} state */
function renderForm(state) {
  for (const id of /** @type {const} */ (["index", "query", "from", "to", "order"]))
    getInput(id).value = state[id];
  const preset = getInput("preset");
  preset.value = state.to === "now" ? state.from : "";
  preset.value ||= "";
  getElement("live").ariaPressed = String(state.isLive);
  /** @type {(text: string, changes: Partial<State>, kind?: string) => HTMLElement} */
  const createChip = (text, changes, kind = "") =>
    createElement(
      "span",
      "chip",
      createElement("span", "value", text),
      createSmallButton("×", `Remove the ${kind}${text}`, () => updateState(changes)),
    );
  const chips = state.filters.map((filter) => {
    const text = filter.isPattern
      ? `pattern = ${formatPattern(filter.value)}`
      : `${filter.field.replace(/\.keyword$/, "")} ${filter.isExcluded ? "≠" : "="} ${filter.value}`;
    return createChip(text, { filters: state.filters.filter((other) => other !== filter) }, "filter ");
  });
  for (const name of state.view === "logs" ? state.columns : []) {
    chips.push(createChip(`column ${name}`, { columns: state.columns.filter((other) => other !== name) }));
  }
  if (state.view === "logs" && state.split) chips.push(createChip(`split by ${state.split}`, { split: "" }));
  if (state.view === "logs" && state.allowsStale)
    chips.push(createChip("permission for stale results", { allowsStale: false }));
  if (state.nowMs !== undefined)
    chips.push(createChip(`now = ${formatTime(state.nowMs)}`, { nowMs: undefined }));
  getElement("filters").replaceChildren(...chips);
}

/**
 * @param {State} state
 * @param {AbortSignal} signal Aborts when the state changes.
 */
export function showExplorer(state, signal) {
  renderForm(state);
  const showView = state.view === "patterns" ? showPatterns : state.view === "esql" ? showEsql : showResults;
  results = showView(state, signal);
}
