// The elapsed time of a running search, and the button that cancels it. A closed connection stops the search on every node.

import { getElement } from "./dom.js";

const UPDATE_INTERVAL_MS = 1000;

/**
 * @param {AbortSignal} viewSignal
 * @param {() => void} [handleCancel]
 * @returns {{signal: AbortSignal, endProgress: () => void}} `signal` also aborts when the search is cancelled.
 */
export function showProgress(viewSignal, handleCancel) {
  const [controller, startTime] = [new AbortController(), performance.now()];
  const [summary, button] = [getElement("summary"), getElement("cancel")];
  const showElapsedTime = () =>
    summary.replaceChildren(`Searching… ${Math.round((performance.now() - startTime) / 1000)} s`);
  const timer = setInterval(showElapsedTime, UPDATE_INTERVAL_MS);
  let isRunning = true;
  const endProgress = () => {
    if (!isRunning) return;
    isRunning = false;
    clearInterval(timer);
    button.hidden = true;
    getElement("results").ariaBusy = "false";
  };
  viewSignal.addEventListener("abort", endProgress);
  button.onclick = () => {
    controller.abort();
    endProgress();
    summary.replaceChildren("The search was cancelled.");
    handleCancel?.();
  };
  button.hidden = false;
  summary.replaceChildren("Searching…");
  getElement("results").ariaBusy = "true";
  return { signal: AbortSignal.any([viewSignal, controller.signal]), endProgress };
}
