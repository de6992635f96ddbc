// What the views of patterns and of ES|QL share: one cancellable query over the form's lines, shown as a table.

import { fetchJson, showError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { showProgress } from "./progress.js";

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
 * @param {object} filter
 * @param {AbortSignal} signal
 * @returns {Promise<Table>}
 */
export function fetchTable(query, filter, signal) {
  return fetchJson("/_query", signal, { query, filter });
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
 * @param {(signal: AbortSignal) => Promise<{title: string, detail: string, content: Node[]}>} loadContent
 * @param {AbortSignal} viewSignal Aborts when the state changes.
 */
export async function showAnalysis(loadContent, viewSignal) {
  for (const id of ["hints", "analysis"]) getElement(id).replaceChildren();
  const { signal, endProgress } = showProgress(viewSignal);
  try {
    const { title, detail, content } = await loadContent(signal).finally(endProgress);
    getElement("summary").replaceChildren(
      createElement("strong", "", title),
      createElement("span", "muted", detail),
    );
    getElement("analysis").replaceChildren(...content);
  } catch (error) {
    if (signal.aborted) return;
    getElement("summary").replaceChildren();
    showError("The search failed.", error);
  }
}
