// The cluster view. Rates are differences between polls of `_cat/nodes`, kept only while the page is open.

import { fetchJson, pollUntilAborted, showError } from "./api.js";
import { hideMessage, showBanner } from "./banner.js";
import { renderLineChart } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCompact, formatCount } from "./format.js";

/**
 * @typedef {Record<string, string | null>} Row
 * @typedef {{time: number, nodes: Map<string | null, Row>}} Snapshot
 * @typedef {(column: string, role?: string) => number} RateReader Sums a counter's rate per second over nodes.
 */

const POLL_INTERVAL_MS = 2000;
const POLL_TIMEOUT_MS = 5000;
const HISTORY_MS = 10 * 60_000;

/** @type {Record<string, Record<string, (getRate: RateReader, nodes: Row[]) => number>>} */
const CHARTS = {
  "Searches per second": {
    served: (getRate) => getRate("searches"),
    refused: (getRate) => getRate("refused.reads"),
  },
  "Writes per second": {
    lines: (getRate) => getRate("writes"),
    "refused requests": (getRate) => getRate("refused.writes"),
  },
  "CPU, %": {
    searchers: (_, nodes) => computeMeanCpu(nodes, "searcher"),
    indexers: (_, nodes) => computeMeanCpu(nodes, "indexer"),
  },
  "Cache hit rate, %": {
    chunks: (getRate) =>
      (100 * (getRate("cache.memory_hits", "searcher") + getRate("cache.disk_hits", "searcher"))) /
      (getRate("cache.memory_hits", "searcher") + getRate("cache.memory_misses", "searcher")),
    results: (getRate) =>
      (100 * getRate("segments.cached")) / (getRate("segments.cached") + getRate("segments.searched")),
  },
  "Store requests per second": {
    searchers: (getRate) => getRate("store.requests", "searcher"),
    indexers: (getRate) => getRate("store.requests", "indexer"),
  },
  "Freshness: wait for the newest writes, ms": {
    "per search": (getRate) => (1000 * getRate("view_seconds")) / getRate("searches"),
  },
};

/** @type {{time: number, values: number[][]}[]} `values` has a row for each chart. */
let history = [];

/**
 * @param {Row[]} nodes
 * @param {string} role
 */
function computeMeanCpu(nodes, role) {
  const members = nodes.filter((node) => node.role === role && node.cpu != null);
  return members.reduce((sum, node) => sum + Number(node.cpu), 0) / members.length;
}

/**
 * Returns NaN unless the node reported the counter in both snapshots and did not restart between them.
 * @param {Snapshot | undefined} previous
 * @param {number} time
 * @param {Row} node
 * @param {string} column
 */
function computeRate(previous, time, node, column) {
  const increase =
    Number(node[column] ?? Number.NaN) - Number(previous?.nodes.get(node.node)?.[column] ?? Number.NaN);
  return previous && increase >= 0 ? (1000 * increase) / (time - previous.time) : Number.NaN;
}

/**
 * @param {string} id
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Node | string>} columns
 */
function renderTable(id, rows, columns) {
  const header = createElement(
    "tr",
    "",
    ...Object.keys(columns).map((title) => createElement("th", "", title)),
  );
  const body = rows.map((row) =>
    createElement(
      "tr",
      "",
      ...Object.values(columns).map((createCell) => createElement("td", "", createCell(row))),
    ),
  );
  getElement(id).replaceChildren(header, ...body);
}

/**
 * @param {string} column
 * @param {(value: number) => string} format
 * @returns {(row: Row) => string}
 */
function createNumberColumn(column, format = formatCount) {
  return (row) => (row[column] == null ? "" : format(Number(row[column])));
}

/** @param {Row} row */
function createStateBadge(row) {
  const state = String(row.state).toLowerCase();
  return createElement(
    "span",
    `badge ${/^(ready|leader|started)$/.test(state) ? "healthy" : "warning"}`,
    state,
  );
}

/**
 * @param {Row[]} nodes
 * @param {Row[]} shards
 * @param {Record<string, {current: number, desired: number}> | undefined} scaling
 */
function renderTiles(nodes, shards, scaling) {
  /** @param {string} role */
  const describeTier = (role) => [
    formatCount(nodes.filter((node) => node.role === role).length),
    scaling ? `${scaling[`${role}s`].desired} desired` : "no autoscaling signal",
  ];
  /**
   * A total is unknown if a row lacks its value, as that of an unresponsive node does.
   * @param {Row[]} rows
   * @param {string} column
   * @param {(value: number) => string} format
   */
  const formatTotal = (rows, column, format) => {
    const total = rows.reduce((sum, row) => sum + Number(row[column] ?? Number.NaN), 0);
    return Number.isNaN(total) ? "unknown" : format(total);
  };
  const searchers = nodes.filter((node) => node.role === "searcher");
  const tiles = {
    Searchers: describeTier("searcher"),
    Indexers: describeTier("indexer"),
    Replicas: [formatTotal(searchers, "replicas", formatCount), "on searchers"],
    Shards: [`${shards.filter((shard) => shard.state === "STARTED").length} of ${shards.length}`, "started"],
    Lines: [
      formatTotal(shards, "docs", formatCompact),
      `${formatTotal(shards, "store", formatBytes)} in segments`,
    ],
    "Awaiting refresh": [formatTotal(shards, "unsearchable", formatCompact), "durable writes"],
  };
  const elements = Object.entries(tiles).map(([title, [value, note]]) =>
    createElement(
      "div",
      "card",
      createElement("h2", "", title),
      createElement("b", "", value),
      createElement("div", "muted", note),
    ),
  );
  getElement("tiles").replaceChildren(...elements);
}

function renderCharts() {
  const cards = Object.keys(CHARTS).map(() => createElement("div", "card"));
  const container = getElement("charts");
  if (!container.hasChildNodes()) container.append(...cards);
  const times = history.map((sample) => sample.time);
  Object.entries(CHARTS).forEach(([title, readers], chartIndex) => {
    const series = Object.keys(readers).map((name, seriesIndex) => ({
      name,
      values: history.map((sample) => sample.values[chartIndex][seriesIndex]),
    }));
    renderLineChart(/** @type {HTMLElement} */ (container.children[chartIndex]), title, times, series);
  });
}

/**
 * @param {Snapshot | undefined} previous
 * @param {AbortSignal} signal
 * @returns {Promise<Snapshot>}
 */
async function refreshCluster(previous, signal) {
  const time = Date.now();
  /** @type {[Row[], Row[], Parameters<typeof renderTiles>[2], {status: string}]} */
  const [nodes, shards, scaling, health] = await Promise.all([
    fetchJson("/_cat/nodes?format=json&bytes=b", signal),
    fetchJson("/_cat/owners?format=json&bytes=b", signal),
    // Only this needs a leading coordinator. Its tiles say when it is missing.
    fetchJson("/_autoscaling", AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MS / 2)])).catch(
      () => undefined,
    ),
    fetchJson("/_cluster/health", signal),
  ]);
  signal.throwIfAborted();
  if (health.status === "green") hideMessage();
  else if (health.status === "yellow")
    showBanner("warning", "Health is yellow.", "No coordinator confirms it, or the store rejects deletes.");
  else showBanner("error", "Health is red.", "A shard is not served, or no searcher is ready.");
  /** @type {RateReader} */
  const getRate = (column, role) => {
    const members = nodes.filter((node) => !role || node.role === role);
    const rates = members.map((node) => computeRate(previous, time, node, column)).filter(Number.isFinite);
    return rates.length > 0 ? rates.reduce((sum, rate) => sum + rate) : Number.NaN;
  };
  const values = Object.values(CHARTS).map((readers) =>
    Object.values(readers).map((read) => read(getRate, nodes)),
  );
  history = [...history.filter((sample) => sample.time > time - HISTORY_MS), { time, values }];

  /** @type {(column: string) => (row: Row) => string} */
  const createRateColumn = (column) => (node) => {
    const rate = computeRate(previous, time, node, column);
    return Number.isFinite(rate) ? formatCompact(rate) : "";
  };
  renderTiles(nodes, shards, scaling);
  renderCharts();
  renderTable("nodes", nodes, {
    Node: (node) => node.node ?? "",
    Role: (node) => node.role ?? "",
    State: createStateBadge,
    Replicas: createNumberColumn("replicas"),
    Shards: createNumberColumn("shards"),
    CPU: createNumberColumn("cpu", (percent) => `${percent}%`),
    "Searches/s": createRateColumn("searches"),
    "Writes/s": createRateColumn("writes"),
    "Store requests/s": createRateColumn("store.requests"),
    "Memory cache": createNumberColumn("cache.memory", formatBytes),
    "Disk cache": createNumberColumn("cache.disk", formatBytes),
  });
  renderTable("shards", shards, {
    Shard: createNumberColumn("shard"),
    Owner: (shard) => shard.node ?? "",
    State: createStateBadge,
    Epoch: createNumberColumn("epoch"),
    Lines: createNumberColumn("docs"),
    Segments: createNumberColumn("segments"),
    Size: createNumberColumn("store", formatBytes),
    "Awaiting refresh": createNumberColumn("unsearchable"),
    Uncommitted: createNumberColumn("uncommitted"),
    Merges: createNumberColumn("merges"),
  });
  return { time, nodes: new Map(nodes.map((node) => [node.node, node])) };
}

/** @param {AbortSignal} signal */
export function showCluster(signal) {
  /** @type {Snapshot | undefined} */
  let previous;
  const refresh = async () => {
    try {
      previous = await refreshCluster(
        previous,
        AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MS)]),
      );
    } catch (error) {
      previous = undefined;
      if (!signal.aborted)
        showError("Cannot read the cluster's status, so any figures below are stale.", error);
    }
    getElement("cluster-view").classList.toggle("stale", previous === undefined);
  };
  pollUntilAborted(refresh, POLL_INTERVAL_MS, signal);
}
