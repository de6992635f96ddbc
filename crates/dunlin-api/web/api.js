// Calls the API of the node that served the page.

import { showBanner } from "./banner.js";
import { listMembers, splitJson } from "./format.js";

const STORAGE_KEY = "dunlin-authorization";
const REQUEST_TIMEOUT_MS = 60_000;
/** A smaller offset can result from the latency and the 1 s resolution of the `Date` header. */
const MIN_CLOCK_OFFSET_MS = 3000;

/** @type {Record<number, string>} */
const STATUS_EXPLANATIONS = {
  403: "These credentials do not allow that: ",
  429: "Dunlin is too busy, so try again in a moment: ",
  503: "Part of the data cannot be reached now: ",
};

let clockOffsetMs = 0;

/** Estimates the server's time from its latest response, in milliseconds since the epoch. */
export function getServerTime() {
  return Date.now() + clockOffsetMs;
}

/**
 * @param {string} index A name or a pattern.
 * @param {string} endpoint
 */
export function createIndexPath(index, endpoint) {
  // The browser removes these path segments, even if they are percent-encoded, which would select every index.
  if (index === "." || index === "..") throw new Error(`The index name "${index}" is invalid.`);
  return `/${encodeURIComponent(index)}/${endpoint}`;
}

/**
 * @param {string} user Empty if `secret` is an encoded API key.
 * @param {string} secret
 */
export function storeCredentials(user, secret) {
  const encodedPair = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${secret}`)));
  sessionStorage.setItem(STORAGE_KEY, user ? `Basic ${encodedPair}` : `ApiKey ${secret.trim()}`);
}

export function clearCredentials() {
  sessionStorage.removeItem(STORAGE_KEY);
}

export function hasCredentials() {
  return sessionStorage.getItem(STORAGE_KEY) !== null;
}

/**
 * Keeps an integer above 2^53 as its digits, which a JavaScript number would round.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function preserveLargeInteger(_key, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded ? (context?.source ?? value) : value;
}

/**
 * Sets the `sourceText` of each hit to its `_source` as it is stored.
 * @param {{sourceText?: string}[]} hits
 * @param {string} responseText
 * @param {string[]} path The keys that lead to `hits` in the response.
 */
function attachSourceTexts(hits, responseText, path) {
  /** @type {(json: string, key: string) => string} */
  const getMember = (json, key) => new Map(listMembers(json)).get(key) ?? "{}";
  for (const [index, json] of splitJson(path.reduce(getMember, responseText)).entries()) {
    hits[index].sourceText = getMember(json, "_source");
  }
}

/** @param {string} header The joined `Warning` headers, whose quoted texts are percent-encoded. */
function parseWarnings(header) {
  return [...header.matchAll(/299 Dunlin "([^"]*)"/g)].map(([, text]) => decodeURIComponent(text));
}

/**
 * Throws the server's reason if the request fails. A 401 also fires `unauthorized` on the window.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {object} [body]
 * @param {string} method
 * @returns {Promise<any>}
 */
export async function fetchJson(path, signal, body, method = body ? "POST" : "GET") {
  const headers = new Headers({ "Content-Type": "application/json", "X-Requested-With": "XMLHttpRequest" });
  const authorization = sessionStorage.getItem(STORAGE_KEY);
  if (authorization) headers.set("Authorization", authorization);
  // The origin has no `user:password@`, which `fetch` refuses in the page's own URL.
  const request = fetch(location.origin + path, {
    method,
    headers,
    body: JSON.stringify(body),
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const response = await request.catch((error) => {
    signal.throwIfAborted();
    const isTimeout = error.name === "TimeoutError";
    throw new Error(
      isTimeout
        ? `Dunlin did not answer within ${REQUEST_TIMEOUT_MS / 1000} s.`
        : "Dunlin cannot be reached. Check the connection, and try again.",
    );
  });
  const offsetMs = Date.parse(response.headers.get("Date") ?? "") - Date.now();
  if (!Number.isNaN(offsetMs)) clockOffsetMs = Math.abs(offsetMs) < MIN_CLOCK_OFFSET_MS ? 0 : offsetMs;
  const text = await response.text();
  const isJson = response.headers.get("Content-Type")?.includes("json");
  const result = isJson ? JSON.parse(text, preserveLargeInteger) : undefined;
  signal.throwIfAborted();
  if (result?.hits?.hits?.length) attachSourceTexts(result.hits.hits, text, ["hits", "hits"]);
  const futureHits = result?.aggregations?.future?.newest.hits.hits;
  if (futureHits?.length)
    attachSourceTexts(futureHits, text, ["aggregations", "future", "newest", "hits", "hits"]);
  for (const key of ["before", "after"])
    if (result?.[key]?.length) attachSourceTexts(result[key], text, [key]);
  if (result?.columns) result.warnings = parseWarnings(response.headers.get("Warning") ?? "");
  if (response.ok && isJson) return result;
  const reason = result?.error?.root_cause?.[0]?.reason ?? result?.error?.reason ?? text.slice(0, 500);
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthorized", { detail: reason }));
  throw new Error(`${STATUS_EXPLANATIONS[response.status] ?? ""}${reason} (HTTP ${response.status})`, {
    cause: response.status,
  });
}

/**
 * @param {string} title
 * @param {unknown} error
 * @param {string} [bannerId]
 */
export function showError(title, error, bannerId) {
  return showBanner("error", title, error instanceof Error ? error.message : String(error), bannerId);
}

/**
 * Runs `refresh` now, and again `intervalMs` after each run ends, until `signal` aborts.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 */
export async function pollUntilAborted(refresh, intervalMs, signal) {
  do {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  } while (!signal.aborted);
}
