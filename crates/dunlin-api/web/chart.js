// The axes of every chart, and the line chart.

import { createElement, createSvgElement } from "./dom.js";
import { formatCompact, formatTime } from "./format.js";

const MARGIN = { top: 8, right: 8, bottom: 20, left: 42 };
const TICK_SECONDS = [
  0.001, 0.01, 0.1, 1, 5, 15, 30, 60, 120, 300, 600, 1800, 3600, 10_800, 21_600, 86_400, 432_000,
];
const MIN_TICK_SPACING = 90;
/** The number of `series-N` colours in the style sheet. */
export const SERIES_COUNT = 6;

/** @param {number} value Not negative. */
function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value || 1));
  return magnitude * ([1, 2, 4, 6, 8].find((step) => step * magnitude >= value) ?? 10);
}

/**
 * @param {{width: number, height: number, startTime: number, endTime: number, minValue?: number, maxValue: number}} extent
 * @param {string} label
 */
export function createPlot({ width, height, startTime, endTime, minValue = 0, maxValue }, label) {
  const [plotWidth, baseline] = [Math.max(width - MARGIN.left - MARGIN.right, 1), height - MARGIN.bottom];
  const axisMaximum = roundUpAxisLimit(Math.max(maxValue, -minValue));
  const axisMinimum = minValue < 0 ? -axisMaximum : 0;
  const spanMs = endTime - startTime;
  /** @param {number} time */
  const getX = (time) => MARGIN.left + ((time - startTime) / spanMs) * plotWidth;
  /** @param {number} value */
  const getY = (value) =>
    baseline - ((value - axisMinimum) / (axisMaximum - axisMinimum)) * (baseline - MARGIN.top);
  /** @param {number} x */
  const getTime = (x) => startTime + Math.min(Math.max((x - MARGIN.left) / plotWidth, 0), 1) * spanMs;

  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${width} ${height}`,
    role: "img",
    "aria-label": label,
  });
  for (const value of [axisMinimum, (axisMinimum + axisMaximum) / 2, axisMaximum]) {
    const y = getY(value);
    svg.append(
      createSvgElement("line", { class: "grid", x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createSvgElement("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, formatCompact(value)),
    );
  }
  const minTickSeconds = (spanMs / 1000 / plotWidth) * MIN_TICK_SPACING;
  const tickSeconds =
    TICK_SECONDS.find((step) => step >= minTickSeconds) ?? Math.ceil(minTickSeconds / 86_400) * 86_400;
  const tickMs = tickSeconds * 1000;
  const textEnd = tickSeconds < 1 ? 23 : tickSeconds < 60 ? 19 : tickSeconds < 86_400 ? 16 : 10;
  let previousDate = "";
  for (let time = Math.ceil(startTime / tickMs) * tickMs; getX(time) < width - 30; time += tickMs) {
    const date = formatTime(time).slice(0, 10);
    const text = formatTime(time).slice(tickSeconds >= 86_400 ? 0 : date !== previousDate ? 5 : 11, textEnd);
    previousDate = date;
    svg.append(createSvgElement("text", { x: getX(time), y: height - 4, "text-anchor": "middle" }, text));
  }
  return { svg, getX, getY, getTime };
}

/**
 * @param {HTMLElement} card
 * @param {string} title
 * @param {number[]} times
 * @param {{name: string, values: number[]}[]} series One value for each time; NaN where it is unknown.
 */
export function renderLineChart(card, title, times, series) {
  const endTime = times.at(-1) ?? Date.now();
  const startTime = Math.min(times[0] ?? endTime, endTime - 60_000);
  const knownValues = series.flatMap(({ values }) => values.filter(Number.isFinite));
  const [minValue, maxValue] = [Math.min(0, ...knownValues), Math.max(0, ...knownValues)];
  const { svg, getX, getY } = createPlot(
    { width: card.clientWidth - 28, height: 130, startTime, endTime, minValue, maxValue },
    title,
  );
  const legend = series.map(({ name, values }, seriesIndex) => {
    const commands = values.map((value, index) => {
      if (!Number.isFinite(value)) return "";
      const [cx, cy, isJoined] = [getX(times[index]), getY(value), Number.isFinite(values[index - 1])];
      if (!isJoined && !Number.isFinite(values[index + 1])) {
        svg.append(createSvgElement("circle", { class: `series-${seriesIndex}`, cx, cy, r: 2.5 }));
      }
      return `${isJoined ? "L" : "M"}${cx},${cy}h0`;
    });
    svg.append(createSvgElement("path", { class: `series-${seriesIndex}`, d: commands.join("") }));
    const latest = values.at(-1) ?? Number.NaN;
    const text = Number.isFinite(latest) ? formatCompact(latest) : "–";
    return createElement("span", `legend series-${seriesIndex}`, `${name} `, createElement("b", "", text));
  });
  card.replaceChildren(createElement("div", "toolbar", createElement("h2", "", title), ...legend), svg);
}
