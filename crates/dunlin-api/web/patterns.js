// The patterns of the selected lines' messages, beside their counts in the window before. New and rising ones come first.

import { createSourceCommand, createTable, fetchTable, showAnalysis } from "./analysis.js";
import { createElement, getElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { listHints } from "./hints.js";
import { MESSAGE_FIELDS } from "./lines.js";
import { createQuery, fetchFields, parseTime } from "./search.js";
import { createFragment } from "./state.js";

/** @import { State } from "./state.js" */

const MAX_PATTERN_COUNT = 500;
/** A pattern is rising if its count is above this multiple of the earlier one. */
const RISE_FACTOR = 2;

/** @param {string | null} pattern A regular expression, such as `.*?lost.+?connection.*?`. */
function formatPattern(pattern) {
  return (pattern ?? "").replace(/\\(.)|\.[*+]\?/gs, (_, escaped) => escaped ?? " ").trim();
}

/**
 * @param {State} state
 * @param {AbortSignal} viewSignal
 */
export function showPatterns(state, viewSignal) {
  showAnalysis(async (signal) => {
    const [from, to] = [parseTime(state.from), parseTime(state.to)];
    if (from >= to) throw new Error(`The start "${state.from}" is not before the end "${state.to}".`);
    const { fields } = await fetchFields(state.index, signal);
    const names = MESSAGE_FIELDS.filter((name) => fields.has(name));
    if (names.length === 0)
      throw new Error(`"${state.index}" has none of the fields ${MESSAGE_FIELDS.join(", ")}.`);
    const texts = names.map((name) => `TO_STRING(${name})`);
    const message = texts.length > 1 ? `COALESCE(${texts.join(", ")})` : texts[0];
    const isCurrent = `@timestamp >= TO_DATETIME("${new Date(from).toISOString()}")`;
    const query = `${createSourceCommand(state.index)}
      | STATS total = COUNT(*), count = COUNT(*) WHERE ${isCurrent}, first = MIN(@timestamp) WHERE ${isCurrent},
          example = MIN(${message}) WHERE ${isCurrent} BY pattern = CATEGORIZE(${message})
      | WHERE count > 0 AND example IS NOT NULL
      | EVAL earlier = total - count, rank = CASE(earlier == 0, 0, count > ${RISE_FACTOR} * earlier, 1, 2)
      | SORT rank, count DESC | LIMIT ${MAX_PATTERN_COUNT} | KEEP rank, count, earlier, first, pattern, example`;
    const bothWindows = { ...state, from: formatTime(Math.max(2 * from - to, 0)), to: formatTime(to) };
    const { values, took } = await fetchTable(query, createQuery(bothWindows), signal);
    getElement("hints").textContent = listHints(state, fields, 1, values.length).join(" ");
    const rows = values.map(([rank, count, earlier, first, pattern, example]) => {
      const words = formatPattern(pattern).match(/\S+/g) ?? [];
      const phrases = [...new Set(words)].map((word) => JSON.stringify(word));
      const linesQuery = [state.query.trim() && `(${state.query})`, ...phrases].join(" ").trim();
      const link = Object.assign(createElement("a", "", formatPattern(pattern) || example), {
        href: createFragment({ view: "logs", query: linesQuery }),
        title: "Show the lines that have these words",
      });
      return [
        [createElement("span", "badge error", "new"), createElement("span", "badge warning", "rising"), ""][
          rank
        ],
        formatCount(count),
        formatCount(earlier),
        createElement("time", "muted", formatTime(Date.parse(first))),
        createElement("div", "", link, createElement("div", "muted example", example)),
      ];
    });
    const title = `${rows.length === MAX_PATTERN_COUNT ? "The first " : ""}${formatCount(rows.length)} ${rows.length === 1 ? "pattern" : "patterns"}`;
    const headings = ["Change", "Lines", "Before", "First line", "Pattern and example"];
    return {
      title,
      detail: ` in ${took} ms · compared with ${bothWindows.from} to ${formatTime(from)} UTC`,
      content: [createTable(headings, rows, [false, true, true])],
    };
  }, viewSignal);
}
