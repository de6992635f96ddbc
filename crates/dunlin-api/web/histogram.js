// The histogram of matching lines. A drag or a click selects whole buckets as the new time range.

import { createPlot } from "./chart.js";
import { createElement, createSvgElement, getElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { updateState } from "./state.js";

/**
 * @typedef {Record<"error" | "warning", {doc_count: number}>} LevelCounts
 * @typedef {{key: number, doc_count: number, levels?: {buckets: LevelCounts}}} Bucket
 * @typedef {{key: unknown, key_as_string?: string, volume: {buckets: Bucket[]}}} Series
 */

const HEIGHT = 150;

/**
 * @param {Bucket[]} buckets
 * @param {number} intervalMs
 * @param {{from: number, to: number, nowMs?: number}} range The counted times, which can cover a part of the first and
 *   last bucket, and the value of `now` in the query.
 * @param {boolean} hasErrorCounts Whether every level field was aggregated.
 * @param {Series[]} [split] The most frequent values of the field that splits the bars.
 */
export function renderHistogram(buckets, intervalMs, range, hasErrorCounts, split) {
  const container = getElement("histogram");
  // A live tail must not replace the chart during a drag.
  if (container.querySelector(".selection")) return;
  if (buckets.length === 0) return container.replaceChildren();
  const [startTime, endTime] = [buckets[0].key, buckets[buckets.length - 1].key + intervalMs];
  const maxValue = Math.max(2, ...buckets.map((bucket) => bucket.doc_count));
  const extent = { width: container.clientWidth, height: HEIGHT, startTime, endTime, maxValue };
  const { svg, getX, getY, getTime } = createPlot(extent, "Lines over time. Drag to zoom.");
  const width = (getX(startTime + intervalMs) - getX(startTime)) * 0.86;
  const series = (split ?? []).map((value, index) => ({
    className: `series-${index}`,
    label: value.key_as_string ?? String(value.key),
    counts: new Map(value.volume.buckets.map((bucket) => [bucket.key, bucket.doc_count])),
  }));
  const legend = split ? [...series, { className: "other", label: "other or no value" }] : [];
  getElement("legend").replaceChildren(
    ...legend.map(({ className, label }) => createElement("span", `legend ${className}`, `■ ${label}`)),
  );
  for (const { key, doc_count: total, levels } of buckets) {
    const [error, warning] = [levels?.buckets.error.doc_count ?? 0, levels?.buckets.warning.doc_count ?? 0];
    const parts = series.map((value) => ({ ...value, count: value.counts.get(key) ?? 0 }));
    // A line with several values is in several series, which then share the bar.
    const partCount = parts.reduce((sum, { count }) => sum + count, 0);
    const scale = Math.min(total / partCount, 1);
    const counts = split
      ? {
          ...Object.fromEntries(parts.map(({ className, count }) => [className, count * scale])),
          other: total - partCount,
        }
      : { error, warning, normal: total - error - warning };
    const errors = hasErrorCounts ? `, ${formatCount(error)} errors` : "";
    const details = parts.map(({ label, count }) => `\n${label}: ${formatCount(count)}`).join("");
    const tooltip = `${formatTime(key)} UTC\n${formatCount(total)} lines${errors}${details}`;
    const bar = createSvgElement("g", { class: "bar" }, createSvgElement("title", {}, tooltip));
    let stackedCount = 0;
    for (const [level, count] of Object.entries(counts).filter(([, count]) => count > 0)) {
      stackedCount += count;
      const height = Math.max(getY(0) - getY(count), 1);
      bar.append(
        createSvgElement("rect", { class: level, x: getX(key), y: getY(stackedCount), width, height }),
      );
    }
    svg.append(bar);
  }

  /** @param {PointerEvent} event */
  const findBucketTime = (event) => {
    const bounds = svg.getBoundingClientRect();
    const time = getTime(((event.clientX - bounds.left) / bounds.width) * extent.width);
    return buckets[Math.min(Math.floor((time - startTime) / intervalMs), buckets.length - 1)].key;
  };
  svg.onpointerdown = (downEvent) => {
    if (downEvent.button !== 0) return;
    const selection = svg.appendChild(createSvgElement("rect", { class: "selection", height: getY(0) }));
    /** @param {PointerEvent} event */
    const extendSelection = (event) => {
      const times = [findBucketTime(downEvent), findBucketTime(event)];
      let [from, to] = [Math.min(...times), Math.max(...times) + intervalMs];
      if (from === startTime && range.from < from + intervalMs) from = Math.max(from, range.from);
      if (to === endTime && range.to > to - intervalMs) to = Math.min(to, range.to);
      selection.setAttribute("x", String(getX(from)));
      selection.setAttribute("width", String(getX(to) - getX(from)));
      return { from: formatTime(from), to: formatTime(to) };
    };
    const endSelection = () => {
      selection.remove();
      svg.onpointermove = svg.onpointerup = null;
    };
    svg.setPointerCapture(downEvent.pointerId);
    svg.onpointermove = extendSelection;
    svg.onpointercancel = endSelection;
    svg.onpointerup = (event) => {
      endSelection();
      updateState({ ...extendSelection(event), nowMs: range.nowMs, isLive: false });
    };
  };
  container.replaceChildren(svg);
}
