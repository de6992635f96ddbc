// Calls the API of the node that served the page.

import { showBanner } from "./dom.js";

const STORAGE_KEY = "dunlin-authorization";
const REQUEST_TIMEOUT_MS = 60_000;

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
 * Throws the server's reason if the request fails. A 401 also fires `unauthorized` on the window.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {object} [body]
 * @param {(key: string, value: unknown, context?: {source?: string}) => unknown} reviver For `JSON.parse`.
 * @returns {Promise<any>}
 */
export async function fetchJson(path, signal, body, reviver = preserveLargeInteger) {
  const headers = new Headers({ "Content-Type": "application/json", "X-Requested-With": "XMLHttpRequest" });
  const authorization = sessionStorage.getItem(STORAGE_KEY);
  if (authorization) headers.set("Authorization", authorization);
  // The origin has no `user:password@`, which `fetch` refuses in the page's own URL.
  const response = await fetch(location.origin + path, {
    method: body ? "POST" : "GET",
    headers,
    body: JSON.stringify(body),
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const text = await response.text();
  const isJson = response.headers.get("Content-Type")?.includes("json");
  const result = isJson ? JSON.parse(text, reviver) : undefined;
  signal.throwIfAborted();
  if (response.ok && isJson) return result;
  const reason = result?.error?.root_cause?.[0]?.reason ?? result?.error?.reason ?? text.slice(0, 500);
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthorized", { detail: reason }));
  throw new Error(`${reason} (HTTP ${response.status})`);
}

/**
 * @param {string} title
 * @param {unknown} error
 */
export function showError(title, error) {
  showBanner("error", title, error instanceof Error ? error.message : String(error));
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
