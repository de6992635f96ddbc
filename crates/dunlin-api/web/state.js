// The page's state. All of it is in the URL's fragment, so a link reproduces a search and reaches no access log.

import { getInput } from "./dom.js";

/**
 * @typedef {object} Filter
 * @property {string} field With `isPattern`, the message fields, separated by commas.
 * @property {string} value
 * @property {boolean} [isExcluded]
 * @property {boolean} [isPattern] `value` is the pattern of the line's message.
 */

/**
 * @typedef {object} State
 * @property {string} view
 * @property {string} index
 * @property {string} query
 * @property {string} from
 * @property {string} to
 * @property {boolean} isLive
 * @property {"asc" | "desc"} order
 * @property {Filter[]} filters
 * @property {string[]} columns The fields that each line shows before its message.
 * @property {string} split The field that splits the histogram instead of the level.
 * @property {string} esql
 * @property {boolean} allowsStale Whether a shard that cannot confirm its view answers from an older one.
 * @property {number} [nowMs] The value of `now` in `query` and `esql`. The URL has it only beside absolute times.
 */

/** @returns {State} */
export function readState() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const filters = [...parameters].flatMap(([key, value]) => {
    const match = /^(is|not|pattern)\.(.+)$/s.exec(key);
    return match
      ? [{ field: match[2], value, isExcluded: match[1] === "not", isPattern: match[1] === "pattern" }]
      : [];
  });
  return {
    view: parameters.get("view") || "logs",
    index: parameters.get("index") || "*",
    query: parameters.get("q") ?? "",
    from: parameters.get("from") || "now-1h",
    to: parameters.get("to") || "now",
    isLive: parameters.has("live"),
    order: parameters.has("oldest") && !parameters.has("live") ? "asc" : "desc",
    filters,
    columns: parameters.getAll("column"),
    split: parameters.get("split") ?? "",
    allowsStale: parameters.has("stale"),
    esql: parameters.get("esql") ?? "",
    nowMs: /^\d{1,14}$/.test(parameters.get("now") ?? "") ? Number(parameters.get("now")) : undefined,
  };
}

/** @param {Partial<State>} changes */
export function createFragment(changes) {
  const { view, index, query, from, to, isLive, order, filters, columns, split, esql, allowsStale, nowMs } = {
    ...readState(),
    ...changes,
  };
  const parameters = new URLSearchParams({ view, index, q: query, from, to });
  if (isLive) parameters.set("live", "true");
  if (order === "asc") parameters.set("oldest", "true");
  for (const { field, value, isExcluded, isPattern } of filters) {
    parameters.append(`${isPattern ? "pattern" : isExcluded ? "not" : "is"}.${field}`, value);
  }
  for (const column of columns) parameters.append("column", column);
  if (allowsStale) parameters.set("stale", "true");
  if (split) parameters.set("split", split);
  if (esql) parameters.set("esql", esql);
  const isAbsolute = !isLive && ![from, to].some((time) => time.startsWith("now"));
  if (nowMs !== undefined && isAbsolute && /\bnow\b/i.test(`${query} ${esql}`)) {
    parameters.set("now", String(nowMs));
  }
  return `#${parameters}`;
}

export function readTypedQueries() {
  const [{ view, esql }, { value, defaultValue }] = [readState(), getInput("esql")];
  return {
    query: getInput("query").value.trim(),
    esql: view !== "esql" ? esql : value === defaultValue ? "" : value,
  };
}

/**
 * Renders the page again, even if nothing changed. A query that was typed but not submitted is kept.
 * @param {Partial<State>} changes
 */
export function updateState(changes) {
  const fragment = createFragment({ ...readTypedQueries(), ...changes });
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  dispatchEvent(new PopStateEvent("popstate"));
}

/** @param {Filter} filter Replaces any filter on the same field and value. */
export function addFilter(filter) {
  const others = readState().filters.filter(
    ({ field, value }) => field !== filter.field || value !== filter.value,
  );
  updateState({ filters: [...others, filter] });
}

/** @param {string} name */
export function addColumn(name) {
  updateState({ columns: [...new Set([...readState().columns, name])] });
}
