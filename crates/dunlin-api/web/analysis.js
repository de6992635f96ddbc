// What the views of patterns and of ES|QL share: one cancellable query over the form's lines, shown as a table.

import { fetchJson, showError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { showProgress } from "./progress.js";
import { createQuery, fetchPinnedState } from "./search.js";

/** @import { State } from "./state.js" */
/** @typedef {{columns: {name: string, type: string}[], values: any[][], took: number, warnings: string[]}} Table */

/**
 * The `FROM` command for an index expression of `_search`.
 * @param {string} index
 */
export function createSourceCommand(index) {
  const quoteName = (/** @type {string} */ name) => (/^[\w.*-]+$/.test(name) ? name : JSON.stringify(name));
  const names = index.split(",").map((name) => quoteName(name.trim()));
  return `FROM ${names.join(",")}`;
}

/**
 * @param {string} query
 * @param {State} state Selects the lines.
 * @param {AbortSignal} signal
 * @returns {Promise<Table>}
 */
export function fetchTable(query, state, signal) {
  return fetchJson("/_query", signal, { query, filter: createQuery(state), now: state.nowMs });
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 * @param {boolean[]} isNumeric By column.
 */
export function createTable(headings, rows, isNumeric) {
  /** @type {(tag: "th" | "td", cells: (Node | string)[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      "",
      ...cells.map((cell, index) => createElement(tag, isNumeric[index] ? "number" : "", cell)),
    );
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  return createElement("table", "", createElement("thead", "", createRow("th", headings)), body);
}

/**
 * @param {State} state
 * @param {AbortSignal} viewSignal Aborts when the state changes.
 * @param {(pinnedState: State, signal: AbortSignal) => Promise<{title: string, detail: string, content: Node[]}>} loadContent
 * @returns {{pinnedState: State}} Gets the absolute times of the result.
 */
export function showAnalysis(state, viewSignal, loadContent) {
  for (const id of ["hints", "analysis"]) getElement(id).replaceChildren();
  const { signal, endProgress } = showProgress(viewSignal);
  const analysis = { pinnedState: state };
  const loadAnalysis = async () => {
    analysis.pinnedState = await fetchPinnedState(state, signal);
    const { title, detail, content } = await loadContent(analysis.pinnedState, signal);
    getElement("summary").replaceChildren(
      createElement("strong", "", title),
      createElement("span", "muted", detail),
    );
    getElement("analysis").replaceChildren(...content);
  };
  loadAnalysis()
    .catch((error) => {
      if (signal.aborted) return;
      getElement("summary").replaceChildren();
      showError("The search failed.", error);
    })
    .finally(endProgress);
  return analysis;
}
